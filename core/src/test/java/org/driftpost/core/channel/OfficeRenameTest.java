package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asha and Bina are in the team "Red" and on the list "All". */
class OfficeRenameTest extends OfficeFixture {
  private TestEndpoint asha;
  private TestEndpoint bina;

  @BeforeEach
  void createTeam() {
    asha = hire("Asha", "Red", "");
    bina = hire("Bina", "Red", "");
    settle();
  }

  @Test
  void renamedTeamAndListKeepTheirPendingMessages() {
    queueMessages();

    renameAll("Rose", "Everyone");

    checkMessages("Rose", "Everyone");
    assertThat(describeContacts(asha)).containsExactly("Bina", "Everyone", "North", "Rose");
    assertThat(describeContacts(north)).containsExactly("Asha", "Bina", "Everyone", "Rose");
    assertThat(asha.getMessenger().findContact("Red").id()).isEqualTo(asha.getContact("Rose").id());
  }

  @Test
  void endedListIsNotRenamedToAMuchLargerOne() {
    List<String> names = List.of("Asha", "Bina", "Chet");
    List<StaffEntry> before =
        names.stream()
            .map(name -> createEntry(name, "", name.equals("Asha") ? "Heads" : "Old"))
            .toList();
    List<StaffEntry> after = names.stream().map(name -> createEntry(name, "", "All")).toList();

    assertThat(
            GroupRename.detect(
                List.of(
                    before.get(0),
                    createEntry("Bina", "", "Kept"),
                    createEntry("Chet", "", "Other")),
                after))
        .isEmpty();
    assertThat(GroupRename.detect(before, after))
        .containsExactly(new GroupRename(true, "Old", "All"));
  }

  @Test
  void announcedRenameSurvivesARestartBetweenItsRows() {
    queueMessages();

    startRename();
    north.restart();
    putRows(north, createEntry("Bina", "Rose", "Everyone"));

    checkMessages("Rose", "Everyone");
  }

  @Test
  void earlierSheetUndoesAnInterruptedRename() {
    queueMessages();

    startRename();
    putRows(north, createEntry("Asha", "Red", "All"));

    checkMessages("Red", "All");
  }

  @Test
  void renameToTheNameOfAnEmptiedTeamKeepsThePendingMessages() {
    putRows(north, createEntry("Bina", "Rose", "All"));
    settle();
    putRows(north, createEntry("Bina", "Red", "All"));
    settle();
    queueMessages();

    renameAll("Rose", "All");

    checkMessages("Rose", "All");
  }

  @Test
  void newTeamTakesTheFormerNameOfARenamedOne() {
    renameAll("Rose", "All");
    TestEndpoint chet = hire("Chet", "Red", "");
    settle(bina);
    putRows(north, createEntry("Bina", "Red", "All"));
    settle();

    bina.send("Red", "text");
    settle();

    assertThat(describeInbox(chet)).containsExactly("Red: text");
    assertThat(describeInbox(asha)).isEmpty();
  }

  @Test
  void restoredOfficeRepeatsTheRenameOnTheSameGroups() {
    MemoryStorage backup = north.storage.copy();
    renameAll("Rose", "All");
    settle();
    restore(north, backup);
    settle();
    asha.send("Rose", "team");

    renameAll("Rose", "All");
    settle(bina);
    exchangeAll(3 * 24);

    assertThat(describeInbox(bina)).containsExactly("Rose: team");
    assertThat(describeContacts(bina)).containsExactly("All", "Asha", "North", "Rose");
  }

  @Test
  void ownersNameForATeamOutlivesARename() {
    asha.getMessenger().renameContact(asha.getContact("Red").id(), "my team");

    renameAll("Rose", "All");
    settle();

    assertThat(describeContacts(asha)).containsExactly("All", "Bina", "North", "my team");
  }

  @Test
  void detectionMatchesNestedListsAndIgnoresASplit() {
    List<StaffEntry> before =
        List.of(createEntry("1", "Red", "A", "B"), createEntry("2", "Red", "A"));
    List<StaffEntry> after =
        List.of(createEntry("1", "Rose", "Y", "X"), createEntry("2", "Blue", "Y"));

    assertThat(GroupRename.detect(before, after))
        .containsExactly(new GroupRename(true, "A", "Y"), new GroupRename(true, "B", "X"));
  }

  private static StaffEntry createEntry(String name, String team, String... lists) {
    return new StaffEntry(name, name, "Ridge", team, "", List.of(lists));
  }

  private void renameAll(String team, String list) {
    putRows(north, createEntry("Asha", team, list), createEntry("Bina", team, list));
  }

  private void startRename() {
    Office office = north.getMessenger().getOffice();
    office.renameGroups(
        List.of(new GroupRename(false, "Red", "Rose"), new GroupRename(true, "All", "Everyone")));
    office.putStaff(List.of(createEntry("Asha", "Rose", "Everyone")));
  }

  private void queueMessages() {
    asha.send("Red", "team");
    north.send("All", "list");
  }

  /** The change reaches Asha before her message leaves. */
  private void checkMessages(String team, String list) {
    TestEndpoint.exchangeDirectly(north, asha);
    settle();
    assertThat(describeInbox(bina)).containsExactlyInAnyOrder(team + ": team", list + ": list");
  }
}
