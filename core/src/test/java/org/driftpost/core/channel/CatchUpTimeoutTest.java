package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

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
}
