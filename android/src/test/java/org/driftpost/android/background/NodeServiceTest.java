package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.app.AlarmManager;
import android.app.ForegroundServiceStartNotAllowedException;
import android.app.Notification;
import android.app.NotificationManager;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.os.Looper;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import javax.crypto.SecretKey;
import org.driftpost.android.AppSettings.Flag;
import org.driftpost.android.FakeKeystore;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowPowerManager;

@RunWith(RobolectricTestRunner.class)
public class NodeServiceTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private InstalledApp phone;

  @Before
  public void enrollPhone() throws IOException {
    phones.grantLocation();
    phone = phones.addEnrolledPhone("alice");
  }

  @Test
  public void wakeLockIsHeldOnlyDuringEncountersAndAlarmIsSetOtherwise() throws IOException {
    var wakeLock = ShadowPowerManager.getLatestWakeLock();
    phones.runFor(5);
    assertThat(wakeLock.isHeld()).isFalse();
    assertThat(shadowOf(getApplication().getSystemService(AlarmManager.class)).getScheduledAlarms())
        .singleElement()
        .matches(alarm -> alarm.isAllowWhileIdle() && alarm.getTriggerAtMs() <= 6 * 60_000);

    InstalledApp peer = phones.addEnrolledPhone("bob");
    phones.runUntil("an encounter starts", 60, () -> getGauges().get("ble_encounters") == 1);
    assertThat(wakeLock.isHeld()).isTrue();
    peer.killProcess();
    phones.runFor(15);
    assertThat(wakeLock.isHeld()).isFalse();
  }

  @Test
  @Config(sdk = 35)
  public void refusedRestartAsksOwnerToOpenTheApp() {
    NodeService service = phone.getService().get();
    shadowOf(service).setThrowInStartForeground(new ForegroundServiceStartNotAllowedException(""));

    assertThat(service.onStartCommand(null, 0, 2)).isEqualTo(NodeService.START_NOT_STICKY);

    NotificationManager manager = getApplication().getSystemService(NotificationManager.class);
    assertThat(shadowOf(manager).getNotification(Notifier.STOPPED_ID).contentIntent).isNotNull();
    assertThat(shadowOf(service).isStoppedBySelf()).isTrue();
  }

  @Test
  @Config(sdk = 26)
  public void udpRunsOnlyOnRelayWifiWithConsentAndInWindows() throws IOException {
    joinWifi("driftpost.internal");
    assertThat(isUdpRunning()).isFalse();
    phone.getApp().settings.setFlag(Flag.RELAY_WIFI, true);
    joinWifi("home.invalid");
    assertThat(isUdpRunning()).isFalse();

    joinWifi("driftpost.internal");
    int activeSeconds = 0;
    for (int second = 0; second < 200; second++) {
      activeSeconds += isUdpRunning() ? 1 : 0;
      phones.runFor(1);
    }
    assertThat(activeSeconds * 1000L)
        .isEqualTo(WifiTransport.FIRST_WINDOW_MILLIS + WifiTransport.WINDOW_MILLIS);
  }

  @Test
  public void notificationShowsTextOnlyIfChosenAndWithoutLock() throws IOException {
    InstalledApp peer = phones.addEnrolledPhone("bob");
    String invitation =
        phone.getPage().call("POST", "/v1/invitations", "name", "Bob").get("uri").asText();
    peer.getPage().call("POST", "/v1/contacts", "name", "Alice", "uri", invitation);
    phone.getApp().settings.setFlag(Flag.NOTIFICATION_TEXT, true);
    phone.getPage().controller.pause();

    Notification first = awaitNotification(peer, "first");
    assertThat(shadowOf(first).getContentTitle()).isEqualTo("Bob");
    assertThat(shadowOf(first).getContentText()).isEqualTo("first");

    phone.getApp().settings.setFlag(Flag.LOCK, true);
    Notification second = awaitNotification(peer, "second");
    assertThat(shadowOf(second).getContentTitle()).isEqualTo("New message");
    assertThat(shadowOf(second).getContentText()).isNull();

    phone.getPage().call("DELETE", "/v1/contacts", "name", "Bob");
    phone.awaitIdle();
    NotificationManager manager = getApplication().getSystemService(NotificationManager.class);
    assertThat(shadowOf(manager).getNotification(Notifier.MESSAGES_ID)).isNull();
  }

  @Test
  public void serviceRetriesUntilKeystoreWorks() {
    phone.killProcess();
    Map<String, SecretKey> keys = Map.copyOf(FakeKeystore.KEYS);
    FakeKeystore.KEYS.clear();
    phone.getApp();
    NodeService.startIfEnrolled(getApplication());
    phone.awaitIdle();

    FakeKeystore.KEYS.putAll(keys);
    shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMinutes(1));

    assertThat(getGauges()).containsKey("ble_encounters");
  }

  @Test
  public void stoppedServiceReleasesRadios() {
    phone.getService().destroy();
    phone.awaitIdle();

    assertThat(getGauges()).isEmpty();
    assertThat(ShadowPowerManager.getLatestWakeLock().isHeld()).isFalse();
  }

  private Notification awaitNotification(InstalledApp sender, String text) {
    NotificationManager manager = getApplication().getSystemService(NotificationManager.class);
    manager.cancel(Notifier.MESSAGES_ID);
    sender.getPage().call("POST", "/v1/messages", "to", "Alice", "text", text);
    phones.runUntil(
        "the notification of " + text,
        600,
        () -> shadowOf(manager).getNotification(Notifier.MESSAGES_ID) != null);
    return shadowOf(manager).getNotification(Notifier.MESSAGES_ID);
  }

  /** The address is the loopback one, on which the UDP link sends no beacon. */
  private void joinWifi(String domain) {
    LinkProperties properties = new LinkProperties();
    properties.setDomains(domain);
    properties.addLinkAddress(new LinkAddress(InetAddress.getLoopbackAddress(), 8));
    shadowOf(getApplication().getSystemService(ConnectivityManager.class))
        .getNetworkCallbacks()
        .forEach(
            callback -> callback.onLinkPropertiesChanged(ShadowNetwork.newInstance(1), properties));
    phone.awaitPoll();
  }

  private boolean isUdpRunning() {
    return getGauges().containsKey("udp_encounters");
  }

  private Map<String, Long> getGauges() {
    return phone
        .getApp()
        .controller
        .submit(node -> node.getLoop().call(node.getLoop()::getGauges))
        .join();
  }
}
