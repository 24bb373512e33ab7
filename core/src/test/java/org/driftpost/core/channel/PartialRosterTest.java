package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartialRosterTest extends GroupFixture {
  /** Ben's four notices are the invitation and three entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void messageReachesAnEarlierMemberWhoseEntryALaterOneHasOvertaken(int delayedIndex) {
    alice.disableBundles();
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    addContact("dawa");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    cai.fetch(envelopes);
    acceptGroup(cai);
    inFlight.add(envelopes.remove(delayedIndex));
    clock.advanceSeconds(HOUR_SECONDS);
    setMembers("ben", "cai", "dawa");
    envelopes.addAll(alice.takeEnvelopes());
    inFlight.addAll(envelopes);
    ben.fetch(envelopes);
    acceptGroup(ben);
    ben.send("group", "hello");

    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void factsThatABlockHasDiscardedBeforeTheirHeaderAreSentAgain() {
    TestEndpoint ben = addContact("ben");
    addContact("cai");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    List<byte[]> envelopes = alice.takeEnvelopes();
    ben.fetch(envelopes.subList(1, envelopes.size()));
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.getMessenger().findContact("group")).isNull();

    long aliceId = ben.getContact("alice").id();
    ben.getMessenger().removeContact("alice");
    ben.getMessenger().unblockContact(aliceId);
    exchangeAll(2 * RECEIPT_HOURS);
    acceptGroup(ben);

    assertThat(listMemberNames(ben)).containsExactlyInAnyOrder("alice", "cai");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void messageWaitsForALostEntryAfterAllKnownMembersHaveAnswered(int lostIndex) {
    alice.disableBundles();
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    addContact("dawa");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    inFlight.addAll(alice.takeEnvelopes());
    cai.fetch(inFlight);
    acceptGroup(cai);
    inFlight.remove(lostIndex);
    clock.advanceSeconds(HOUR_SECONDS);
    setMembers("ben", "cai", "dawa");
    setMembers("ben", "cai");
    inFlight.addAll(alice.takeEnvelopes());
    ben.fetch(inFlight);
    acceptGroup(ben);
    ben.send("group", "hello");

    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }
}
