package org.driftpost.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.app.Notification;
import android.app.NotificationManager;
import android.content.Intent;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.android.background.BootReceiver;
import org.driftpost.android.ui.ChatActivity;
import org.driftpost.android.ui.PermissionsActivity;
import org.driftpost.android.ui.SetupActivity;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;

/** Three installations of the whole app, from the first start to a delivered message. */
@RunWith(RobolectricTestRunner.class)
public class AppDeliveryTest {
  private static final String TEXT = "The pass is open. बाटो खुल्यो।";
  private static final String REPLY = "Gracias.";
  private static final int ALICE_SITE = 0;
  private static final int BOB_SITE = 1;
  private static final int ROAD_SITE = 2;
  private static final int STAY_SECONDS = 60;
  private static final int MAX_TRIP_COUNT = 10;

  @Rule public final PhoneRule phones = new PhoneRule();

  @Test
  public void twoAppsEnrollConnectAndExchangeMessageThroughThirdAcrossProcessDeath()
      throws IOException {
    phones.grantLocation();
    InstalledApp alice = enrollFromFile("alice");
    InstalledApp bob = enrollInPerson("bob", alice);
    InstalledApp carol = enrollInPerson("carol", bob);
    carol.moveTo(ROAD_SITE);
    connectInPerson(alice, bob);
    bob.moveTo(BOB_SITE);
    phones.runFor(20);

    alice.getPage().call("POST", "/v1/messages", "to", "Bob", "text", TEXT);
    restartInBackground(alice);
    restartInBackground(bob);
    for (int trip = 0; trip < MAX_TRIP_COUNT && listMessageNotifications().isEmpty(); trip++) {
      carryEnvelopes(carol, ALICE_SITE, BOB_SITE);
    }

    assertThat(listMessageNotifications())
        .singleElement()
        .satisfies(
            notification -> {
              assertThat(shadowOf(notification).getContentTitle()).isEqualTo("New message");
              assertThat(shadowOf(notification).getContentText()).isNull();
            });
    restartInBackground(bob);
    bob.openChat().call("POST", "/v1/messages", "to", "Alice", "text", REPLY);
    alice.openChat();
    for (int trip = 0; trip < MAX_TRIP_COUNT && listInbox(alice).isEmpty(); trip++) {
      carryEnvelopes(carol, BOB_SITE, ALICE_SITE);
    }
    assertThat(listInbox(alice)).containsExactly(REPLY);
    assertThat(listInbox(bob)).containsExactly(TEXT);
    assertThat(carol.openChat().call("GET", "/v1/inbox")).isEmpty();
    assertFilesLack(bob.directory, "Alice");
  }

  @Test
  public void codeWhoseDataResemblesAFinderPatternIsScanned() throws IOException {
    String code =
        "driftpost-enrollment:ATtqJ7zOtqQtYqOo0CpvDXNlMhV3HeJDpjrASKGLWdop"
            + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACMqaEc9N8c_Hm2e5889lg0kLL_2gYZynOweCHEeA";
    InstalledApp alice = enrollFromFile("alice");
    BridgeClient page = alice.getPage();
    int scanId = page.sendRequest("POST", "/app/scan");

    TestCamera.scanCode(alice, page.controller.get(), alice, code);

    assertThat(page.getReply(scanId).body().path("text").asText()).isEqualTo(code);
  }

  private InstalledApp enrollFromFile(String name) throws IOException {
    File file = phones.newFile();
    Files.writeString(file.toPath(), TestValley.createEnrollmentCode());
    InstalledApp phone = phones.addPhone(name);
    SetupActivity setup = openSetup(phone);
    Screens.tapButton(setup, R.string.open_code_file);
    Screens.pickFile(setup, file);
    finishSetup(phone, setup);
    assertThat(getEnrollmentState(phone)).isEqualTo("enrolled");
    return phone;
  }

  private InstalledApp enrollInPerson(String name, InstalledApp colleague) throws IOException {
    String code = colleague.getPage().call("POST", "/v1/enrollment-codes").get("uri").asText();
    InstalledApp phone = phones.addPhone(name);
    SetupActivity setup = openSetup(phone);
    Screens.tapButton(setup, R.string.scan_code);
    TestCamera.scanCode(phone, setup, colleague, code);
    finishSetup(phone, setup);
    assertThat(getEnrollmentState(phone)).isEqualTo("pending");
    phones.runUntil(name + " enrolls", 120, () -> getEnrollmentState(phone).equals("enrolled"));
    return phone;
  }

  private static SetupActivity openSetup(InstalledApp phone) {
    Screens.expectStartedScreen(phone.openScreen(ChatActivity.class).get(), SetupActivity.class);
    return phone.openScreen(SetupActivity.class).get();
  }

  private static void finishSetup(InstalledApp phone, SetupActivity setup) {
    phone.awaitIdle();
    Screens.expectStartedScreen(setup, ChatActivity.class);
    Screens.expectStartedScreen(phone.openChat().controller.get(), PermissionsActivity.class);
    assertThat(shadowOf(phone.getService().get()).getLastForegroundNotification()).isNotNull();
  }

  private void connectInPerson(InstalledApp alice, InstalledApp bob) {
    String invitation =
        bob.getPage().call("POST", "/v1/invitations", "name", "Alice").get("uri").asText();
    BridgeClient page = alice.getPage();
    int scanId = page.sendRequest("POST", "/app/scan");
    TestCamera.scanCode(alice, page.controller.get(), bob, invitation);
    String scanned = page.getReply(scanId).body().get("text").asText();
    page.call("POST", "/v1/contacts", "name", "Bob", "uri", scanned);
    phones.runUntil("the contacts connect", 600, () -> isConnected(alice) && isConnected(bob));
  }

  private void carryEnvelopes(InstalledApp carrier, int fromSite, int toSite) {
    carrier.moveTo(fromSite);
    phones.runFor(STAY_SECONDS);
    carrier.moveTo(ROAD_SITE);
    restartInBackground(carrier);
    carrier.moveTo(toSite);
    phones.runFor(STAY_SECONDS);
  }

  /** Kills the process, and lets a system broadcast start it with no screen. */
  private static void restartInBackground(InstalledApp phone) {
    phone.killProcess();
    phone.getApp();
    new BootReceiver().onReceive(getApplication(), new Intent(Intent.ACTION_BOOT_COMPLETED));
    phone.awaitIdle();
  }

  private static String getEnrollmentState(InstalledApp phone) {
    return phone.getPage().call("GET", "/v1/status").at("/enrollment/state").asText();
  }

  private static boolean isConnected(InstalledApp phone) {
    return phone
        .getPage()
        .call("GET", "/v1/contacts")
        .at("/0/state")
        .asText()
        .equals("established");
  }

  private static List<String> listInbox(InstalledApp phone) {
    return phone.getPage().call("GET", "/v1/inbox").findValuesAsText("text");
  }

  private static List<Notification> listMessageNotifications() {
    return shadowOf(getApplication().getSystemService(NotificationManager.class))
        .getAllNotifications()
        .stream()
        .filter(notification -> Notification.CATEGORY_MESSAGE.equals(notification.category))
        .toList();
  }

  private static void assertFilesLack(File directory, String text) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.toPath())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(text))
            .as(file + " holds " + text)
            .isFalse();
      }
    }
  }
}
