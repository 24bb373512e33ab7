package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.app.KeyguardManager;
import android.app.Notification;
import android.app.NotificationManager;
import java.io.IOException;
import java.util.List;
import org.driftpost.android.AppSettings;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.driftpost.android.ui.SettingsActivity;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
public class NotifierTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  @Test
  public void enablingTheLockRemovesTheText() throws IOException {
    checkSwitchRemovesText(R.string.lock_title);
  }

  @Test
  public void disablingTheTextRemovesIt() throws IOException {
    checkSwitchRemovesText(R.string.preview_title);
  }

  private void checkSwitchRemovesText(int switchTextId) throws IOException {
    phones.grantLocation();
    InstalledApp phone = phones.addEnrolledPhone("alice");
    InstalledApp peer = phones.addEnrolledPhone("bob");
    String uri = phone.getPage().call("POST", "/v1/invitations", "name", "Bob").get("uri").asText();
    peer.getPage().call("POST", "/v1/contacts", "name", "Alice", "uri", uri);
    shadowOf(getApplication().getSystemService(KeyguardManager.class)).setIsDeviceSecure(true);
    phone.getApp().settings.setFlag(AppSettings.Flag.NOTIFICATION_TEXT, true);
    phone.getPage().controller.pause();
    peer.getPage().call("POST", "/v1/messages", "to", "Alice", "text", "secret");
    phones.runUntil("the notification", 600, () -> listTexts().contains("Bob: secret"));

    Screens.tapButton(phone.openScreen(SettingsActivity.class).get(), switchTextId);
    phone.awaitIdle();

    assertThat(listTexts()).doesNotContain("Bob: secret");
  }

  private static List<String> listTexts() {
    return shadowOf(getApplication().getSystemService(NotificationManager.class))
        .getAllNotifications()
        .stream()
        .filter(notification -> Notification.CATEGORY_MESSAGE.equals(notification.category))
        .map(item -> shadowOf(item).getContentTitle() + ": " + shadowOf(item).getContentText())
        .toList();
  }
}
