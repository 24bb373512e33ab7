package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Notification;
import android.app.NotificationManager;
import android.media.AudioAttributes;
import android.media.AudioManager;
import android.media.AudioTrack;
import android.os.Vibrator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.Requirement;
import org.driftpost.android.TestValley;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;
import org.robolectric.shadows.ShadowAudioTrack;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35, shadows = AppAlarmTest.LoopRecordingAudioTrack.class)
public class AppAlarmTest {
  /** Records each track that Android has accepted as an endless loop. */
  @Implements(AudioTrack.class)
  public static class LoopRecordingAudioTrack extends ShadowAudioTrack {
    static final List<AudioTrack> TRACKS = new CopyOnWriteArrayList<>();

    @RealObject private AudioTrack track;

    @Implementation
    protected int native_set_loop(int startFrame, int endFrame, int loopCount) {
      if (loopCount == -1) {
        TRACKS.add(track);
      }
      return AudioTrack.SUCCESS;
    }

    @Implementation
    protected int native_write_short(
        short[] samples, int offset, int count, int format, boolean isBlocking) {
      return count;
    }

    static List<AudioTrack> listPlayingTracks() {
      return TRACKS.stream()
          .filter(track -> track.getPlayState() == AudioTrack.PLAYSTATE_PLAYING)
          .toList();
    }
  }

  @Rule public final PhoneRule phones = new PhoneRule();

  private final NotificationManager notifications =
      getApplication().getSystemService(NotificationManager.class);
  private InstalledApp alice;
  private InstalledApp bob;

  @Before
  public void connectPhones() throws IOException {
    LoopRecordingAudioTrack.TRACKS.clear();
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
    assertThat(notification.flags & Notification.FLAG_ONGOING_EVENT).isNotZero();
    assertThat(notifications.getNotificationChannel(notification.getChannelId()).getSound())
        .isNull();
    assertIsRinging();

    notifications.cancel(Notifier.ALARM_ID);
    notification.deleteIntent.send();
    bob.awaitIdle();
    assertThat(shadowOf(notifications).getNotification(Notifier.ALARM_ID)).isNotNull();

    bob.getPage().call("POST", "/v1/messages/acknowledge", "id", alarm.path("id").asText());
    assertThat(shadowOf(notifications).getNotification(Notifier.ALARM_ID)).isNull();
    assertThat(LoopRecordingAudioTrack.listPlayingTracks()).isEmpty();
    assertThat(shadowOf(getApplication().getSystemService(Vibrator.class)).isCancelled()).isTrue();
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

  @Test
  public void repeatedRequestStoresOneAlarm() {
    phones.runFor(5);

    alice.getPage().call("POST", "/app/alarm", "text", "help", "idempotency_key", "1");
    alice.getPage().call("POST", "/app/alarm", "text", "help", "idempotency_key", "1");

    assertThat(listAlarms(alice, "sent")).hasSize(1);
  }

  @Test
  public void unreachableRecipientIsNotifiedUntilAnotherChoice() {
    phones.runUntil(
        "the channel", 600, () -> listAlarms(alice, "recipients").at("/0/reachable").asBoolean());
    alice.awaitIdle();
    assertThat(shadowOf(notifications).getNotification(Notifier.UNREACHABLE_ID)).isNull();

    alice.getPage().call("DELETE", "/v1/contacts", "name", "Bob");
    alice.awaitIdle();

    assertThat(shadowOf(notifications).getNotification(Notifier.UNREACHABLE_ID)).isNotNull();
    alice
        .getApp()
        .controller
        .submit(node -> node.handleRequest("PUT", "/v1/alarms/recipients", "{\"names\":[]}"))
        .join();
    alice.awaitIdle();
    assertThat(shadowOf(notifications).getNotification(Notifier.UNREACHABLE_ID)).isNull();
  }

  @Test
  public void alarmRingsThroughOtherMessagesWhileTheChatIsHidden() {
    bob.getApp().chatVisible = false;
    phones.runFor(5);
    alice.getPage().call("POST", "/v1/messages", "to", "Bob", "text", "before");
    alice.getPage().call("POST", "/app/alarm", "text", "help");
    phones.runUntil("the alarm", 600, () -> !listAlarms(bob, "received").isEmpty());
    bob.awaitIdle();
    assertIsRinging();

    alice.getPage().call("POST", "/v1/messages", "to", "Bob", "text", "after");
    phones.runUntil(
        "the message",
        600,
        () -> bob.getPage().call("GET", "/v1/unread").toString().contains("after"));
    bob.awaitIdle();
    assertIsRinging();

    bob.getService().destroy();
    assertThat(LoopRecordingAudioTrack.listPlayingTracks()).isEmpty();
  }

  @Test
  public void settingsThatHideOrSilenceAnAlarmAreReported() {
    AudioManager audio = getApplication().getSystemService(AudioManager.class);
    assertThat(Requirement.ALARM_SOUND.isMet(getApplication())).isTrue();
    audio.setStreamVolume(AudioManager.STREAM_ALARM, 0, 0);
    assertThat(bob.getPage().call("GET", "/app/status").toString()).contains("alarm_silent");

    audio.setStreamVolume(AudioManager.STREAM_ALARM, 1, 0);
    notifications.setInterruptionFilter(NotificationManager.INTERRUPTION_FILTER_NONE);
    assertThat(Requirement.ALARM_SOUND.isMet(getApplication())).isFalse();

    shadowOf(getApplication()).grantPermissions(Manifest.permission.POST_NOTIFICATIONS);
    assertThat(Requirement.NOTIFICATIONS.isMet(getApplication())).isTrue();
    notifications
        .getNotificationChannel(Notifier.ALARMS_CHANNEL)
        .setImportance(NotificationManager.IMPORTANCE_NONE);
    assertThat(Requirement.NOTIFICATIONS.isMet(getApplication())).isFalse();
  }

  private static void assertIsRinging() {
    assertThat(LoopRecordingAudioTrack.listPlayingTracks())
        .singleElement()
        .extracting(track -> track.getAudioAttributes().getUsage())
        .isEqualTo(AudioAttributes.USAGE_ALARM);
  }

  private static JsonNode listAlarms(InstalledApp phone, String direction) {
    return phone.getPage().call("GET", "/v1/alarms").path(direction);
  }
}
