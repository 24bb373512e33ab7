package org.driftpost.daemon.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.host.loop.DaemonLog;
import org.junit.jupiter.api.Test;

class GatewayPeerTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final SettableClock clock = new SettableClock(500_000 * HOUR_MILLIS + 1);
  private final StringWriter logText = new StringWriter();
  private final DaemonLog log = new DaemonLog(new PrintWriter(logText));
  private GatewayPeer peer = createPeer(Long.MAX_VALUE);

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

  @Test
  void attemptsStayWithinAPeersPartOfASmallCap() {
    long dailyBytes = 500_000;
    peer = createPeer(dailyBytes);
    long attemptBytes = 0;
    while (clock.getWallMillis() < 500_024 * HOUR_MILLIS) {
      clock.advanceMillis(refuseAttempt());
      attemptBytes += GatewayPeer.CONNECTION_BYTES;
    }

    // Each delay is at least half of its interval, so no random choice exceeds this.
    assertThat(attemptBytes).isLessThan(dailyBytes * 3 / 5);
    assertThat(refuseAttempt()).isLessThanOrEqualTo(1000);
  }

  @Test
  void hostNameThatDoesNotResolveIsLogged() throws InterruptedException {
    // A malformed address literal fails without a DNS query.
    InetSocketAddress address = InetSocketAddress.createUnresolved("[hub]", 1);
    CountDownLatch lookupEnded = new CountDownLatch(1);
    peer = new GatewayPeer(address, Long.MAX_VALUE, clock, log, lookupEnded::countDown);

    assertThat(peer.pollAddress(clock.getMonotonicMillis())).isNull();
    lookupEnded.await();
    assertThat(peer.pollAddress(clock.getMonotonicMillis())).isNull();

    assertThat(logText.toString()).contains("warning: the host name [hub] of a gateway peer");
  }

  private GatewayPeer createPeer(long dailyBytes) {
    InetSocketAddress address = InetSocketAddress.createUnresolved("localhost", 1);
    return new GatewayPeer(address, dailyBytes, clock, log, () -> {});
  }

  /** Returns the delay until the next attempt. */
  private long refuseAttempt() {
    peer.handleAttempt(null, clock.getMonotonicMillis());
    return peer.getDeadlineMillis() - clock.getMonotonicMillis();
  }
}
