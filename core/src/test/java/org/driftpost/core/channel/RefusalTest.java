package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refusal that went to a home which the sender has left. */
class RefusalTest extends GroupFixture {
  @BeforeEach
  void loseRefusal() {
    bob = addContact("bob");
    MemoryStorage backup = bob.storage.copy();
    alice.send("bob", "before the restore");
    TestEndpoint.exchangeDirectly(alice, bob);
    restore(bob, backup);
    // With this delay, no repeat of the overdue query could arrive in time.
    alice.getInternals().setDelaySeconds("bob", 2 * DAY_SECONDS);
    exchangeAll(2);
    assertThat(bob.takeEnvelopes()).as("the refusal").isNotEmpty();
    inFlight.clear();
    assertThat(countRefusals()).isZero();
  }

  private int countRefusals() {
    return alice.getMessenger().listOutbox("bob", 1).get(0).refusedCount();
  }

  @Test
  void refusalFollowsTheSenderAlsoAfterARestart() {
    bob.restart();
    alice.homeZone = 2;

    exchangeAll(RECEIPT_HOURS + 2);

    assertThat(countRefusals()).isOne();
  }
}
