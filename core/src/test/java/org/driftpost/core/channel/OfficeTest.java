package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Card;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OfficeTest extends OfficeFixture {
  @Test
  void refusalOfOnePartOfAMessageDeletesTheOthersAndKeepsAnEarlierSend() {
    TestEndpoint phone = hire("Ram", "Red", "");
    settle();
    Messenger messenger = north.getMessenger();
    Consumer<String> sender =
        text -> messenger.send("All", text.getBytes(UTF_8), TestEndpoint.TTL_SECONDS, text);
    sender.accept("earlier");

    assertThatThrownBy(
            () ->
                messenger.runAsOneMessage(
                    () -> {
                      sender.accept("earlier");
                      sender.accept("part");
                      north.send("unknown", "part");
                    }))
        .isInstanceOf(RefusedException.class);
    settle();
    assertThat(phone.receiveAllTexts()).containsExactly("earlier");

    sender.accept("part");
    settle();
    assertThat(phone.receiveAllTexts()).containsExactly("part");
    assertThat(phone.getContact("All").missingCount()).isZero();
  }

  @Test
  void secondUseOfACardShowsAtTheOfficeUntilThePhoneIsReplaced() {
    putRows(north, createRow("Ram", "Red", ""));
    String card = getWorker(north, "ram").card();
    scanCard(createPhone(), north, "ram");
    settle();
    assertThat(getWorker(north, "ram").isCardReused()).isFalse();

    createPhone().getMessenger().acceptInvitation("", card);
    settle();
    north.restart();
    assertThat(getWorker(north, "ram").isCardReused()).isTrue();

    north.getMessenger().replaceContact("Ram");
    assertThat(getWorker(north, "ram").isCardReused()).isFalse();
    scanCard(createPhone(), north, "ram");
    settle();
    assertThat(getWorker(north, "ram").isCardReused()).isFalse();
  }

  @Test
  void oneCardConnectsTheTeamTheListAndTheSupervisor() {
    TestEndpoint asha = hire("Asha", "Red", "sita");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    TestEndpoint sita = hire("Sita", "", "");
    settle();

    assertThat(describeContacts(asha)).containsExactly("All", "Bina", "North", "Red", "Sita");
    assertThat(describeContacts(sita)).containsExactly("All", "Asha", "North");
    asha.send("Red", "to the team");
    asha.send("Sita", "to the supervisor");
    asha.send("North", "to the office");
    north.send("All", "to the list");
    settle();
    assertThat(describeInbox(bina))
        .containsExactlyInAnyOrder("Red: to the team", "All: to the list");
    assertThat(describeInbox(sita))
        .containsExactlyInAnyOrder("Asha: to the supervisor", "All: to the list");
    assertThat(north.getMessenger().listInbox(null, 10))
        .singleElement()
        .returns("asha", ReceivedMessage::staffId);
    assertThat(asha.getContact("Red").group().memberIds())
        .containsExactly(asha.getContact("Bina").id());
    assertThat(getWorker(north, "bina").receiptDelaySeconds())
        .singleElement()
        .matches(seconds -> seconds >= 3500 && seconds < SETTLE_HOURS * 3600);
  }

  @Test
  void officeCannotWriteToOrEditItsTeam() {
    hire("Asha", "Red", "");
    settle();
    long teamId = north.getContact("Red").id();

    assertThatThrownBy(() -> north.send("Red", "text")).hasMessageContaining("no member");
    assertThatThrownBy(() -> north.getMessenger().setGroupMembers(teamId, List.of("Asha")))
        .hasMessageContaining("staff sheet");
    assertThatThrownBy(() -> north.getMessenger().removeContact("Red"))
        .hasMessageContaining("staff sheet");
  }

  @Test
  void repeatedRowsChangeNothing() {
    hire("Asha", "Red", "");
    putRows(north, createRow("Bina", "Red", "asha"));
    settle();
    north.restart();
    north.runDueTasks();
    long changeCount = north.store.getChangeCount();

    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Red", "asha"));

    assertThat(north.store.getChangeCount()).isEqualTo(changeCount);
  }

  @Test
  void bareNameReachesNoNamesake() {
    putRows(north, new StaffEntry("1", "Ram", "Ridge", "", "", List.of()));
    assertThat(describeContacts(north)).containsExactly("Ram INVITED");

    putRows(north, new StaffEntry("2", "Ram", "Ford", "", "", List.of()));
    putRows(north, new StaffEntry("3", "Ram", "Ford", "Ram (1)", "", List.of()));

    assertThat(describeContacts(north))
        .containsExactly("Ram (1) INVITED", "Ram (1) (team)", "Ram (2) INVITED", "Ram (3) INVITED");
  }

  @Test
  void changedRowMovesTheWorker() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    TestEndpoint chet = hire("Chet", "Blue", "");
    TestEndpoint dev = hire("Dev", "Red", "");
    settle();

    putRows(north, createRow("Asha", "Blue", ""));
    settle();
    bina.send("Red", "red");
    chet.send("Blue", "blue");
    settle();

    assertThat(describeInbox(asha)).containsExactly("Blue: blue");
    assertThat(describeInbox(dev)).containsExactly("Red: red");
    assertThat(asha.getContact("Bina").problem()).isNull();
  }

  @Test
  void workerWhoHasLeftStaysOutUntilTheRowIsPutAgainAndIsThenAsked() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    asha.getMessenger().leaveGroup(asha.getContact("Red").id());
    settle();
    assertThat(getWorker(north, "asha").hasLeftGroup()).isTrue();
    assertThat(bina.getContact("Red").group().memberIds()).isEmpty();

    putRows(north, createRow("Asha", "Red", ""));
    settle();
    assertThat(describeContacts(asha)).contains("Red INTRODUCED");
    asha.confirmContact("Red");
    bina.send("Red", "welcome");
    settle();

    assertThat(describeInbox(asha)).containsExactly("Red: welcome");
  }

  @Test
  void newPhoneFollowsWithoutAQuestionAndTheOldOneGetsNothing() {
    TestEndpoint sita = hire("Sita", "", "");
    TestEndpoint stolen = hire("Asha", "Red", "sita");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();

    north.getMessenger().replaceContact("Asha");
    settle();
    sita.send("Asha", "private");
    bina.send("Red", "team");
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    settle();
    settle();

    assertThat(describeInbox(asha)).containsExactlyInAnyOrder("Sita: private", "Red: team");
    assertThat(describeInbox(stolen)).isEmpty();
    assertThat(describeContacts(sita)).containsExactly("All", "Asha", "North");
    assertThat(describeContacts(bina)).containsExactly("All", "Asha", "North", "Red");
  }

  @Test
  void officeNeitherHoldsNorRebindsAContactThatItDidNotIntroduce() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    connect(asha, "my sister", bina, "my sister");
    settle();
    String safetyNumber = bina.getContact("my sister").safetyNumber();

    north.getMessenger().replaceContact("Asha");
    TestEndpoint other = scanCard(createPhone(), north, "asha");
    settle();
    removeRow(north, "asha");
    settle();
    bina.send("my sister", "private");
    settle();

    assertThat(bina.getContact("my sister").safetyNumber()).isEqualTo(safetyNumber);
    assertThat(describeContacts(bina)).contains("my sister", "Asha DEPARTED");
    assertThat(describeInbox(asha)).containsExactly("my sister: private");
    assertThat(describeInbox(other)).isEmpty();
  }

  @Test
  void restoredOfficeSendsNoBindOfItsBackupBeforeItsSync() {
    TestEndpoint asha = hire("Asha", "Red", "");
    settle();
    hire("Bina", "Red", "");
    hire("Chet", "", "asha");
    endpoints.subList(3, 5).forEach(phone -> TestEndpoint.exchangeDirectly(north, phone));
    north.eraseEnvelopes();
    restore(north, north.storage.copy());

    settle();
    assertThat(describeContacts(asha)).containsExactly("All", "North", "Red");

    north.getMessenger().getOffice().finishSync();
    settle();
    assertThat(describeContacts(asha)).containsExactly("All", "Bina", "Chet", "North", "Red");
  }

  @Test
  void colleagueCannotHoldTheOffice() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();

    reportReplacement(asha, "North", "Bina");
    settle();

    assertThat(bina.getContact("North").problem()).isNull();
  }

  @Test
  void cardHasNoAuthorityUntilTheNetworkFileNamesItsOffice() {
    hire("Asha", "Red", "");
    putRows(north, createRow("Bina", "Red", ""));
    TestEndpoint bina = createEndpoint();
    assertThat(bina.getMessenger().inspectCard(getWorker(north, "bina").card()))
        .isEqualTo(new Card("North", false));
    scanCard(bina, north, "bina");
    settle();
    assertThat(describeContacts(bina)).containsExactly("All INTRODUCED", "North", "Red INTRODUCED");

    bina.installNetwork(network);
    settle();

    assertThat(describeContacts(bina)).containsExactly("All", "Asha", "North", "Red");
  }

  @Test
  void ordinaryInvitationOfAnOfficeAcceptsNothingInAdvance() {
    TestEndpoint guest = createPhone();
    connect(north, "North", guest, "guest");
    north.getMessenger().createGroup("news", List.of("guest"), true);
    settle();

    assertThat(describeContacts(guest)).containsExactly("North", "news INTRODUCED");
  }

  @Test
  void unlistedNodeTakesNoStaff() {
    assertThatThrownBy(() -> putRows(createPhone(), createRow("Asha", "", "")))
        .hasMessageContaining("does not name it");
  }

  @Test
  void onePhoneCannotTakeTwoRows() {
    TestEndpoint asha = createPhone();
    MemoryStorage beforeCard = asha.storage.copy();
    putRows(north, createRow("Asha", "Red", ""));
    scanCard(asha, north, "asha");
    TestEndpoint chet = hire("Chet", "Blue", "");
    putRows(north, createRow("Bina", "Blue", ""));
    settle();

    assertThatThrownBy(() -> scanCard(asha, north, "bina")).hasMessageContaining("another worker");
    asha.getMessenger().removeContact("North");
    assertRefused("card_other_worker", () -> scanCard(asha, north, "bina"));
    restore(asha, beforeCard);
    scanCard(asha, north, "bina");
    settle();
    chet.getMessenger()
        .listContacts()
        .forEach(contact -> assertThat(contact.name()).isIn("All", "Blue", "North"));
    assertThat(describeContacts(north)).contains("Asha", "Bina RECONNECT_REQUESTED");
    assertThatThrownBy(() -> north.confirmContact("Bina")).hasMessageContaining("another worker");
    north.getMessenger().declineContact(north.getContact("Bina").id());
    scanCard(createPhone(), north, "bina");
    settle();

    assertThat(describeContacts(chet)).contains("Bina");
  }

  @Test
  void earlierContactBecomesTheWorkerUnderItsName() {
    TestEndpoint asha = createPhone();
    connect(north, "dispatcher", asha, "Asha");
    putRows(north, createRow("Asha", "Red", ""));

    scanCard(asha, north, "asha");
    settle();

    assertThat(describeContacts(north)).containsExactly("All", "Asha", "Red");
    assertThat(describeContacts(asha)).containsExactly("All", "Red", "dispatcher");
  }

  @Test
  void teamWhoseLogIsFullMovesToASuccessor() {
    TestEndpoint bina = hire("Bina", "Red", "");
    TestEndpoint.exchangeDirectly(north, bina);
    // Each round adds two facts, of the 768 after which a team takes nobody.
    for (int round = 0; round < 383; round++) {
      putRows(north, createRow("Bina", "", ""));
      putRows(north, createRow("Bina", "Red", ""));
      TestEndpoint.exchangeDirectly(north, bina);
    }
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint.exchangeDirectly(north, asha);
    putRows(north, createRow("Bina", "", ""));
    putRows(north, createRow("Bina", "Red", ""));
    // Asha stays in the full team, and so also gets its log.
    settle();

    asha.send("Red (2)", "text");
    meetAll();

    assertThat(describeInbox(bina)).containsExactly("Red (2): text");
    exchangeAll(1 + Messenger.MAX_TTL_SECONDS / HOUR_SECONDS, asha, bina);
    assertThat(north.getContact("Red (1)").group().memberIds()).isEmpty();
  }

  /** A full team still takes alarms, and every message from release 0.5.0. */
  @Test
  void newcomerAlsoJoinsAFullTeam() {
    assertNewcomerJoinsFullTeam(4);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/TL5.md", withExceptions = AssertionError.class)
  void newcomerAlsoJoinsATeamThatReplacementsHaveFilled() {
    assertNewcomerJoinsFullTeam(68);
  }

  private void assertNewcomerJoinsFullTeam(int replacementCount) {
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "W" + index).toList();
    names.forEach(name -> north.fetch(hire(name, "", "").takeEnvelopes()));
    // Each joins and leaves 19 times, which adds 760 facts.
    for (int round = 0; round < 2 * 19; round++) {
      String team = round % 2 == 0 ? "Red" : "";
      putRows(
          north, names.stream().map(name -> createRow(name, team, "")).toArray(StaffEntry[]::new));
    }
    TestEndpoint chet = hire("Chet", "Red", "");
    TestEndpoint.exchangeDirectly(north, chet);
    for (int round = 0; round < replacementCount; round++) {
      north.getMessenger().replaceContact("Chet");
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(north, scanCard(chet, north, "chet"));
    }

    north.fetch(hire("Bina", "Red", "").takeEnvelopes());

    long contactId = north.getContact("Bina").id();
    assertThat(north.getContact("Red (2)").group().memberIds()).contains(contactId);
    assertThat(north.getContact("Red (1)").group().memberIds()).contains(contactId);
  }

  @Test
  void teamThatReplacementsHaveFilledGetsASuccessorAndKeepsItsPendingMessages() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    TestEndpoint chet = hire("Chet", "Red", "");
    settle();
    asha.send("Red", "pending");
    // Each round adds two facts. A team takes nobody after 768, and binds no phone after 896.
    TestEndpoint.exchangeDirectly(north, hire("Dev", "", ""));
    for (int round = 0; round < 380; round++) {
      putRows(north, createRow("Dev", "Red", ""));
      putRows(north, createRow("Dev", "", ""));
    }
    for (int round = 0; round < 68; round++) {
      north.getMessenger().replaceContact("Chet");
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(north, scanCard(chet, north, "chet"));
    }
    settle(bina);
    settle();

    assertThatThrownBy(() -> asha.send("Red", "text")).hasMessageContaining("next part");
    asha.send("Red (2)", "text");
    meetAll();
    assertThat(bina.receiveTexts()).containsExactlyInAnyOrder("pending", "text");
    assertThat(chet.receiveTexts()).contains("text");
  }

  @Test
  void unblockDoesNotPutADepartedRowBack() {
    hire("Asha", "Red", "");
    settle();
    long contactId = north.getContact("Asha").id();
    removeRow(north, "asha");

    assertThatThrownBy(() -> north.getMessenger().unblockContact(contactId))
        .hasMessageContaining("has left the staff");
    assertThat(north.getMessenger().getOffice().listStaff()).isEmpty();
  }

  @Test
  void officesOwnLabelsReachNoWorker() {
    putRows(north, createRow("Asha", "Red", ""));
    north.getMessenger().renameContact(north.getContact("Asha").id(), "Asha (suspect)");
    north.getMessenger().renameContact(north.getContact("Red").id(), "Red (slow)");
    scanCard(createPhone(), north, "asha");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();

    assertThat(describeContacts(bina)).containsExactly("All", "Asha", "North", "Red");
  }

  @Test
  void syncIsNotFinishedWhileATeamIsTooLarge() {
    StaffEntry[] rows =
        IntStream.rangeClosed(0, Office.MAX_TEAM_MEMBERS)
            .mapToObj(index -> createRow("W" + index, "Red", ""))
            .toArray(StaffEntry[]::new);

    assertThatThrownBy(() -> putRows(north, rows)).hasMessageContaining("more than 64");
  }

  @Test
  void listIsSplitBeyondItsLimitAndAFreedSlotIsUsedAgain() {
    TestEndpoint office = new TestEndpoint(clock, NetworkFile.getAdHoc(), 99, 32_000_000);
    Office staff = office.getMessenger().getOffice();
    staff.putStaff(
        IntStream.rangeClosed(0, Office.MAX_LIST_MEMBERS)
            .mapToObj(index -> createRow("W" + index, "", ""))
            .toList());
    staff.removeStaff(List.of("w0"));
    staff.putStaff(List.of(createRow("Asha", "", "")));

    assertThat(staff.listSplitLists()).isEqualTo(Map.of("All", List.of("All (1)", "All (2)")));
    assertThat(office.getMessenger().findContact("All")).isNull();
    assertThat(office.getContact("All (1)").group().memberIds()).hasSize(Office.MAX_LIST_MEMBERS);
    assertThat(office.getContact("All (2)").group().memberIds()).hasSize(1);
  }
}
