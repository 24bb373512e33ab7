package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The draft during a send whose outcome is unknown, and in several tabs. */
class DraftTest extends PageFixture {
  /** Each send waits until the test settles it, before or after the daemon has executed it. */
  private static final String HOLD_SENDS_SCRIPT =
      """
      const realFetch = fetch;
      const isExecuted = arguments[0];
      window.restoreFetch = () => (window.fetch = realFetch);
      window.fetch = async (url, options) => {
        if (!url.endsWith('/messages')) return realFetch(url, options);
        const response = isExecuted && (await realFetch(url, options));
        return new Promise((resolve, reject) => {
          window.deliverResponse = () => resolve(response);
          window.dropResponse = () => reject(new TypeError());
        });
      };
      """;

  private TestPhone nurse;

  @BeforeEach
  void openChat() throws Exception {
    nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
  }

  @Test
  void urgentMarkStaysWithTheDraftUntilItIsSent() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    page.openChat(nurse, "Clinic");
    page.type("text", "Bleeding");
    waitForUrgentMark(nurse, false);
    page.tapButtons("composer.urgent");
    waitForUrgentMark(nurse, true);

    page.reload();
    page.waitForText("[data-key='composer.urgent'][aria-pressed='true']", "");
    page.tap("#send", "");

    page.waitForText(".outgoing .text", "Bleeding");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "urgent")).containsExactly("true");
    page.type("text", "Better now");
    waitForUrgentMark(nurse, false);
  }

  private void waitForUrgentMark(TestPhone phone, boolean urgent) throws Exception {
    page.waitUntil(
        "a stored draft with urgent = " + urgent,
        () -> {
          JsonNode draft = phone.execute(Route.GET_CONVERSATION, "contact", "Clinic").path("draft");
          return !draft.path("text").asText().isEmpty()
              && draft.path("urgent").asBoolean() == urgent;
        });
  }

  @Test
  void editBeforeTheConnectionFailsWithdrawsTheOldText() throws Exception {
    startHeldSend("20 doses", false);
    editDraft("50 doses");
    page.runScript("restoreFetch(); dropResponse()");
    page.waitForAbsence("#send:disabled");

    assertThat(nurse.execute(Route.LIST_OUTBOX)).isEmpty();
    page.tap("#send", "");
    page.waitForTexts(".outgoing .text", "50 doses");
  }

  @Test
  void sendWithoutResponseIsNeverCalledUnsent() throws Exception {
    startHeldSend("20 doses", true);
    nurse.close();
    page.runScript("restoreFetch(); dropResponse()");
    page.waitForText(".composer .error", "may have been sent already");

    page.type("text", "50 doses");
    page.waitForText(".composer .error", "“20 doses” may have been sent");
    page.tap("#send", "");
    assertThat(page.listTexts(".composer").get(0)).contains("“20 doses” may have been sent");
    nurse.start();

    page.waitForTexts(".outgoing .text", "20 doses", "50 doses");
    page.waitForAbsence(".composer .error");
  }

  @Test
  void partialFailureOfASendIsNotTakenForARefusal() throws Exception {
    page.runScript(
        """
        const realFetch = fetch;
        window.fetch = async (url, options) =>
          url.endsWith('/messages')
            ? Response.json({ code: 'internal_partial' }, { status: 500 })
            : realFetch(url, options);
        """);
    page.type("text", "20 doses");
    page.tap("#send", "");

    page.waitForText(".composer .error", "may have done this in part");
    page.waitForText(".composer .error", "“20 doses” may have been sent");
  }

  @Test
  void editThatCameTooLateIsReportedAndKept() throws Exception {
    startHeldSend("20 doses", true);
    editDraft("50 doses");
    page.runScript("deliverResponse()");

    page.waitForText(".composer .error", "“20 doses” was sent before your change");
    page.waitForTexts("[name=text]", "50 doses");
    waitForStoredDraft("50 doses");
  }

  @Test
  void textTypedDuringASendIsTheNextDraft() throws Exception {
    startHeldSend("20 doses", true);
    editDraft("20 dosesAnd syringes");
    page.runScript("deliverResponse()");

    page.waitForTexts("[name=text]", "And syringes");
    page.waitForAbsence(".composer .error");
    waitForStoredDraft("And syringes");
  }

  @Test
  void sendKeepsADraftThatAnotherClientStoredMeanwhile() throws Exception {
    page.type("text", "20 doses");
    waitForStoredDraft("20 doses");
    startHeldSend("20 doses", true);
    nurse.execute(Route.SET_DRAFT, "contact", "Clinic", "text", "Later", "idempotency_key", "b");
    page.runScript("deliverResponse()");

    page.waitForTexts("[name=text]", "Later");
    waitForStoredDraft("Later");
  }

  @Test
  void tabsShareOneDraft() throws Exception {
    String firstTab = page.getBrowser().getWindowHandle();
    String secondTab = page.openTab();
    page.openChat(nurse, "Clinic");
    page.type("text", "20 doses");
    page.selectTab(firstTab);
    page.waitForTexts("[name=text]", "20 doses");
    page.sendText("50 doses");

    page.selectTab(secondTab);

    page.waitForTexts(".outgoing .text, [name=text]", "50 doses", "");
    waitForStoredDraft("");
  }

  @Test
  void eighthTabSendsAndUpdatesAlsoAfterTheFirstHasClosed() throws Exception {
    String firstTab = page.getBrowser().getWindowHandle();
    String lastTab = firstTab;
    for (int tabCount = 1; tabCount < 8; tabCount++) {
      lastTab = page.openTab();
      page.openChat(nurse, "Clinic");
    }
    page.sendText("first");
    page.runScript("for (let id = setInterval(() => {}); id > 0; id--) clearInterval(id)");
    nurse.send("Clinic", "second");
    page.waitForText(".outgoing .text", "second");

    page.selectTab(firstTab);
    page.getBrowser().get("about:blank");
    page.selectTab(lastTab);
    nurse.send("Clinic", "third");

    page.waitForText(".outgoing .text", "third");
  }

  @Test
  void tabWithoutWebLocksReadsItsOwnEvents() throws Exception {
    page.openTab();
    page.getBrowser()
        .executeCdpCommand(
            "Page.addScriptToEvaluateOnNewDocument",
            Map.of("source", "delete Navigator.prototype.locks; window.setInterval = () => 0"));
    page.openChat(nurse, "Clinic");
    assertThat(page.runScript("return 'locks' in navigator")).isEqualTo(false);

    nurse.send("Clinic", "first");

    page.waitForText(".outgoing .text", "first");
  }

  @ParameterizedTest
  @CsvSource({"'', leave", "No, leave", "'', stay", "No, stay", "'', outage"})
  void laterEqualTextIsNoRepeatOfAnAbandonedSend(String editedText, String event) throws Exception {
    startHeldSend("Yes", true);
    editDraft(editedText);
    page.runScript("restoreFetch(); dropResponse()");
    page.waitForTexts(".outgoing .text", "Yes");
    page.waitForAbsence("#connection");
    String contactId = nurse.listField(Route.LIST_CONTACTS, "contact_id").get(0);
    String script =
        "return import('./js/chat/draft.js').then((module) => module.getDraft(arguments[0]).isSending())";
    page.waitUntil("the end of the send", () -> page.runScript(script, contactId).equals(false));
    if (event.equals("leave")) {
      page.pressBack();
      page.waitForAbsence(".composer");
      page.openChat("Clinic");
    } else if (event.equals("outage")) {
      nurse.close();
      page.waitForText("#connection", "not running");
    }

    editDraft("Yes");
    if (event.equals("outage")) {
      nurse.start();
    }
    page.tap("#send", "");

    page.waitForTexts(".outgoing .text", "Yes", "Yes");
  }

  @Test
  void draftThatIsSavedAfterItsSendIsDroppedAlthoughTheSendWasTrimmed() throws Exception {
    nurse.execute(Route.SEND_MESSAGE, "to", "Clinic", "text", "Yes", "idempotency_key", "k");

    nurse.execute(
        Route.SET_DRAFT, "contact", "Clinic", "text", "\u00a0Yes \n", "idempotency_key", "k");

    assertThat(nurse.listField(Route.LIST_CONVERSATIONS, "draft")).containsExactly("");
  }

  private void startHeldSend(String text, boolean isExecuted) throws Exception {
    page.runScript(HOLD_SENDS_SCRIPT, isExecuted);
    page.type("text", text);
    page.tap("#send", "");
    page.waitForScript("window.dropResponse");
  }

  /** Edits as a user does before the field is locked, however slowly the test runs. */
  private void editDraft(String text) {
    page.runScript(
        "const input = document.querySelector('[name=text]'); input.value = arguments[0];"
            + " input.dispatchEvent(new Event('input'))",
        text);
  }

  private void waitForStoredDraft(String text) throws Exception {
    page.waitUntil(
        "the stored draft '" + text + "'",
        () -> nurse.listField(Route.LIST_CONVERSATIONS, "draft").get(0).equals(text));
  }
}
