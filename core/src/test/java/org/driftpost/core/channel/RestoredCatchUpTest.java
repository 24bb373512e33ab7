package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored node's catch-up ends by its members' answers, whatever has replaced their keys. */
class RestoredCatchUpTest extends GroupFixture {
  @Test
  void additionThatFollowedALeaveReturnsToARestoredCreator() {
    TestEndpoint ben = addContact("ben");
    createGroup(false, "ben");
    MemoryStorage backup = alice.storage.copy();
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    exchangeAll(4);
    restore(alice, alice.storage.copy());
    exchangeAll(4);
    setMembers("ben");
    ben.fetch(alice.takeEnvelopes());
    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS);
    acceptGroup(ben);

    assertThat(listMemberNames(alice)).containsExactly("ben");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageOutlastsAnEndAndAnAdditionThatTheBackupLacks(boolean isOwnLeave) {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    MemoryStorage backup = ben.storage.copy();
    if (isOwnLeave) {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    } else {
      setMembers("ben");
    }
    exchangeAll(2);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);

    ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(describeInbox(cai)).containsExactly("group: hello");
  }

  /** The seeds vary which end has the lower key. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void memberThatHasBlockedAndUnblockedTheCreatorAnswers(long seed) {
    bob = new TestEndpoint(clock, NETWORK, seed);
    endpoints.add(bob);
    connect(alice, "alice", bob, "bob");
    createGroup(false, "bob");
    MemoryStorage backup = alice.storage.copy();
    long aliceId = bob.getContact("alice").id();
    bob.getMessenger().removeContact("alice");
    clock.advanceSeconds(HOUR_SECONDS);
    bob.getMessenger().unblockContact(aliceId);
    alice.restore(backup);
    alice.send("group", "hello");

    for (int count = 0; count < 2 * MAX_ROUND_TRIPS; count++) {
      bob.send("alice", "carries the receipts");
      inFlight.addAll(bob.takeEnvelopes());
      alice.fetch(inFlight);
      inFlight.addAll(alice.takeEnvelopes());
      bob.fetch(inFlight);
      clock.advanceSeconds(60);
    }

    assertThat(describeInbox(bob)).containsExactly("group: hello");
  }
}
