package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.host.api.Route;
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
  void selectAllAppliesToTheMatchesOfTheSearch() throws Exception {
    TestPhone office = startPhone("Office");
    for (String name : List.of("Sita", "Gita", "Ram")) {
      startContact(office, name);
    }
    page.open(office);
    page.tapButtons("add.title", "group.title");

    page.tap(".choice", "Select all");
    page.waitForText("#screen form", "3 contacts chosen");
    page.type("search", "ram");
    page.waitForTexts("#screen .rows li", "Ram");
    page.tap(".choice", "Select all");
    page.waitForScript("!document.querySelector('#screen .rows input').checked");
    page.tapButtons("action.next");
    page.type("name", "Nurses");
    page.tapButtons("group.submit");

    page.waitForTexts("#screen h1", "Nurses");
    assertThat(office.execute(Route.LIST_GROUP_MEMBERS, "name", "Nurses").findValuesAsText("name"))
        .containsExactlyInAnyOrder("Sita", "Gita");
  }

  @Test
  void everyMemberOfALongListCanBeFoundWithItsState() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    List<String> names = new ArrayList<>(List.of(createNumberedTexts(397)));
    office.run(node -> names.forEach(node.getMessenger()::createInvitation));
    names.add("Sita");
    office.run(node -> node.getMessenger().createGroup("News", names, true));
    office.meet(sita);
    sita.execute(Route.CONFIRM_CONTACT, "name", "News");
    office.send("News", "We start at 9.");
    page.openChat(office, "News");

    page.tap(".text", "We start");
    page.type("search", "sita");
    page.waitForText(".recipients li", "Sita");
    office.meet(sita);
    page.waitForTexts(".recipients li", "Sita\nDelivered");
    page.type("search", "396");
    page.waitForTexts(".recipients li", "<396>\nWaiting");

    page.tapButtons("action.close");
    page.tap(".chat-title", "");
    page.waitForText(".members li", "<0>");
    page.runScript("document.querySelector('.members .viewport').scrollTop = 1e6");
    page.waitForText(".members li", "<396>");
  }

  @Test
  void creatorLeavesATeamAndKeepsItsMessages() throws Exception {
    TestPhone office = startPhone("Office");
    createTeam(office, startContact(office, "Sita"), startContact(office, "Ram"));
    office.send("Team", "We start at 9.");
    page.openChat(office, "Team");
    page.tap(".chat-title", "");

    page.tapButtons("leave.menu");
    page.waitForText("dialog", "nobody can add or remove members");
    page.tapButtons("leave.submit");

    page.waitForText(".notice", "You left this group");
    page.waitForText(".text", "We start at 9.");
  }

  @Test
  void routeThatFitsNoScreenShowsTheConversations() throws Exception {
    TestPhone office = startPhone("Office");
    office.invite("Sita");
    String contactId = office.listField(Route.LIST_CONTACTS, "contact_id").get(0);
    page.open(office);

    for (String hash : List.of("#/members/" + contactId, "#/chat/%")) {
      page.runScript("location.hash = arguments[0]", hash);
      page.waitForScript("location.hash === '#/'");
      page.waitForText("#home .name", "Sita");
    }
  }

  @Test
  void queuedGroupMessageWaitsForAMemberAndNotForAnInvitation() throws Exception {
    TestPhone office = startPhone("Office");
    office.invite("Sita");
    office.run(node -> node.getMessenger().createGroup("News", List.of("Sita"), true));
    office.send("News", "We start at 9.");

    page.openChat(office, "News");

    page.waitForText("#screen", "until a member's phone has answered");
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

  @Test
  void removedMemberGetsANoticeAndAnotherLeaves() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    page.openChat(office, "Team");
    page.tap(".chat-title", "");
    page.tapButtons("group.change_members");
    page.tap(".choice", "Ram");
    page.tapButtons("rename.submit");
    page.waitForTexts(".members", "Sita");
    office.meet(ram);

    page.openChat(ram, "Team");
    page.waitForText(".notice", "You were removed");
    assertThat(page.listTexts(".composer")).isEmpty();

    page.openChat(sita, "Team");
    page.tap(".chat-title", "");
    page.tapButtons("leave.menu", "leave.submit");
    page.waitForText(".notice", "You left this group");
    assertThat(page.listTexts(".composer")).isEmpty();
  }

  @Test
  void messageListsWhoHasItAndGoesAgainToTheOthers() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    office.execute(Route.SEND_MESSAGE, "to", "Team", "text", "We start at 9.", "ttl_seconds", 7200);
    office.meet(sita);
    String later = Instant.now().plus(Duration.ofHours(3)).toString();
    for (TestPhone phone : List.of(office, sita, ram)) {
      phone.execute(Route.SET_CLOCK, "time", later);
    }

    page.openChat(office, "Team");
    page.tap(".text", "We start");
    page.waitForTexts(".recipients li", "Ram\nExpired, not confirmed", "Sita\nDelivered");
    page.tapButtons("message.resend_others");
    page.waitForText("#toast", "will go again");
    office.meet(sita);
    office.meet(ram);

    assertThat(sita.listField(Route.LIST_INBOX, "text")).containsExactly("We start at 9.");
    assertThat(ram.listField(Route.LIST_INBOX, "text")).containsExactly("We start at 9.");
  }

  @Test
  void memberWhoWasNotInvitedHereHasNoInvitationToShow() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);

    for (TestPhone member : List.of(sita, ram)) {
      page.openChat(member, member == sita ? "Ram" : "Sita");
      assertThat(page.listTexts("[data-key='contact.show_invitation']")).isEmpty();
      page.tap(".chat-title", "");
      page.waitForText(".menu-item", "Rename");
      assertThat(page.listTexts(".menu-item"))
          .doesNotContain("Show the invitation", "Warn other contacts");
    }
  }

  @Test
  void memberThatLeavesWhileMembersAreEditedIsNotAddedAgain() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    startContact(office, "Gita");
    createTeam(office, sita, ram);
    page.openChat(office, "Team");
    page.tap(".chat-title", "");
    page.tapButtons("group.change_members");
    page.tap(".choice", "Gita");
    ram.execute(Route.LEAVE_GROUP, "name", "Team");
    office.meet(ram);

    page.tapButtons("rename.submit");

    page.waitForText(".members", "Gita");
    assertThat(page.listTexts(".members").get(0)).contains("Sita").doesNotContain("Ram");
  }

  @Test
  void removalAndUnblockSayThatTheContactStaysOutOfOwnGroups() throws Exception {
    TestPhone office = startPhone("Office");
    startContact(office, "Sita");
    page.openChat(office, "Sita");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");
    page.waitForText("dialog", "leave the groups that you created");
    page.tapButtons("remove.submit", "menu.title", "blocked.title");
    page.tap("#screen .name", "Sita");
    page.waitForText("dialog", "add them to it again");
  }

  @Test
  void replacementNamesTheGroupMessagesThatTheOldPhoneCanRead() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    office.run(node -> node.getMessenger().createGroup("News", List.of("Sita", "Ram"), true));
    office.send("Team", "has arrived");
    office.meet(ram);
    office.send("Team", "team 1", "team 2");
    office.send("News", "list");
    office.send("Sita", "for another contact");
    TestPhone carrier = startPhone("Carrier");
    office.meet(carrier);
    office.send("Ram", "direct");
    page.openChat(office, "Ram");
    page.tap(".chat-title", "");

    page.tapButtons("contact.replace");

    page.waitForTexts("dialog .quote", "team 1", "team 2", "list");
    page.waitForText("dialog", "also if you deleted it here");
    office.meet(carrier);
    page.waitForTexts("dialog .quote", "team 1", "team 2", "list", "direct");
  }

  @Test
  void removedContactThatWroteInATeamLeavesTheScreen() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    createTeam(office, sita, startContact(office, "Ram"));
    sita.send("Team", "in the team");
    sita.deliver(office, "private");
    page.openChat(office, "Sita");
    page.tap(".chat-title", "");

    page.tapButtons("contact.remove", "remove.submit");

    page.waitForTexts("#home .name", "Team", "Ram");
  }

  @Test
  void renamedCreatorIsShownInItsTeamAtOnce() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    createTeam(office, sita, startContact(office, "Ram"));
    page.openChat(sita, "Team");
    page.tap(".chat-title", "");
    page.waitForText("#screen p", "Introduced by Office");

    sita.execute(Route.RENAME_CONTACT, "name", "Office", "new_name", "Depot");

    page.waitForText("#screen p", "Introduced by Depot");
  }

  @Test
  void openDetailsFollowEachMember() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    office.send("Team", "We start at 9.");
    page.openChat(office, "Team");
    page.tap(".text", "We start");
    page.waitForTexts(".recipients li", "Sita\nWaiting", "Ram\nWaiting");

    office.meet(sita);
    page.waitForText(".recipients li", "Sita\nDelivered");
    office.meet(ram);

    page.waitForText("dialog", "It reached every member");
  }

  @Test
  void teamMessagesOfOneSecondAreNotLate() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    Instant time = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    // The writers' keys break the tie, so each of them arrives first once.
    for (List<TestPhone> writers : List.of(List.of(sita, ram), List.of(ram, sita))) {
      time = time.plusSeconds(60);
      for (TestPhone writer : writers) {
        sendToTeamAt(writer, time);
      }
      for (TestPhone writer : writers) {
        writer.meet(office);
        office.execute(Route.MARK_READ, "contact", "Team", "all", true);
      }
    }

    page.openChat(office, "Team");
    page.waitForTexts(".text", "a", "a", "a", "a");
    assertThat(page.listTexts(".meta")).noneMatch(meta -> meta.contains("late"));
  }

  @Test
  void replacementInATeamNamesItsCreator() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    sita.meet(ram);
    TestPhone newPhone = startPhone("Ram");
    newPhone.accept(
        "Office", office.execute(Route.REPLACE_CONTACT, "name", "Ram").path("uri").asText());
    newPhone.meet(office);
    office.meet(sita);

    page.openChat(sita, "Ram");
    page.waitForText(".notice", "Office says that Ram");
  }

  @Test
  void creatorIsToldWhatBecomesOfARemovedGroup() throws Exception {
    TestPhone office = startPhone("Office");
    createTeam(office, startContact(office, "Sita"), startContact(office, "Ram"));
    office.run(node -> node.getMessenger().createGroup("News", List.of("Sita"), true));
    page.openChat(office, "Team");
    page.tap(".chat-title", "");
    page.tapButtons("group.remove");
    page.waitForText("dialog", "nobody can add or remove members");
    page.tapButtons("remove.submit");
    page.openChat("News");
    page.tap(".chat-title", "");
    page.tapButtons("group.remove");
    page.waitForText("dialog", "ends for all its members");
  }

  @Test
  void messageOfARemovedMemberEndsAndSaysWhy() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    office.execute(Route.SET_GROUP_MEMBERS, "name", "Team", "members", List.of("Sita"));
    office.meet(sita);
    ram.send("Team", "unaware");
    ram.meet(sita);
    ram.meet(office);

    page.openChat(ram, "Team");
    page.waitForText(".failed .meta", "Missing for some members");
    page.tap(".text", "unaware");
    page.waitForText("dialog", "You were removed from this group");
  }

  @Test
  void messageThatSkippedAMemberIsNotSimplyDelivered() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    createTeam(office, sita, ram);
    office.send("Team", "We start at 9.");
    office.execute(Route.SET_GROUP_MEMBERS, "name", "Team", "members", List.of("Sita"));
    office.execute(Route.SET_GROUP_MEMBERS, "name", "Team", "members", List.of("Sita", "Ram"));
    office.meet(sita);

    page.openChat(office, "Team");
    page.waitForText(".meta", "Delivered, not to all");
    page.tap(".text", "We start");
    page.waitForText("dialog", "was not sent to the members marked");
    page.waitForTexts(".recipients li", "Ram\nCancelled", "Sita\nDelivered");
    page.tapButtons("message.resend");
    page.waitForText("#toast", "will go again");
  }

  @Test
  void removingTheContactOfAUsedInvitationLeavesItsTeamMessagesVisible() throws Exception {
    TestPhone office = startPhone("Office");
    TestPhone sita = startContact(office, "Sita");
    TestPhone ram = startContact(office, "Ram");
    TestPhone other = startPhone("Other");
    String invitation = ram.invite("Other");
    for (TestPhone phone : List.of(other, sita)) {
      phone.accept("Ram", invitation);
      phone.meet(ram);
    }
    page.openChat(sita, "Ram");
    page.tapButtons("contact.remove");
    page.waitForText("dialog", "No phone is blocked");
    page.tapButtons("remove.submit");
    page.waitForTexts("#home .name", "Office");

    createTeam(office, sita, ram);
    ram.send("Team", "from Ram");
    ram.meet(sita);

    page.openChat("Team");
    page.waitForTexts(".author, .text", "Ram", "from Ram");
  }

  /** Repeats the send if the clock has passed {@code time} before it. */
  private static void sendToTeamAt(TestPhone writer, Instant time) throws IOException {
    while (true) {
      writer.execute(Route.SET_CLOCK, "time", time.toString());
      String id = writer.send("Team", "a");
      JsonNode message = writer.execute(Route.LIST_OUTBOX, "id", id).path(0);
      if (message.path("created").asText().equals(time.toString())) {
        return;
      }
      writer.execute(Route.DELETE_MESSAGE, "id", id);
    }
  }

  private static void createTeam(TestPhone office, TestPhone sita, TestPhone ram)
      throws IOException {
    office.run(node -> node.getMessenger().createGroup("Team", List.of("Sita", "Ram"), false));
    for (TestPhone member : List.of(sita, ram)) {
      office.meet(member);
      member.execute(Route.CONFIRM_CONTACT, "name", "Team");
      office.meet(member);
    }
  }
}
