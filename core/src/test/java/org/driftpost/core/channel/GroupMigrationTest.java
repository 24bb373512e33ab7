package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A team and a list from the records of release 0.2.0. Dawa was removed from both, and carol has
 * missed that and one pending message in each.
 */
class GroupMigrationTest extends GroupFixture {
  private static final int STORED_HOURS = 48;

  private final TestEndpoint ben = createEndpoint();
  private final TestEndpoint carol = createEndpoint();
  private final TestEndpoint dawa = createEndpoint();

  @BeforeEach
  void loadRecords() {
    clock.advanceSeconds((STORED_HOURS + 1) * HOUR_SECONDS);
    List<String> names = List.of("alice", "ben", "carol", "dawa");
    for (int index = 0; index < names.size(); index++) {
      StoredRelease.read("groups-0.2.0/" + names.get(index)).loadInto(endpoints.get(index));
    }
  }

  @Test
  void historyAndStatesOpenWhole() {
    assertThat(describeConversation(ben, "group")).containsExactly("question", "answer", "pending");
    assertThat(describeConversation(ben, "list")).containsExactly("announcement", "pending");
    assertThat(ben.getMessenger().listInbox("list", 9))
        .allMatch(message -> message.author().equals("alice"));
    assertThat(listStates(ben, ben.getMessenger().listOutbox("group", 1).get(0).id()))
        .containsExactly("alice DELIVERED", "carol SENT");
    assertThat(getMembership(dawa)).isEqualTo(Contact.Membership.REMOVED);
  }

  @Test
  void signedRosterRepairsTheMissedRemovalAndPendingMessagesArriveOnce() {
    exchangeAll(2);
    assertThat(listMemberNames(carol)).containsExactly("alice", "ben");
    endpoints.forEach(TestEndpoint::restart);
    carol.send("group", "new");
    alice.send("list", "new");
    exchangeAll(3 * RECEIPT_HOURS);

    for (TestEndpoint member : List.of(alice, ben, carol)) {
      assertThat(describeConversation(member, "group"))
          .containsExactly("question", "answer", "pending", "new");
      assertThat(describeConversation(member, "list"))
          .containsExactly("announcement", "pending", "new");
    }
    assertThat(ben.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(describeInbox(dawa)).hasSize(3);
  }

  @Test
  void teamWorksWhileItsCreatorIsAway() {
    ben.send("group", "new");
    exchangeAll(2, alice);
    assertThat(describeConversation(carol, "group")).endsWith("new");
  }

  @Test
  void memberCanLeaveBeforeItsEntryArrivesAndANewOneCanJoin() {
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    ben.getMessenger().leaveGroup(ben.getContact("list").id());
    exchangeAll(3);
    assertThat(alice.getContact("list").group().memberIds())
        .containsExactly(alice.getContact("carol").id());
    assertThat(listMemberNames(alice)).containsExactly("carol");

    TestEndpoint emil = addContact("emil");
    setMembers("carol", "emil");
    exchangeAll(1);
    acceptGroup(emil);
    emil.send("group", "hello");
    exchangeAll(4);
    assertThat(describeConversation(carol, "group")).endsWith("hello");
  }
}
