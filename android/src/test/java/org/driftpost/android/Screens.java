package org.driftpost.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import android.view.View;
import android.view.ViewGroup;
import android.widget.Button;
import android.widget.TextView;
import java.io.File;
import java.util.ArrayList;
import java.util.List;

/** Reads and operates native screens as their user would. */
public final class Screens {
  private Screens() {}

  public static <T extends View> List<T> listViews(Activity activity, Class<T> type) {
    List<View> views = new ArrayList<>(List.of(activity.getWindow().getDecorView()));
    for (int i = 0; i < views.size(); i++) {
      if (views.get(i) instanceof ViewGroup group) {
        for (int child = 0; child < group.getChildCount(); child++) {
          views.add(group.getChildAt(child));
        }
      }
    }
    return views.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public static boolean isTextShown(Activity activity, int textId) {
    return listViews(activity, TextView.class).stream()
        .anyMatch(view -> view.isShown() && hasText(view, textId));
  }

  /** Taps the first enabled button or switch with that text. */
  public static void tapButton(Activity activity, int textId) {
    listViews(activity, Button.class).stream()
        .filter(view -> view.isShown() && view.isEnabled() && hasText(view, textId))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no button " + activity.getString(textId)))
        .performClick();
  }

  /** Returns the intent of the screen that was opened last, and forgets all of them. */
  public static Intent takeStartedIntent(Activity activity) {
    Intent intent = shadowOf(activity).getNextStartedActivity();
    shadowOf(activity).clearNextStartedActivities();
    assertThat(intent).as("the started activity").isNotNull();
    return intent;
  }

  public static void expectStartedScreen(Activity activity, Class<? extends Activity> screen) {
    assertThat(takeStartedIntent(activity).getComponent().getClassName())
        .isEqualTo(screen.getName());
  }

  /** Answers the file picker that {@code activity} has opened. */
  public static void pickFile(Activity activity, File file) {
    shadowOf(activity)
        .receiveResult(
            takeStartedIntent(activity),
            Activity.RESULT_OK,
            new Intent().setData(Uri.fromFile(file)));
  }

  private static boolean hasText(TextView view, int textId) {
    return view.getContext().getString(textId).contentEquals(view.getText());
  }
}
