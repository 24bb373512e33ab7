package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

class CatchUpTimeoutTest extends GroupFixture {
  @Test
  void restoredOwnerWaitsNoLongerThanADayForASilentMember() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    createGroup(true, "bob", "carol");
    alice.restore(alice.storage);
    clock.advanceSeconds(HOUR_SECONDS / 2);
    alice.send("group", "held");
    exchangeAll(23, carol);
    assertThat(bob.receiveTexts()).isEmpty();

    clock.advanceSeconds(HOUR_SECONDS / 2);
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("held");
  }

  @Test
  void restoredOwnerAwaitsAMemberThatItsBackupHasOnlyInvited() {
    TestEndpoint carol = addContact("carol");
    bob = createEndpoint();
    String invitation = alice.getMessenger().createInvitation("bob");
    createGroup(true, "bob", "carol");
    MemoryStorage backup = alice.storage.copy();
    MemoryStorage carolsBackup = carol.storage.copy();
    bob.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(bob);
    setMembers("bob");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    // Only bob now has carol's removal.
    restore(carol, carolsBackup);
    restore(alice, backup);

    alice.send("group", "held");
    exchangeAll(20, bob);

    assertThat(carol.receiveAllTexts()).isEmpty();
  }
}
