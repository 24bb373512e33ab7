package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.app.Notification;
import android.app.NotificationManager;
import android.media.AudioAttributes;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.TestValley;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
public class AppAlarmTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private final NotificationManager notifications =
      getApplication().getSystemService(NotificationManager.class);
  private InstalledApp alice;
  private InstalledApp bob;

  @Before
  public void connectPhones() throws IOException {
    phones.grantLocation();
    alice = phones.addEnrolledPhone("alice");
    bob = phones.addEnrolledPhone("bob");
    String uri = bob.getPage().call("POST", "/v1/invitations", "name", "Alice").get("uri").asText();
    alice.getPage().call("POST", "/v1/contacts", "name", "Bob", "uri", uri);
    String recipients = "{\"names\":[\"Bob\"]}";
    alice
        .getApp()
        .controller
        .submit(node -> node.handleRequest("PUT", "/v1/alarms/recipients", recipients))
        .join();
  }

  @Test
  public void alarmHasTheLastFixAndSoundsUntilItIsAcknowledged() throws Exception {
    phones.runFor(5);
    alice.getPage().call("POST", "/app/alarm", "text", "help");
    phones.runUntil("the alarm", 600, () -> !listAlarms(bob, "received").isEmpty());

    JsonNode alarm = listAlarms(bob, "received").get(0);
    assertThat(alarm.path("latitude").asDouble()).isEqualTo(TestValley.LATITUDE);
    assertThat(listAlarms(alice, "sent")).hasSize(1);
    // The phones share one notification manager, which only the last to run has updated.
    bob.getService().startCommand(0, 1);
    bob.awaitIdle();
    Notification notification = shadowOf(notifications).getNotification(Notifier.ALARM_ID);
    int flags = Notification.FLAG_INSISTENT | Notification.FLAG_ONGOING_EVENT;
    assertThat(notification.flags & flags).isEqualTo(flags);
    assertThat(
            notifications
                .getNotificationChannel(notification.getChannelId())
                .getAudioAttributes()
                .getUsage())
        .isEqualTo(AudioAttributes.USAGE_ALARM);

    notifications.cancel(Notifier.ALARM_ID);
    notification.deleteIntent.send();
    bob.awaitIdle();
    assertThat(shadowOf(notifications).getNotification(Notifier.ALARM_ID)).isNotNull();

    bob.getPage().call("POST", "/v1/messages/acknowledge", "id", alarm.path("id").asText());
    assertThat(shadowOf(notifications).getNotification(Notifier.ALARM_ID)).isNull();
    phones.runUntil(
        "the acknowledgment",
        600,
        () -> shadowOf(notifications).getNotification(Notifier.ACKNOWLEDGED_ID) != null);
  }

  @Test
  public void alarmWithoutAFixLeavesAtOnceAndItsPositionFollows() {
    alice.getPage().call("POST", "/app/alarm", "text", "help");
    assertThat(listAlarms(alice, "sent").findValuesAsText("latitude")).containsExactly("null");

    phones.runUntil("the second alarm", 10, () -> listAlarms(alice, "sent").size() == 2);

    assertThat(listAlarms(alice, "sent").at("/1/latitude").asDouble())
        .isEqualTo(TestValley.LATITUDE);
  }

  private static JsonNode listAlarms(InstalledApp phone, String direction) {
    return phone.getPage().call("GET", "/v1/alarms").path(direction);
  }
}
