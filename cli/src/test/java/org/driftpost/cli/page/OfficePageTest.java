package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a dispatcher and a worker see of the staff sheet's contacts and groups. */
class OfficePageTest extends PageFixture {
  private static final String SITA_ROW = "1,Sita,Ridge,Red,All\n";
  private static final String RAM_ROW = "2,Ram,Ridge,Red,All\n";

  private TestPhone office;
  private TestPhone sita;

  @BeforeEach
  void startOffice() throws IOException {
    office = startPhone("Office");
    sync(SITA_ROW + RAM_ROW);
    sita = startWorker("Sita");
  }

  @Test
  void unreadMessageIsAboveTheTeamsThatTheOfficeCannotRead() throws Exception {
    sita.deliver(office, "hello");

    page.open(office);

    page.waitForText("#home .name", "Red");
    assertThat(page.listTexts("#home .name")).startsWith("Sita");
  }

  @Test
  void departedWorkersMessagesStayReadableUntilTheyAreDeleted() throws Exception {
    sita.deliver(office, "last report");
    page.open(office);

    sync(RAM_ROW);

    page.waitForText("#home .row.unread", "No longer on the staff");
    page.reload();
    page.openChat("Sita");
    page.waitForTexts(".incoming .text", "last report");
    page.waitUntil(
        "the read mark",
        () -> office.listField(Route.LIST_INBOX, "unread").equals(List.of("false")));
    assertThat(page.listTexts(".composer")).isEmpty();
    page.tap(".chat-title", "");
    page.waitForTexts("#screen .menu-item", "Delete all messages");
    page.tapButtons("contact.clear", "clear.submit");
    page.waitForText("#home .name", "Ram");
    assertThat(page.listTexts("#home .name")).doesNotContain("Sita");
  }

  @Test
  void firstMemberOfATeamIsToldThatNobodyElseHasJoined() throws Exception {
    page.openChat(sita, "Red");

    page.waitForText(".notice", "Your teammates have not joined yet");
  }

  @Test
  void removingAWorkerWarnsOfTheDepartureAndTheSheetsGroupsOfferNoRemoval() throws Exception {
    page.openChat(office, "All");
    page.tap(".chat-title", "");
    page.waitForText("[data-key='contact.clear']", "");
    assertThat(page.listTexts("[data-key='group.remove']")).isEmpty();

    page.openChat(office, "Sita");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");

    page.waitForText("dialog", "delete the row in the staff sheet");
  }

  @Test
  void staffScreenFollowsChangesAndRoundsNoTrueShareDown() throws Exception {
    page.open(office);
    page.tapButtons("menu.title", "staff.title");
    page.waitForTexts("#screen .preview", "No messages yet · Unused cards: 1");

    office.deliver(sita, createNumberedTexts(29));
    office.send("Sita", createNumberedTexts(21));

    page.waitForText("#screen .preview", "58% of 50 confirmed");
    assertThat(office.getCommands().run("staff", "status")).contains("58%");
    page.tap("#screen .name", "Ridge");
    page.waitForText("dialog", "Of the confirmed ones, half took at most 1 h");
  }

  @Test
  void workerWithTwoProblemsCountsOnceAndHasANextStep() throws Exception {
    String status =
        """
        [{"village":"Ridge","worker_count":1,"unused_card_count":0,"message_count":0,"median_delay_seconds":null,
          "needs_decision":[],"silent":[WORKER],"reused_cards":[WORKER]}]"""
            .replace("WORKER", "{\"name\":\"Sita\",\"contact_id\":\"1\",\"last_heard\":null}");
    page.open(office);
    page.runScript(
        """
        const [realFetch, status] = [fetch, arguments[0]];
        window.fetch = (url, options) =>
          url.includes('staff/status') ? Promise.resolve(new Response(status)) : realFetch(url, options);""",
        status);

    page.tapButtons("menu.title", "staff.title");

    page.tap("#screen .preview", "1 to check");
    page.waitForText("dialog", "Replace their phone");
  }

  @Test
  void searchFindsAStaffIdAndALongNamesakeKeepsIt() throws Exception {
    String name = "Maximiliana Wolfeschlegelsteinhausen de la Trinidad";
    sync(
        SITA_ROW
            + "X77,Ram,Ridge,,\n"
            + IntStream.of(31, 32)
                .mapToObj(id -> id + "," + name + ",Ridge,,\n")
                .collect(Collectors.joining()));
    page.open(office);

    page.type("search", "x77");
    page.waitForTexts("#home .name", "Ram");
    page.type("search", "32");

    page.waitForScript(
        "document.querySelector('#home .suffix').getBoundingClientRect().right"
            + " <= document.querySelector('#home .name').getBoundingClientRect().right + 1");
    page.waitForText("#home .suffix", "(32)");
  }

  @Test
  void removedMemberOfAnUnexpiredMessageIsNotCalledExpired() throws Exception {
    startWorker("Ram");
    TestPhone carrier = startPhone("Carrier");
    office.send("All", "pay day");
    office.meet(carrier);
    sync(SITA_ROW);
    page.openChat(office, "All");

    page.tap(".outgoing .text", "pay day");

    page.waitForText(".recipients .row", "Stopped, not confirmed");
    assertThat(office.execute(Route.LIST_OUTBOX).at("/0/state").asText()).isEqualTo("sent");
  }

  @Test
  void usedCardIsRefusedBeforeTheQuestion() throws Exception {
    TestPhone ram = startPhone("Ram");
    String card = office.getCommands().run("invite", "show", "Ram");
    ram.accept("Office", card);
    page.open(ram);
    page.tapButtons("add.title", "accept.title");
    page.type("code", card);

    page.tapButtons("accept.submit");

    page.waitForText("#screen .error", "already used");
    assertThat(page.listTexts("dialog")).isEmpty();
  }

  private TestPhone startWorker(String name) throws IOException {
    TestPhone worker = startPhone(name);
    worker.accept("Office", office.getCommands().run("invite", "show", name));
    office.meet(worker);
    return worker;
  }

  private void sync(String rows) throws IOException {
    Path sheet =
        Files.writeString(root.resolve("staff.csv"), "id,name,village,team,lists\n" + rows);
    office.getCommands().run("staff", "sync", sheet.toString(), "--yes");
  }
}
