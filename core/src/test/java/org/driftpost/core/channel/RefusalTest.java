package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refusal that went to a home which the sender has left. */
class RefusalTest extends GroupFixture {
  @BeforeEach
  void loseRefusal() {
    bob = addContact("bob");
    alice.send("bob", "before the restore");
    restore(bob, bob.storage);
    exchangeAll(MAX_ROUND_TRIPS - 1);
    // With this delay, no copy for an overdue receipt could arrive in time.
    alice.getInternals().setDelaySeconds("bob", 2 * DAY_SECONDS);
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).as("the refusal").isNotEmpty();
    inFlight.clear();
    assertThat(alice.getOutboxStates()).containsExactly(State.SENT);
  }

  @Test
  void refusalFollowsTheSenderAlsoAfterARestart() {
    bob.restart();
    alice.homeZone = 2;

    exchangeAll(RECEIPT_HOURS + 2);

    assertThat(alice.getOutboxStates()).containsExactly(State.REFUSED);
  }
}
