package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ben leaves a team that cai has yet to accept. */
class LeaverMessageTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = addContact("dawa");

  @BeforeEach
  void offerTeam() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai", "dawa"), false);
    exchangeAll(1, cai);
  }

  @Test
  void memberThatAcceptsAfterTheLeaveGetsThePendingMessage() {
    acceptGroup(dawa);
    long id = writeAndLeave();
    exchangeAll(4);
    acceptGroup(cai);
    exchangeAll(24);

    assertThat(cai.receiveTexts()).containsExactly("goodbye");
    assertThat(getState(ben, id)).isEqualTo(State.DELIVERED);
  }

  @Test
  void memberThatDeclinedIsNoContact() {
    ben.getMessenger().declineContact(ben.getContact("group").id());
    exchangeAll(3);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }

  @Test
  void deviceThatWasReplacedAfterItsLeaveIsNoContact() {
    writeAndLeave();
    exchangeAll(2, cai);
    replaceDevice("ben");
    exchangeAll(12, ben);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }

  @Test
  void leaverIsNoContactOfAMemberWhoseEntryItNeverReceived() {
    acceptGroup(ben);
    exchangeAll(24);
    TestEndpoint emil = addContact("emil");
    setMembers("ben", "cai", "dawa", "emil");
    exchangeAll(4, ben);
    writeAndLeave();
    exchangeAll(3);
    acceptGroup(emil);
    exchangeAll(RECEIPT_HOURS);

    assertThat(emil.getMessenger().findContact("ben")).isNull();
  }

  private long writeAndLeave() {
    acceptGroup(ben);
    long id = ben.send("group", "goodbye");
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    return id;
  }
}
