package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** Adding, finding, changing and removing contacts. */
class ContactTest extends PageFixture {
  @Test
  void invitationIsScannedShownAgainAndVerified() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startPhone("Clinic");
    page.open(nurse);
    page.tapButtons("add.title", "invite.title", "invite.submit");
    page.waitForText(".error", "Type a name");
    page.type("name", "Clinic");
    page.tapButtons("invite.submit");
    String invitation = page.scanQrCode();
    page.pressBack();
    page.tapButtons("contact.show_invitation");
    page.waitForTexts(".code", invitation);

    clinic.accept("Nurse", invitation);
    nurse.meet(clinic);
    page.waitForText("#screen", "has been used");
    page.tapButtons("invitation.write");
    page.tap(".chat-title", "");
    page.waitForTexts(
        ".safety-number", clinic.listField(Route.LIST_CONTACTS, "safety_number").get(0));
  }

  @Test
  void pastedInvitationMayHaveWordsAroundItAndErrorsArePlain() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    String invitation = startPhone("Clinic").invite("Nurse");
    String ownInvitation = nurse.invite("José");
    page.open(nurse);
    page.tapButtons("add.title", "accept.title");
    submitInvitation("Clinic", invitation.substring(0, invitation.length() - 4));
    page.waitForText(".error", "not a whole invitation");
    submitInvitation("Clinic", ownInvitation);
    page.waitForText(".error", "your own invitation");
    submitInvitation("Clinic", startEnrolledPhone("Stranger").invite("Nurse"));
    page.waitForText(".error", "another organization");
    submitInvitation("Jose\u0301", invitation);
    page.waitForText(".error", "already have a contact with this name");
    submitInvitation("Clinic", "Hi! Add me: " + invitation + ".\nThanks");
    page.waitForText(".notice", "Not connected to Clinic yet");
  }

  @Test
  void invitationThatAnotherPersonUsedIsReported() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startPhone("Clinic");
    TestPhone other = startPhone("Other");
    String invitation = clinic.invite("Nurse");
    other.accept("Clinic", invitation);
    other.meet(clinic);
    nurse.accept("Clinic", invitation);
    nurse.meet(clinic);
    page.open(nurse);
    page.waitForTexts(".problem .preview", "Could not connect");
    page.openChat("Clinic");
    page.waitForText(".notice", "Someone else used this invitation");
    assertThat(page.listTexts(".composer")).isEmpty();
  }

  @Test
  void searchIgnoresAccentsOrderAndSpacesAndEveryContactCanBeBrowsed() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.run(
        node ->
            node.getMessenger()
                .runBatch(
                    () ->
                        IntStream.range(0, 300)
                            .forEach(
                                index -> node.getMessenger().createInvitation("Worker " + index))));
    nurse.invite("José García");
    nurse.invite("सीता गुरुङ");
    nurse.invite("सात");
    page.open(nurse);
    assertThat(page.listTexts(".name")).hasSizeLessThan(40);
    page.runScript("document.querySelector('.viewport').scrollTop = 1e6");
    page.waitForText(".name", "Worker 299");

    page.type("search", "garcia  JOSE ");
    page.waitForTexts(".name", "José García");
    page.type("search", "सिता");
    page.waitForTexts(".name", "सीता गुरुङ");
    page.type("search", "nobody");
    page.waitForText(".empty", "No name matches");
  }

  @Test
  void renamedContactKeepsItsHistoryAndANewOneInheritsNothing() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Robert").deliver(nurse, "for the nurse");
    page.openChat(nurse, "Robert");
    page.type("text", "a draft");
    page.tap(".chat-title", "");
    page.tapButtons("rename.title");
    page.type("name", "Bob");
    page.tapButtons("rename.submit");
    page.waitForAbsence("dialog");
    page.tapButtons("action.back");
    page.waitForTexts("#screen h1, .text, [name=text]", "Bob", "for the nurse", "a draft");

    page.tap(".chat-title", "");
    page.tapButtons("contact.remove", "remove.submit");
    page.waitForText("#home .empty", "Add a contact");
    nurse.invite("Bob");
    page.openChat("Bob");
    page.waitForText(".history .empty", "No messages");
    assertThat(page.listTexts("[name=text]")).containsExactly("");
  }

  @Test
  void introductionNeedsAcceptanceAndLeavesWithItsIntroducer() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    startContact(office, "Ram");
    startContact(office, "Head Office");
    page.openChat(office, "Sita");
    page.tap(".chat-title", "");
    page.tapButtons("introduce.title");
    for (String name : List.of("Ram", "Head Office")) {
      page.tap("#screen .name", name);
      page.tapButtons("introduce.submit");
      page.waitForText("#toast", name);
    }
    office.meet(sita);

    page.openChat(sita, "Head Office");
    page.waitForText(".notice", "Office introduces you to Head Office");
    assertThat(page.listTexts(".composer")).isEmpty();
    page.tapButtons("introduction.decline");
    page.waitForTexts(".name", "Ram", "Office");
    page.openChat("Ram");
    page.tapButtons("introduction.submit");
    page.type("name", "Ram Thapa");
    page.tapButtons("introduction.submit");
    page.waitForAbsence("dialog");
    page.waitForText(".composer", "");
    page.waitForTexts("#screen h1", "Ram Thapa");

    page.pressBack();
    page.openChat("Office");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");
    page.tap(".choice", "Office introduced: Ram Thapa");
    page.tapButtons("remove.submit");
    page.waitForText("#home .empty", "Add a contact");
  }

  @Test
  void removalNamesContactsThatWereIntroducedThroughOthers() throws Exception {
    TestPhone sita = startPhone("Sita");
    TestPhone introducer = startContact(sita, "Office");
    for (String name : List.of("Ram", "Gita")) {
      TestPhone introduced = startContact(introducer, name);
      introducer.getCommands().run("contact", "introduce", "Sita", name);
      for (TestPhone phone : List.of(sita, introduced)) {
        introducer.meet(phone);
      }
      sita.getCommands().run("contact", "accept", name);
      introduced.getCommands().run("contact", "accept", "Sita");
      sita.meet(introduced);
      sita.meet(introduced);
      introducer = introduced;
    }

    page.openChat(sita, "Office");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");

    page.waitForText(".choice", "2 contacts");
    assertThat(page.listTexts(".choice").get(0)).contains("Ram", "Gita");
  }

  @Test
  void replacementStopsSendingUntilTheNewPhoneIsConfirmed() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone stolen = startContact(office, "Ram");
    sita.connectTo(stolen);

    page.openChat(office, "Ram");
    page.tap(".chat-title", "");
    page.tapButtons("contact.replace", "replace.submit");
    String invitation = page.scanQrCode();
    page.pressBack();
    page.tapButtons("report.title");
    page.tap("#screen .name", "Sita");
    page.tapButtons("report.submit");
    page.waitForText("#toast", "Sita");
    office.meet(sita);
    sita.send("Ram", "private");

    page.openChat(sita, "Ram");
    page.waitForText(".notice", "Office says that Ram no longer has this phone");
    page.waitForText(".reason", "has stopped");
    assertThat(page.listTexts(".composer")).isEmpty();

    TestPhone ram = startPhone("Ram");
    ram.accept("Office", invitation);
    ram.meet(office);
    office.execute(Route.INTRODUCE_CONTACTS, "first", "Sita", "second", "Ram");
    office.meet(sita);
    office.meet(ram);
    ram.execute(Route.CONFIRM_CONTACT, "name", "Sita");
    page.waitForText(".notice", "Ram has a new phone");
    page.tapButtons("replacement.submit", "replacement.submit");
    page.waitForText(".composer", "");
    sita.meet(stolen);
    sita.meet(ram);
    assertThat(stolen.execute(Route.LIST_INBOX)).isEmpty();
    assertThat(ram.listField(Route.LIST_INBOX, "text")).containsExactly("private");
  }

  @Test
  void backClosesOneDialogOrScreenAtATime() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    page.open(nurse);
    page.type("search", "cli");
    page.openChat("Clinic");
    page.tap(".chat-title", "");
    page.tapButtons("rename.title");
    page.pressBack();
    page.waitForTexts("h1, dialog", "Contact details");
    page.pressBack();
    page.waitForTexts("h1", "Clinic");
    page.pressBack();
    page.waitForTexts("h1, [name=search]", "Driftpost", "cli");

    page.tapButtons("menu.title", "menu.wipe");
    page.reload();
    page.waitForTexts("h1, dialog", "Menu");
    page.tapButtons("action.back");
    page.waitForTexts("h1", "Driftpost");
  }

  private void submitInvitation(String name, String text) throws Exception {
    page.type("code", text);
    page.type("name", name);
    page.tapButtons("accept.submit");
  }

  @Test
  void removedContactIsUnblockedAndReconnects() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove", "remove.submit", "menu.title", "blocked.title");
    page.tap("#screen .name", "Clinic");
    page.tapButtons("blocked.erase_name");
    page.tap("#screen .name", "A former contact");
    assertThat(nurse.getCommands().hasTextOnDisk("Clinic")).isFalse();
    // A request counts only if it is from a later second than the channel's last packet.
    nurse.execute(Route.SET_CLOCK, "time", Instant.now().plusSeconds(60).toString());
    page.tapButtons("unblock.submit");
    page.sendText("Hello again");
    nurse.meet(clinic);

    assertThat(clinic.listField(Route.LIST_INBOX, "text")).containsExactly("Hello again");
  }

  @Test
  void othersCanBeWarnedAlsoAfterTheNewPhoneHasConnected() throws Exception {
    TestPhone office = startPhone("Office");
    startContact(office, "Ram");
    startContact(office, "Sita");
    TestPhone newPhone = startPhone("Ram");
    newPhone.accept(
        "Office", office.execute(Route.REPLACE_CONTACT, "name", "Ram").path("uri").asText());
    office.meet(newPhone);

    page.openChat(office, "Ram");
    page.tap(".chat-title", "");
    page.waitForText("#screen p", "Connected");
    page.tapButtons("report.title");
    page.tap("#screen .name", "Sita");
    page.tapButtons("report.submit");
    page.waitForText("#toast", "Sita");
  }

  @Test
  void confirmationOfARestorePromisesNoCutOff() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    restoreOldBackup(nurse, clinic).meet(clinic);

    page.openChat(clinic, "Nurse");
    page.tapButtons("restore.submit");

    page.waitForText("dialog", "can still take this conversation back");
    assertThat(page.listTexts("dialog").get(0)).doesNotContain("cannot read");
  }

  private TestPhone restoreOldBackup(TestPhone nurse, TestPhone clinic) throws Exception {
    String backup =
        nurse.execute(Route.SAVE_BACKUP, "passphrase", "cool box").path("file").asText();
    for (int day = 1; day <= 25; day++) {
      String time = Instant.now().plus(Duration.ofDays(day)).toString();
      nurse.execute(Route.SET_CLOCK, "time", time);
      clinic.execute(Route.SET_CLOCK, "time", time);
      nurse.send("Clinic", "daily");
      clinic.deliver(nurse, "daily");
    }
    TestPhone restored = restorePhone("Nurse", Path.of(backup), "cool box");
    restored.execute(
        Route.SET_CLOCK, "time", Instant.now().plus(Duration.ofDays(25).plusMinutes(1)).toString());
    return restored;
  }

  @Test
  void reconnectionFromAnOldBackupNeedsConfirmation() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    TestPhone restored = restoreOldBackup(nurse, clinic);
    restored.execute(Route.REMOVE_CONTACT, "name", "Clinic");
    restored.execute(Route.UNBLOCK_CONTACT, "name", "Clinic");
    restored.deliver(clinic, "Hello again");
    // The restored phone ignores a handshake that is dated before its unblock. With the lower
    // static key, the clinic's handshake is the one that goes on.
    clinic.execute(
        Route.SET_CLOCK, "time", Instant.now().plus(Duration.ofDays(25).plusMinutes(2)).toString());

    page.openChat(clinic, "Nurse");
    page.waitForText(".notice", "asks for a new one");
    page.tapButtons("reconnect.submit", "reconnect.submit");
    page.waitForText(".composer", "");
    restored.meet(clinic);

    assertThat(clinic.listField(Route.LIST_INBOX, "text")).contains("Hello again");
  }

  @Test
  void removalOfAnUnansweredInvitationClaimsNoBlock() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startPhone("Clinic");
    String invitation = nurse.invite("Clinic");
    page.openChat(nurse, "Clinic");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");
    page.waitForText("dialog", "No phone is blocked");
    page.tapButtons("remove.submit");
    page.waitForText("#home .empty", "Add a contact");
    assertThat(nurse.execute(Route.LIST_BLOCKED_CONTACTS)).isEmpty();

    clinic.accept("Nurse", invitation);
    clinic.meet(nurse);
    page.openChat(clinic, "Nurse");
    page.waitForText(".notice", "may have been withdrawn");
  }

  @Test
  void refusedAcceptanceKeepsTheIntroducedName() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    startContact(office, "Ram");
    office.execute(Route.INTRODUCE_CONTACTS, "first", "Sita", "second", "Ram");
    office.meet(sita);
    sita.close();
    sita.getCommands().resetClockToEpoch();
    sita.start();
    page.openChat(sita, "Ram");
    page.tapButtons("introduction.submit");
    page.type("name", "Ram Thapa");
    page.tapButtons("introduction.submit");

    page.waitForText("dialog .error", "date on this phone looks wrong");
    assertThat(sita.listField(Route.LIST_CONTACTS, "name")).containsExactly("Office", "Ram");
  }

  @Test
  void slowReplacementDialogDoesNotOpenOverAnotherScreen() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.tap(".chat-title", "");
    page.waitForText(".menu-item", "Replace");
    Runnable resume = nurse.pause();
    try {
      page.runScript("window.button = document.querySelector('[data-key=\"contact.replace\"]')");
      page.tapButtons("contact.replace");
      page.pressBack();
      page.waitForText(".composer", "");
    } finally {
      resume.run();
    }

    page.waitForScript("!button.disabled");
    assertThat(page.listTexts("dialog")).isEmpty();
  }

  @Test
  void invitationOfAKnownPhoneNamesThatContact() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    String invitation = startContact(nurse, "Clinic").invite("Nurse again");
    page.open(nurse);
    page.tapButtons("add.title", "accept.title");

    submitInvitation("Doctor", invitation);

    page.waitForText("#toast", "phone of your contact Clinic");
  }
}
