package org.driftpost.android.background;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.junit.Assume.assumeTrue;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.net.ConnectivityManager;
import android.net.ConnectivityManager.NetworkCallback;
import android.net.Network;
import android.widget.RadioButton;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.driftpost.android.AppSettings;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.driftpost.android.TestValley;
import org.driftpost.android.ui.SettingsActivity;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.host.loop.EventLoop;
import org.junit.After;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.shadows.ShadowNetwork;

/** Two phones as the gateways of two villages, with a real hub daemon on loopback. */
@RunWith(RobolectricTestRunner.class)
public class UplinkTest {
  private static final Path JAR = Path.of("../cli/target/driftpost.jar");
  private static final int HUB_NUMBER = 100;
  private static final List<Double> LONGITUDES =
      List.of(TestValley.HOME_LONGITUDE, TestValley.OTHER_LONGITUDE);

  @Rule public final PhoneRule phones = new PhoneRule();
  private Process hub;

  @After
  public void stopHub() {
    if (hub != null) {
      hub.destroyForcibly().onExit().join();
    }
  }

  @Test
  public void workersPhoneOffersNoGateway() throws IOException {
    Activity settings = phones.addEnrolledPhone("worker").openScreen(SettingsActivity.class).get();

    assertThat(Screens.isTextShown(settings, R.string.gateway_title)).isFalse();
  }

  @Test
  public void phonesPassAMessageThroughTheHubOnlyWithConsentAndASignal() throws IOException {
    assumeTrue("mvn package builds " + JAR, Files.exists(JAR));
    KeyAuthority authority = startHub();
    InstalledApp ford = addGateway(authority, 0);
    InstalledApp pass = addGateway(authority, 1);
    callLoop(
        ford,
        loop -> loop.getNode().getMessenger().send("other", "hello".getBytes(UTF_8), 3600, null));
    Network network = ShadowNetwork.newInstance(1);
    forEachCallback(callback -> callback.onAvailable(network));
    phones.runFor(2);
    assertThat(getGauges(ford)).doesNotContainKey("gateway_bytes_today");

    Activity settings = toggleConsent(ford);
    assertThat(ford.getApp().settings.getGatewayMegabytes()).isEqualTo(20);
    Screens.listViews(settings, RadioButton.class).get(0).performClick();
    toggleConsent(pass);
    phones.runFor(2);
    assertThat(ford.getApp().settings.getGatewayMegabytes()).isEqualTo(5);
    assertThat(getGauges(ford)).containsEntry("gateway_bytes_today", 0L);

    forEachCallback(callback -> callback.onAvailable(network));
    runUntil("the delivery", () -> !pass.openChat().call("GET", "/v1/inbox").isEmpty());
    assertThat(pass.getPage().call("GET", "/v1/inbox").findValuesAsText("text"))
        .containsExactly("hello");

    toggleConsent(ford);
    forEachCallback(callback -> callback.onLost(network));
    runUntil("the close", () -> getGauges(pass).get("gateway_connections") == 0);
    assertThat(getGauges(ford)).doesNotContainKey("gateway_connections");
    assertThat(ford.directory.toPath().resolve("node/gateway-usage")).exists();
  }

  private KeyAuthority startHub() throws IOException {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    NetworkBuilder builder =
        TestValley.createBuilder().putHub("hub", "127.0.0.1", port, HUB_NUMBER);
    for (int index = 0; index < LONGITUDES.size(); index++) {
      builder.addGateway(index).addGatewayKey(createHolder(index));
    }
    KeyAuthority authority = TestValley.createAuthority(builder);
    Path code = phones.newFile().toPath();
    Files.writeString(code, authority.issueCode(KeyHolder.createForHub(HUB_NUMBER)).toText());
    Path log = phones.newFile().toPath();
    hub =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-jar",
                JAR.toString(),
                "hub",
                code.toString(),
                "--data-dir=" + phones.getRoot().toPath().resolve("hub"),
                "--gateway-listen=127.0.0.1:" + port,
                "--exit-with-stdin")
            .redirectError(log.toFile())
            .start();
    while (!Files.readString(log).contains("http://")) {
      assertThat(hub.isAlive()).as(Files.readString(log)).isTrue();
      LockSupport.parkNanos(100_000_000);
    }
    return authority;
  }

  private static KeyHolder createHolder(int index) {
    return new KeyHolder(
        index, KeyHolder.Kind.COURIER, List.of(TestValley.getPosition(LONGITUDES.get(index))));
  }

  /** The phone is out of the other's Bluetooth range, and has a channel with it. */
  private InstalledApp addGateway(KeyAuthority authority, int index) throws IOException {
    InstalledApp phone = phones.addPhone("gateway" + index);
    phone.getApp().controller.createNode(authority.issueCode(createHolder(index))::toText).join();
    phone.getApp().settings.setFlag(AppSettings.Flag.PERMISSIONS_SHOWN, true);
    phone.openChat();
    phone.moveTo(index);
    callLoop(
        phone,
        loop -> {
          loop.getNode().getMessenger().importChannel("other", new byte[32], index == 0, 1 - index);
          return true;
        });
    return phone;
  }

  private static Activity toggleConsent(InstalledApp phone) {
    Activity settings = phone.openScreen(SettingsActivity.class).get();
    Screens.tapButton(settings, R.string.gateway_title);
    phone.awaitIdle();
    phone.awaitPoll();
    return settings;
  }

  private static void forEachCallback(Consumer<NetworkCallback> action) {
    shadowOf(getApplication().getSystemService(ConnectivityManager.class))
        .getNetworkCallbacks()
        .stream()
        .filter(UplinkTransport.class::isInstance)
        .forEach(action);
  }

  /** The hub runs in real time, so virtual time must not outrun it by much. */
  private void runUntil(String description, BooleanSupplier condition) {
    phones.runUntil(
        description,
        300,
        () -> {
          LockSupport.parkNanos(200_000_000);
          return condition.getAsBoolean();
        });
  }

  private static Map<String, Long> getGauges(InstalledApp phone) {
    return callLoop(phone, EventLoop::getGauges);
  }

  private static <T> T callLoop(InstalledApp phone, Function<EventLoop, T> action) {
    return phone
        .getApp()
        .controller
        .submit(node -> node.getLoop().call(() -> action.apply(node.getLoop())))
        .join();
  }
}
