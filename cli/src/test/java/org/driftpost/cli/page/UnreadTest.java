package org.driftpost.cli.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** Order, gaps, and what counts as read. */
class UnreadTest extends PageFixture {
  @Test
  void unreadCountSurvivesOtherSendsAndLongNames() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    String longName = "District health office of the upper valley, second floor";
    startContact(nurse, longName).deliver(nurse, "first", "second");
    page.open(nurse);
    nurse.getCommands().run("send", longName, "from a terminal");
    page.waitForTexts(".preview", "from a terminal");
    assertThat(page.listTexts(".badge")).containsExactly("2");
    page.waitForScript("document.querySelector('.badge').getBoundingClientRect().right <= 360");

    TestPhone driver = startContact(nurse, "Driver");
    driver.run(
        node ->
            node.getMessenger()
                .runBatch(
                    () -> {
                      for (String text : createNumberedTexts(1100)) {
                        node.getMessenger()
                            .send("Nurse", text.getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, null);
                      }
                    }));
    page.waitUntil(
        "1,100 deliveries",
        () -> {
          driver.meet(nurse);
          return nurse.getUnreadCount() == 1102;
        });
    page.waitUntil("both counts", () -> page.listTexts(".badge").containsAll(List.of("1100", "2")));
  }

  @Test
  void onlyMessagesOnTheScreenAreRead() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    clinic.deliver(nurse, "old");
    nurse.execute(Route.MARK_READ, "contact", "Clinic", "all", true);
    clinic.deliver(nurse, createNumberedTexts(40));
    page.openChat(nurse, "Clinic");
    page.waitForTexts(".divider + .message .text", "<0>");
    page.waitUntil("read marks", () -> nurse.getUnreadCount() < 40);
    int unreadCount = nurse.getUnreadCount();
    assertThat(unreadCount).isBetween(30, 36);
    page.waitForText(".jump-buttons", unreadCount + " unread");

    page.tapButtons("chat.unread");
    page.waitForTexts(".divider + .message .text", "<" + (40 - unreadCount) + ">");
    page.tap(".chat-title", "");
    page.tapButtons("contact.mark_read");
    page.waitUntil("all read marks", () -> nurse.getUnreadCount() == 0);
  }

  @Test
  void hiddenPageMarksNothingAsRead() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.runScript(
        "Object.defineProperty(document, 'hidden', { value: true, configurable: true })");
    clinic.deliver(nurse, "while away");
    page.waitForTexts(".divider + .message .text", "while away");
    // Timers run in order, so this one follows the page's read timer.
    page.getBrowser().executeAsyncScript("setTimeout(arguments[0], 400)");
    assertThat(nurse.getUnreadCount()).isOne();

    page.runScript("delete document.hidden; document.dispatchEvent(new Event('visibilitychange'))");
    page.waitUntil("the read mark", () -> nurse.getUnreadCount() == 0);
  }

  @Test
  void missingMessageIsAGapAndThenALateUnreadArrival() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    TestPhone carrier = startPhone("Carrier");
    clinic.deliver(nurse, "1");
    String delayedId = clinic.send("Nurse", "2");
    clinic.meet(carrier);
    clinic.execute(Route.DELETE_MESSAGE, "id", delayedId);
    clinic.deliver(nurse, "3", "4", "5");
    page.openChat(nurse, "Clinic");
    page.waitForTexts(".text, .gap", "1", "1 message has not arrived", "3", "4", "5");
    page.waitUntil("read marks", () -> nurse.getUnreadCount() == 0);

    page.pressBack();
    carrier.meet(nurse);
    page.waitForTexts(".badge", "1");
    page.openChat("Clinic");
    page.waitForTexts(".text, .gap", "1", "2", "3", "4", "5");
    page.waitForText(".divider + .message", "Arrived late");
  }

  @Test
  void scrollingReachesTheFirstMessageWithBoundedElements() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.run(
        node ->
            node.getMessenger()
                .runBatch(
                    () -> {
                      for (String text : createNumberedTexts(400)) {
                        node.getMessenger()
                            .send("Clinic", text.getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, null);
                      }
                    }));
    page.openChat(nurse, "Clinic");
    page.waitForText(".text", "<399>");
    page.waitUntil(
        "the first message",
        () -> {
          page.runScript("document.querySelector('.history').scrollTop = 0");
          return page.listTexts(".text").contains("<0>");
        });
    List<String> texts = page.listTexts(".text");
    assertThat(texts).hasSizeLessThan(200).containsExactly(createNumberedTexts(texts.size()));

    page.tapButtons("chat.newest");
    page.waitForText(".text", "<399>");
    page.waitForAbsence(".jump-buttons button");
  }

  @Test
  void viewStaysAtTheReplyBelowManyUnreadMessages() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    clinic.deliver(nurse, createNumberedTexts(40));
    page.openChat(nurse, "Clinic");
    page.waitForText(".divider", "");
    page.sendText("reply");

    nurse.meet(clinic);
    page.waitForText(".outgoing .meta", "Delivered");
    clinic.deliver(nurse, "answer");
    page.waitForText(".text", "answer");

    assertThat(
            page.runScript(
                "const view = document.querySelector('.history');"
                    + " return view.scrollHeight - view.scrollTop - view.clientHeight < 2"))
        .isEqualTo(true);
  }

  @Test
  void removedContactsMessagesAreNotCountedAsUnread() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Driver").deliver(nurse, "earlier");
    startContact(nurse, "Clinic").deliver(nurse, "later");

    nurse.execute(Route.REMOVE_CONTACT, "name", "Clinic");

    assertThat(nurse.execute(Route.GET_UNREAD).path("unread_count").asInt()).isOne();
    assertThat(nurse.listField(Route.GET_UNREAD, "text")).containsExactly("earlier");
  }
}
