package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

/** An invitation that is accepted under a date that is ahead, and corrected 10 minutes later. */
class CorrectedHandshakeDateTest extends EndpointPairFixture {
  @Test
  void messageArrivesAfterALeadOf10Days() {
    assertDeliversAfterLead(240);
  }

  @Test
  void messageArrivesAfterALeadOf46Hours() {
    assertDeliversAfterLead(46);
  }

  private void assertDeliversAfterLead(int leadHours) {
    SettableClock aliceClock = new SettableClock();
    alice = new TestEndpoint(aliceClock, NETWORK, 1);
    aliceClock.setWallMillis(clock.getWallMillis() + leadHours * 1000L * HOUR_SECONDS);
    acceptInvitation();
    alice.runDueTasks();
    clock.advanceSeconds(600);
    aliceClock.advanceSeconds(600);
    aliceClock.setWallMillis(clock.getWallMillis());

    alice.send("bob", "after the correction");
    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
      bob.fetch(alice.takeEnvelopes());
      alice.fetch(bob.takeEnvelopes());
      clock.advanceSeconds(HOUR_SECONDS);
      aliceClock.advanceSeconds(HOUR_SECONDS);
    }

    assertThat(bob.receiveTexts()).containsExactly("after the correction");
  }
}
