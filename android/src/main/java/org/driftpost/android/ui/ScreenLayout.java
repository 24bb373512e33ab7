package org.driftpost.android.ui;

import android.app.Activity;
import android.text.InputType;
import android.view.View;
import android.widget.Button;
import android.widget.EditText;
import android.widget.LinearLayout;
import android.widget.RadioButton;
import android.widget.RadioGroup;
import android.widget.Switch;
import android.widget.TextView;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.driftpost.android.R;

/** Replaces an activity's content with a scrolling column, and appends views to it. */
final class ScreenLayout {
  private final Activity activity;
  private final LinearLayout column;

  ScreenLayout(Activity activity, int titleId) {
    this.activity = activity;
    // Keeping the scroll view keeps its position when a screen is shown again.
    if (activity.findViewById(R.id.column) == null) {
      activity.setContentView(R.layout.screen);
    }
    activity.setTitle(titleId);
    column = activity.findViewById(R.id.column);
    column.removeAllViews();
    addView(new TextView(activity, null, 0, R.style.Title)).setText(titleId);
  }

  void addHeading(int textId) {
    addView(new TextView(activity, null, 0, R.style.Heading)).setText(textId);
  }

  void addParagraph(int textId) {
    addView(new TextView(activity, null, 0, R.style.Paragraph)).setText(textId);
  }

  void addError(int textId) {
    addView(new TextView(activity, null, 0, R.style.Error)).setText(textId);
  }

  void addConfirmation(int textId) {
    addView(new TextView(activity, null, 0, R.style.Confirmation)).setText(textId);
  }

  Button addButton(int textId, Runnable action) {
    return addButton(R.style.SecondaryButton, textId, action);
  }

  Button addButton(int styleId, int textId, Runnable action) {
    Button button = addView(new Button(activity, null, 0, styleId));
    button.setText(textId);
    button.setOnClickListener(view -> action.run());
    return button;
  }

  Switch addSwitch(int textId, boolean checked, Consumer<Boolean> listener) {
    Switch view = addView(new Switch(activity, null, 0, R.style.Switch));
    view.setText(textId);
    view.setChecked(checked);
    view.setOnCheckedChangeListener((button, value) -> listener.accept(value));
    return view;
  }

  /** Adds a radio button for each of {@code values}, whose text is the format {@code textId}. */
  void addChoice(int textId, List<Integer> values, int checkedValue, IntConsumer listener) {
    RadioGroup group = addView(new RadioGroup(activity));
    for (int value : values) {
      RadioButton button = new RadioButton(activity);
      button.setText(activity.getString(textId, value));
      button.setMinHeight(Math.round(48 * activity.getResources().getDisplayMetrics().density));
      group.addView(button);
      button.setChecked(value == checkedValue);
      button.setOnClickListener(view -> listener.accept(value));
    }
  }

  EditText addPasswordField(int hintId) {
    EditText field = addView(new EditText(activity));
    field.setHint(hintId);
    field.setInputType(InputType.TYPE_CLASS_TEXT | InputType.TYPE_TEXT_VARIATION_PASSWORD);
    return field;
  }

  <T extends View> T addView(T view) {
    column.addView(view);
    return view;
  }
}
