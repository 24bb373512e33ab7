package org.driftpost.host.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.host.loop.DaemonLog;
import org.junit.jupiter.api.Test;

class HubDialerTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final SettableClock clock = new SettableClock(500_000 * HOUR_MILLIS + 1);
  private final StringWriter logText = new StringWriter();
  private final DaemonLog log = new DaemonLog(new PrintWriter(logText));
  private HubDialer peer = createPeer(Long.MAX_VALUE);

  @Test
  void refusedGatewayDialsAtTheStartOfEachHour() {
    int attemptCount = 0;
    for (; clock.getWallMillis() < 500_001 * HOUR_MILLIS; attemptCount++) {
      clock.advanceMillis(refuseAttempt());
    }

    assertThat(clock.getWallMillis()).isEqualTo(500_001 * HOUR_MILLIS);
    assertThat(attemptCount).isLessThan(130);
  }

  @Test
  void hubThatReturnsIsFoundWithinAQuarterOfItsOutage() {
    for (long outageMillis = 0; outageMillis < 300_000; ) {
      long delayMillis = refuseAttempt();
      assertThat(delayMillis).isLessThanOrEqualTo(Math.max(1000, outageMillis / 4));
      clock.advanceMillis(delayMillis);
      outageMillis += delayMillis;
    }
  }

  @Test
  void attemptsStayWithinAPeersPartOfASmallCap() {
    long dailyBytes = 500_000;
    peer = createPeer(dailyBytes);
    long attemptBytes = 0;
    while (clock.getWallMillis() < 500_024 * HOUR_MILLIS) {
      clock.advanceMillis(refuseAttempt());
      attemptBytes += HubDialer.CONNECTION_BYTES;
    }

    // Each delay is at least half of its interval, so no random choice exceeds this.
    assertThat(attemptBytes).isLessThan(dailyBytes * 2 / 5);
  }

  @Test
  void hostNameThatDoesNotResolveIsLogged() throws InterruptedException {
    // A malformed address literal fails without a DNS query.
    InetSocketAddress address = InetSocketAddress.createUnresolved("[hub]", 1);
    CountDownLatch lookupEnded = new CountDownLatch(1);
    peer = new HubDialer(address, Long.MAX_VALUE, clock, log, lookupEnded::countDown);

    assertThat(peer.pollAddress(clock.getMonotonicMillis())).isNull();
    lookupEnded.await();
    assertThat(peer.pollAddress(clock.getMonotonicMillis())).isNull();

    assertThat(logText.toString()).contains("warning: the host name [hub] of a hub");
  }

  private HubDialer createPeer(long dailyBytes) {
    InetSocketAddress address = InetSocketAddress.createUnresolved("localhost", 1);
    return new HubDialer(address, dailyBytes, clock, log, () -> {});
  }

  /** Returns the delay until the next attempt. */
  private long refuseAttempt() {
    peer.handleAttempt(null, clock.getMonotonicMillis());
    return peer.getDeadlineMillis() - clock.getMonotonicMillis();
  }
}
