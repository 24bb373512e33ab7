package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** The second tap of a double tap does not act on what the first one has shown. */
class DoubleTapTest extends PageFixture {
  @Test
  void doubleTapDoesNotWipeTheNode() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    page.open(nurse);
    page.tapButtons("menu.title");

    page.doubleTap("[data-key='menu.wipe']", "", "[data-key='wipe.submit']");

    page.tapButtons("action.cancel");
    page.waitForAbsence("dialog");
    assertThat(nurse.listField(Route.LIST_CONTACTS, "name")).containsExactly("Clinic");
  }

  @Test
  void doubleTapDoesNotCancelAMessage() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.invite("Clinic");
    nurse.send("Clinic", "We need gloves.");
    page.openChat(nurse, "Clinic");

    page.doubleTap(".text", "gloves", "[data-key='message.cancel']");

    page.tapButtons("action.close");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "state")).containsExactly("queued");
  }

  @Test
  void doubleTapOnAConversationDoesNotDeclineIt() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    startContact(office, "Ram");
    office.execute(Route.INTRODUCE_CONTACTS, "first", "Sita", "second", "Ram");
    office.meet(sita);
    page.open(sita);

    page.doubleTap("#home .name", "Ram", "[data-key='introduction.decline']");

    page.tapButtons("introduction.submit", "introduction.submit");
    page.waitForText(".composer", "");
    assertThat(sita.listField(Route.LIST_CONTACTS, "name")).contains("Ram");
  }
}
