package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.link.Link;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Travel, enrollment, the clock, settings and the wipe. */
class DeviceTest extends PageFixture {
  @Test
  void tripAndPositionAreChosenByVillageName() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    page.open(nurse);
    page.tapButtons("menu.title", "travel.title", "trip.title");
    page.type("search", "jose");
    page.tap("#screen .name", "San José");
    page.tap(".choice", "7 days");
    page.tapButtons("duration.submit");
    page.waitForText("[data-key='trip.change']", "San José");
    assertThat(nurse.getCommands().run("status")).contains("San José");
    page.tapButtons("trip.end");
    page.waitForText("[data-key='trip.title']", "Plan a trip");

    page.tapButtons("position.title");
    page.tap("#screen .name", "Sikles");
    page.waitForText("[data-key='position.title']", "Sikles");
    page.tapButtons("position.title", "coordinates.title");
    submitCoordinates("near the school");
    page.waitForText(".error", "Type two numbers");

    submitCoordinates("84.5, 28");
    page.waitForText(".error", "far outside");
    submitCoordinates("२८,० ८४,५");
    page.waitForText("[data-key='position.title']", "San José");
  }

  @Test
  void settingsAreStoredInTheNode() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    page.open(nurse);
    page.tapButtons("menu.title", "retention.title");
    page.tap(".choice", "7 days");
    page.tapButtons("retention.submit", "travel.title");
    page.tap(".choice", "Private travel");
    page.waitUntil(
        "private travel",
        () -> nurse.execute(Route.GET_STATUS).at("/settings/private_travel").asBoolean());
    assertThat(nurse.execute(Route.GET_STATUS).at("/settings/retention_days").asInt()).isEqualTo(7);
    page.reload();
    page.waitForText("[name=private_travel]:checked", "");
  }

  @Test
  void colleagueIsEnrolledWithAOneTimeCode() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    TestPhone colleague = startUnenrolledPhone("Colleague");
    page.open(nurse);
    page.tapButtons("menu.title", "enrollment.title", "colleague.title");
    String code = page.scanQrCode();

    page.open(colleague);
    page.tap(".summary button", "");
    page.tapButtons("enrollment.title");
    page.type("code", "not a code");
    page.tapButtons("enrollment.submit");
    page.waitForText(".error", "not a whole enrollment code");
    page.type("code", code);
    page.tapButtons("enrollment.submit");
    page.waitForText("#screen h2", "not finished");
    page.pressBack();
    page.waitForTexts("#screen .notice h2", "Enrollment is not finished");
    page.pressBack();
    page.tapButtons("add.title", "invite.title");
    page.type("name", "Nurse");
    page.tapButtons("invite.submit");
    page.waitForText(".error", "Enroll this phone first");
    page.pressBack();
    page.pressBack();
    page.tapButtons("menu.title", "enrollment.title");
    colleague.meet(nurse);
    page.waitForText("#screen h2", "Enrolled: Ghandruk");
  }

  @Test
  void issuerSeesTheEnrollmentFinishAndSecondPhoneSeesThatTheCodeIsUsed() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    TestPhone first = startUnenrolledPhone("First");
    TestPhone second = startUnenrolledPhone("Second");
    page.open(nurse);
    page.tapButtons("menu.title", "enrollment.title", "colleague.title");
    String code = page.scanQrCode();
    for (TestPhone phone : List.of(first, second)) {
      phone.execute(Route.ENROLL_NODE, "code", code);
      phone.meet(nurse);
    }
    page.waitForText("#screen p", "Finished");
    assertThat(page.listTexts(".qr-code")).isEmpty();

    page.open(second);
    page.tapButtons("menu.title", "enrollment.title");
    page.waitForText("#screen .notice", "already used this code");
  }

  @ParameterizedTest
  @CsvSource({"carry.yes, false", "carry.no, true"})
  void carryQuestionStaysUntilItIsAnswered(String answerKey, boolean expectedPrivate)
      throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    page.open(nurse);
    page.waitForTexts(".summary .notice button.secondary", "Carry", "Do not carry");

    page.tapButtons(answerKey);

    page.waitForAbsence(".summary .notice");
    assertThat(nurse.execute(Route.GET_STATUS).at("/settings/private_travel").asBoolean())
        .isEqualTo(expectedPrivate);
  }

  @Test
  void newerProtocolVersionAsksForAnUpdate() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    NetworkFile update =
        NetworkBuilder.startUpdate(SIGNING_KEY, NETWORK)
            .set(Setting.PROTOCOL_VERSION, Link.PROTOCOL_VERSION + 1)
            .build();
    nurse.run(node -> node.updateNetwork(update));

    page.open(nurse);
    page.tap(".summary button", "Driftpost needs an update");

    page.waitForText("[data-code=software_outdated]", "Get it from a colleague");
  }

  @Test
  void untrustedClockIsCorrectedFromItsWarning() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.close();
    nurse.getCommands().resetClockToEpoch();
    nurse.start();
    page.open(nurse);
    page.tap(".summary button", "The date looks wrong");
    page.tapButtons("clock.title", "clock.submit");
    page.waitForAbsence("dialog, [data-code=clock_untrusted]");
    assertThat(nurse.execute(Route.GET_STATUS).path("clock_trusted").asBoolean()).isTrue();
  }

  @Test
  void wipeErasesTheNodeAndEachTab() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    page.open(nurse);
    String firstTab = page.getBrowser().getWindowHandle();
    page.openTab();
    page.open(nurse);
    page.tapButtons("menu.title", "menu.wipe", "wipe.submit");
    page.waitForTexts("body", "Everything was erased.");
    page.selectTab(firstTab);
    page.waitForTexts("body", "Everything was erased.");
    nurse.close();
    assertThat(nurse.getCommands().tryRun("contact", "list").exitStatus()).isEqualTo(1);
    assertThat((String) page.runScript("return document.body.textContent"))
        .doesNotContain("Clinic");
  }

  @Test
  void spaceThatAKeyboardAppendsIsNoPartOfTheBackupsPassword() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    page.open(nurse);
    page.tapButtons("menu.title", "backup.title");
    page.type("passphrase", "cool box ");
    page.type("repetition", "cool box ");
    page.tapButtons("backup.submit");
    page.waitForText(".code", "");

    TestPhone restored = restorePhone("Nurse", Path.of(page.listTexts(".code").get(0)), "cool box");

    assertThat(restored.listField(Route.LIST_CONTACTS, "name")).containsExactly("Clinic");
  }

  @Test
  void passwordThatEndsInASpaceRestoresAsItWasTyped() throws Exception {
    page.open(startPhone("Nurse"));
    page.tapButtons("menu.title", "backup.title");
    page.type("passphrase", "cool box ");
    page.type("repetition", "cool box ");
    page.tapButtons("backup.submit");
    page.waitForText(".code", "");

    TestPhone restored =
        restorePhone("Nurse", Path.of(page.listTexts(".code").get(0)), "cool box ");

    assertThat(restored.listField(Route.GET_STATUS, "code")).contains("restored");
  }

  @Test
  void backupThatCannotBeWrittenIsNoOutage() throws Exception {
    // The backup's name adds a date to this one, and then exceeds 255 bytes.
    page.open(startPhone("Nurse", TestNode.create(root, "n".repeat(240))));
    page.tapButtons("menu.title", "backup.title");
    page.type("passphrase", "cool box");
    page.type("repetition", "cool box");
    page.tapButtons("backup.submit");
    page.waitForText(".error", "could not save it");
  }

  private void submitCoordinates(String text) throws Exception {
    page.type("coordinates", text);
    page.tapButtons("coordinates.submit");
  }
}
