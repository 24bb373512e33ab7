package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** Writing, the states of a message, and the actions on it. */
class MessageTest extends PageFixture {
  private static final String MARKUP = "<img src=x onerror=\"document.title='x'\"><b>{name} $&</b>";

  @Test
  void queuedMessageGivesItsReasonUntilItIsDelivered() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startPhone("Clinic");
    String invitation = nurse.invite("Clinic");
    page.openChat(nurse, "Clinic");
    page.waitForText(".notice", "No answer from Clinic");
    page.sendText("first");
    page.waitForText(".reason", "has used your invitation");

    clinic.accept("Nurse", invitation);
    nurse.meet(clinic);
    page.waitForText(".meta", "Delivered");
    page.waitForAbsence("#screen .notice, .reason");
    page.sendText("second");
    page.waitForText(".reason", "Go near a colleague");
    nurse.meet(startPhone("Carrier"));
    page.waitForText(".meta", "On its way");
  }

  @Test
  void expiredMessageStandsOutAndCanBeSentAgain() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    nurse.execute(Route.SEND_MESSAGE, "to", "Clinic", "text", "urgent", "ttl_seconds", 3600);
    String later = Instant.now().plus(Duration.ofHours(2)).toString();
    nurse.execute(Route.SET_CLOCK, "time", later);
    clinic.execute(Route.SET_CLOCK, "time", later);
    nurse.getCommands().waitForOutbox("unconfirmed");
    page.open(nurse);
    page.waitForTexts(".problem .preview", "urgent");
    page.openChat("Clinic");
    page.waitForText(".failed", "Expired, not confirmed");
    page.tapButtons("message.resend");
    page.waitForText(".meta", "Waiting");
    page.waitForAbsence(".failed");
    nurse.meet(clinic);
    assertThat(clinic.listField(Route.LIST_INBOX, "text")).containsExactly("urgent");
  }

  @Test
  void messagesCanBeCancelledAndDeleted() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    clinic.deliver(nurse, "secret");
    nurse.send("Clinic", "mistake");
    page.openChat(nurse, "Clinic");
    page.tap(".text", "mistake");
    page.tapButtons("message.cancel");
    page.waitForText(".meta", "Cancelled");
    nurse.meet(clinic);
    assertThat(clinic.execute(Route.LIST_INBOX)).isEmpty();

    page.tap(".text", "secret");
    page.tapButtons("message.delete", "delete_message.submit");
    page.waitForTexts(".text", "mistake");
    assertThat(nurse.execute(Route.LIST_INBOX)).isEmpty();

    page.type("text", "a draft");
    page.tap(".chat-title", "");
    page.tapButtons("contact.clear", "clear.submit");
    page.waitForText(".history .empty", "No messages");
    assertThat(page.listTexts("[name=text]")).containsExactly("");
    assertThat(nurse.execute(Route.LIST_OUTBOX)).isEmpty();
  }

  @Test
  void blankAndOversizedTextsAreNotSentButLongNepaliIs() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.type("text", " \n\u200b\u00a0");
    assertThat(page.listTexts("#send:disabled")).hasSize(1);
    page.type("text", "a".repeat(231));
    page.waitForTexts(".remaining", "Too long by about 1 letter");
    assertThat(page.listTexts("#send:disabled")).hasSize(1);
    page.type("text", "a".repeat(230));
    page.waitForTexts(".remaining", "About 0 letters left");

    String nepali = "नमस्ते".repeat(35);
    page.sendText(nepali);
    nurse.meet(clinic);
    assertThat(clinic.listField(Route.LIST_INBOX, "text")).containsExactly(nepali);
  }

  @Test
  void longPasteIsKeptAndCounterCountsLetters() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.type("text", "a".repeat(100_000));
    page.waitForTexts(".remaining", "Too long by about 99770 letters");
    page.waitForText(".composer .error", "Only the start");
    assertThat(page.listTexts("[name=text]").get(0)).hasSize(100_000);

    // Each takes 2 bytes, so 114 fit.
    page.type("text", "藥".repeat(106));
    page.waitForTexts(".remaining", "About 7 letters left");
    page.type("text", "藥".repeat(115));
    page.waitForTexts(".remaining", "Too long by about 1 letter");
  }

  @Test
  void deletionSaysSoIfTheMessageHasLeftMeanwhile() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.send("Clinic", "mistake");
    page.openChat(nurse, "Clinic");
    page.tap(".text", "mistake");
    page.tapButtons("message.delete");
    page.waitForText("dialog", "will not be sent");
    nurse.meet(startPhone("Carrier"));

    page.tapButtons("delete_message.submit");

    page.waitForText("dialog .error", "already left");
    page.waitForText("dialog", "from this phone only");
    page.waitForText("dialog", "may never get it");
    page.tapButtons("delete_message.submit");
    page.waitForText(".history .empty", "No messages");
  }

  @Test
  void lateMessageFromYesterdayKeepsDaysAndConversationsInOrder() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    startContact(nurse, "Driver").deliver(nurse, "I am here.");
    nurse.send("Clinic", "Any news?");
    clinic.execute(Route.SET_CLOCK, "time", Instant.now().minus(Duration.ofDays(1)).toString());
    clinic.send("Nurse", "The road is open.");
    clinic.execute(Route.SET_CLOCK, "time", Instant.now().toString());
    clinic.meet(nurse);

    page.open(nurse);
    page.waitForTexts("#home .name", "Clinic", "Driver");
    page.openChat("Clinic");
    page.waitForText(".incoming .meta", "Yesterday");
    assertThat(page.listTexts(".day")).containsExactly("Today");
  }

  @Test
  void replacementNamesTheMessagesThatTheOldPhoneCanRead() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.send("Clinic", "has left");
    nurse.meet(startPhone("Carrier"));
    nurse.send("Clinic", "is waiting");
    page.openChat(nurse, "Clinic");
    page.tap(".chat-title", "");

    page.tapButtons("contact.replace");

    page.waitForText("dialog", "can also still read 1 message");
    assertThat(page.listTexts("dialog .quote")).containsExactly("has left");
  }

  @Test
  void threeUrgentMessagesLeaveAndTheFourthStaysAsDraft() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    for (String text : createNumberedTexts(3)) {
      page.tapButtons("composer.urgent");
      page.waitForText(".urgent-note", "three a day");
      page.sendText(text);
      page.waitForAbsence(".urgent-note");
    }
    page.tapButtons("composer.urgent");
    page.type("text", "fourth");
    page.tap("#send", "");
    page.waitForText(".composer .error", "3 urgent messages");
    page.tapButtons("composer.urgent");
    page.tap("#send", "");

    page.waitForText(".outgoing .text", "fourth");
    assertThat(page.listTexts(".message").stream().map(message -> message.contains("Urgent")))
        .containsExactly(true, true, true, false);
  }

  @Test
  void usersTextStaysText() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, MARKUP).deliver(nurse, MARKUP);
    page.openChat(nurse, MARKUP);
    page.waitForTexts(".text", MARKUP);
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");
    page.waitForTexts("dialog h2", "Remove " + MARKUP + "?");
    assertThat(page.runScript("return document.querySelectorAll('img, b').length")).isEqualTo(0L);
  }

  @Test
  void backupRestoresAndBothSidesLearnWhatWasLost() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    page.open(clinic);
    page.tapButtons("menu.title", "backup.title");
    page.type("passphrase", "blue cool box");
    page.type("repetition", "blue cool fox");
    page.tapButtons("backup.submit");
    page.waitForText(".error", "differ");
    page.type("repetition", "blue cool box");
    page.tapButtons("backup.submit");
    page.waitForText("#screen h2", "Backup saved");
    Path backup = Path.of(page.listTexts(".code").get(0));

    nurse.deliver(clinic, "first", "second");
    TestPhone restored = restorePhone("Clinic", backup, "blue cool box");

    page.open(restored);
    page.tap(".summary button", "");
    page.waitForText(".notice", "restored from a backup");
    page.tap("[data-code=restored] button", "I understand");
    page.waitForAbsence("[data-code=restored] button");

    nurse.meet(restored);
    page.openChat(nurse, "Clinic");
    page.waitForText(".notice", "lacks 2 of your messages");
    page.tap(".text", "first");
    page.waitForText("dialog", "may have read it before");
    page.tapButtons("action.close");
    page.tapButtons("lost.resend");
    page.waitForAbsence("#screen .notice");
    nurse.meet(restored);
    assertThat(restored.listField(Route.LIST_INBOX, "text")).containsExactly("first", "second");

    nurse.meet(clinic);
    page.openChat(clinic, "Nurse");
    page.waitForText(".notice", "Your backup was restored on another phone");
    assertThat(page.listTexts(".composer")).isEmpty();
    page.tapButtons("take_back.submit", "take_back.submit");
    page.waitForText(".composer", "");
  }

  @Test
  void openDetailsFollowTheMessage() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    String id = nurse.send("Clinic", "20 doses");
    page.openChat(nurse, "Clinic");
    page.tap(".text", "20 doses");
    page.waitForText("dialog", "Do not send");

    nurse.meet(clinic);

    page.waitForTexts("dialog h2", "Delivered");
    assertThat(page.listTexts("dialog .menu-item")).containsExactly("Copy", "Delete", "Close");
    nurse.execute(Route.DELETE_MESSAGE, "id", id);
    page.waitForAbsence("dialog");
  }

  @Test
  void expiredMessageMayHaveArrivedOnlyIfItLeft() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.send("Clinic", "has left");
    nurse.meet(startPhone("Carrier"));
    nurse.send("Clinic", "never left");
    nurse.execute(Route.SET_CLOCK, "time", Instant.now().plus(Duration.ofDays(4)).toString());
    page.openChat(nurse, "Clinic");

    page.tap(".text", "never left");
    page.waitForText("dialog", "so it has not arrived");
    page.tapButtons("action.close");
    page.tap(".history .text", "has left");
    page.waitForText("dialog", "It may have arrived");
  }

  @Test
  void spacesAreNoBackupPassword() throws Exception {
    page.open(startPhone("Nurse"));
    page.tapButtons("menu.title", "backup.title");
    page.type("passphrase", " ".repeat(8));
    page.type("repetition", " ".repeat(8));
    page.tapButtons("backup.submit");
    page.waitForText(".error", "at least 8 letters");
  }
}
