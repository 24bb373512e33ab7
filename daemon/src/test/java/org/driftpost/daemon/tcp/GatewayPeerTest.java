package org.driftpost.daemon.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

class GatewayPeerTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final SettableClock clock = new SettableClock(500_000 * HOUR_MILLIS + 1);
  private final GatewayPeer peer =
      new GatewayPeer(InetSocketAddress.createUnresolved("localhost", 1), clock, () -> {});

  @Test
  void refusedGatewayDialsAtTheStartOfEachHourAndSoonAfter() {
    int attemptCount = 0;
    for (; clock.getWallMillis() < 500_001 * HOUR_MILLIS; attemptCount++) {
      clock.advanceMillis(refuseAttempt());
    }

    assertThat(clock.getWallMillis()).isEqualTo(500_001 * HOUR_MILLIS);
    assertThat(attemptCount).isLessThan(130);
    assertThat(refuseAttempt()).isLessThanOrEqualTo(1000);
  }

  /** Returns the delay until the next attempt. */
  private long refuseAttempt() {
    peer.handleAttempt(null, clock.getMonotonicMillis());
    return peer.getDeadlineMillis() - clock.getMonotonicMillis();
  }
}
