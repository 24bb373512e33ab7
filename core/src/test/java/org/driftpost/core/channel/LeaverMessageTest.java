package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ben leaves a team that cai has yet to accept. */
class LeaverMessageTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = addContact("dawa");

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("endSeed", 20));
  }

  @BeforeEach
  void offerTeam() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai", "dawa"), false);
    exchangeAll(1, cai);
  }

  @Test
  void memberThatAcceptsAfterTheLeaveGetsThePendingMessage() {
    acceptGroup(dawa);
    long id = writeAndLeave();
    exchangeAll(2, cai);
    alice.restart();
    exchangeAll(2);
    cai.restart();
    acceptGroup(cai);
    exchangeAll(24);

    assertThat(cai.receiveTexts()).containsExactly("goodbye");
    assertThat(getState(ben, id)).isEqualTo(State.DELIVERED);
    assertThat(listMemberNames(cai)).containsExactlyInAnyOrder("alice", "dawa");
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
  void leaverIsNoContactOnceItsMessageHasExpired() {
    writeAndLeave();
    exchangeAll(4 * 24);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }

  @Test
  void leaverIsNoContactOfALaterMember() {
    writeAndLeave();
    exchangeAll(3);
    TestEndpoint emil = addContact("emil");
    setMembers("cai", "dawa", "emil");
    exchangeAll(2);
    acceptGroup(emil);
    exchangeAll(RECEIPT_HOURS);

    assertThat(emil.getMessenger().findContact("ben")).isNull();
  }

  @Test
  void leaveWithTheLongestNameArrives() {
    writeAndLeaveWithTheLongestName();

    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @Test
  @ExpectedToFail(
      value = "the notice has no space for the mark of pending messages",
      withExceptions = AssertionError.class)
  void messageOfALeaverWithTheLongestNameArrives() {
    writeAndLeaveWithTheLongestName();
    acceptGroup(cai);
    exchangeAll(24);

    assertThat(cai.receiveTexts()).containsExactly("goodbye");
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyMemberGetsTheMessageInAnyOrderOfEvents(int seed) {
    Random random = new Random(seed);
    cai.fetch(inFlight);
    List<Runnable> events =
        new ArrayList<>(
            List.<Runnable>of(
                this::writeAndLeave, () -> acceptGroup(cai), () -> acceptGroup(dawa)));
    endpoints.forEach(endpoint -> events.add(endpoint::restart));
    Collections.shuffle(events, random);
    for (Runnable event : events) {
      event.run();
      exchangeAll(random.nextInt(3), endpoints.get(random.nextInt(endpoints.size())));
    }
    exchangeAll(24);

    for (TestEndpoint member : List.of(alice, cai, dawa)) {
      assertThat(describeInbox(member)).containsExactly("group: goodbye");
      assertThat(listMemberNames(member)).hasSize(2).doesNotContain("ben");
    }
  }

  private void writeAndLeaveWithTheLongestName() {
    String name = "क".repeat(24);
    alice.getMessenger().renameContact(alice.getContact("ben").id(), name);
    setMembers("cai");
    setMembers(name, "cai");
    exchangeAll(2);
    writeAndLeave();
    exchangeAll(3);
  }

  private long writeAndLeave() {
    acceptGroup(ben);
    long id = ben.send("group", "goodbye");
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    return id;
  }
}
