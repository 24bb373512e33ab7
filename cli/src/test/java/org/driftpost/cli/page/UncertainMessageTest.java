package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the page says about messages whose fate is uncertain, and about their causes. */
class UncertainMessageTest extends PageFixture {
  private TestPhone nurse;
  private TestPhone clinic;

  @BeforeEach
  void connectPhones() throws IOException {
    nurse = startPhone("Nurse");
    clinic = startContact(nurse, "Clinic");
  }

  @Test
  void possibleDuplicateHasAMarkAndItsExplanation() throws Exception {
    Path backup = saveBackup(clinic);
    nurse.send("Clinic", "earlier");
    nurse.meet(startPhone("Carrier"));
    TestPhone restored = restorePhone("Clinic", backup, "cool box");
    nurse.meet(restored);
    nurse.deliver(restored, "later");

    page.openChat(restored, "Nurse");

    page.waitForTexts(".text", "earlier", "later");
    assertThat(page.listTexts(".meta"))
        .map(meta -> meta.contains("May be a repeat"))
        .containsExactly(true, false);
    page.tap(".text", "earlier");
    page.waitForText("dialog", "may have read this message");
  }

  @Test
  void messageThatWasQueuedInTheBackupWaitsForItsButton() throws Exception {
    nurse.send("Clinic", "20 doses");
    TestPhone restored = restorePhone("Nurse", saveBackup(nurse), "cool box");
    restored.meet(clinic);
    assertThat(clinic.listField(Route.LIST_INBOX, "text")).isEmpty();

    page.openChat(restored, "Clinic");
    page.waitForText(".meta", "Stopped, not confirmed");
    page.tapButtons("message.resend");
    page.waitForAbsence(".failed");
    restored.meet(clinic);

    assertThat(clinic.listField(Route.LIST_INBOX, "text")).containsExactly("20 doses");
  }

  @Test
  void messageOnAUsedInvitationNamesThatCause() throws Exception {
    String uri = clinic.invite("Sita");
    TestPhone first = startPhone("Sita");
    first.accept("Clinic", uri);
    first.meet(clinic);
    TestPhone second = startPhone("Ram");
    second.accept("Clinic", uri);
    second.send("Clinic", "hello");
    second.meet(clinic);

    page.openChat(second, "Clinic");

    page.waitForText(".meta", "Not delivered");
    page.tap(".text", "hello");
    page.waitForText("dialog", "Someone else used the invitation first");
  }

  @Test
  void invitationUnderANameInUsePointsToTheReplacement() throws Exception {
    String uri = startPhone("Clinic").invite("Nurse");
    page.open(nurse);
    page.tapButtons("add.title", "accept.title");
    page.type("code", uri);
    page.type("name", "Clinic");

    page.tapButtons("accept.submit");

    page.waitForText(".error", "Replace their phone");
  }

  @Test
  void lastMemberOfATeamIsToldSoAndCannotType() throws Exception {
    nurse.run(node -> node.getMessenger().createGroup("Team", List.of("Clinic"), false));
    nurse.meet(clinic);
    clinic.execute(Route.CONFIRM_CONTACT, "name", "Team");
    nurse.execute(Route.REMOVE_CONTACT, "name", "Team");
    nurse.meet(clinic);

    page.openChat(clinic, "Team");

    page.waitForText(".notice", "All other members have left");
    page.waitForText("li.member", "left");
    assertThat(page.listTexts(".composer")).isEmpty();
  }

  private static Path saveBackup(TestPhone phone) throws IOException {
    return Path.of(
        phone.execute(Route.SAVE_BACKUP, "passphrase", "cool box").path("file").asText());
  }
}
