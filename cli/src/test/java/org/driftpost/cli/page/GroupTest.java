package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Teams and announcement lists. */
class GroupTest extends PageFixture {
  @Test
  void teamIsCreatedAcceptedAndShowsAuthors() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    startContact(office, "Ram");
    page.open(office);
    page.tapButtons("add.title", "group.title", "action.next");
    page.waitForText(".error", "at least one");
    page.tap(".choice", "Sita");
    page.tap(".choice", "Ram");
    page.tapButtons("action.next");
    page.type("name", "Vaccination");
    page.tapButtons("group.submit");
    page.waitForTexts("#screen h1", "Vaccination");
    office.meet(sita);

    page.openChat(sita, "Vaccination");
    page.waitForText(".notice", "Office added you to the group");
    page.tapButtons("introduction.submit", "introduction.submit");
    page.waitForText(".composer", "");
    office.send("Vaccination", "We start at 9.");
    office.meet(sita);
    page.waitForTexts(".author, .text", "Office", "We start at 9.");

    page.openChat(office, "Vaccination");
    page.waitForText(".meta", "1 of 2 have it");
    page.tap(".chat-title", "");
    page.tapButtons("group.change_members");
    page.tap(".choice", "Ram");
    page.tapButtons("rename.submit");
    page.waitForTexts(".members", "Sita");
  }

  @Test
  void memberOfAListCannotWrite() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    office.run(node -> node.getMessenger().createGroup("News", List.of("Sita"), true));
    office.meet(sita);
    page.openChat(sita, "News");
    page.tapButtons("introduction.submit", "introduction.submit");
    page.waitForText(".notice", "Only Office writes here");
    assertThat(page.listTexts(".composer")).isEmpty();
  }
}
