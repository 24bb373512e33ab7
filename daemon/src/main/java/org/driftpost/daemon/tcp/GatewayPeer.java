package org.driftpost.daemon.tcp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.udp.HostLookup;
import org.jspecify.annotations.Nullable;

/** A gateway that this one dials: when to try next, and at which address. */
final class GatewayPeer {
  private static final long FIRST_RETRY_MILLIS = 1000;
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** The attempts at a peer that is off take about this fraction of that peer's part of the cap. */
  private static final int RETRY_CAP_DIVISOR = 6;

  /** The packets that open and close a connection, or the retries of one that fails. */
  static final int CONNECTION_BYTES = 400;

  /** {@link #MAX_RETRY_MILLIS}, or longer under a small cap. */
  private final long maxRetryMillis;

  private final InetSocketAddress address;
  private final Clock clock;
  private final DaemonLog log;
  private final HostLookup lookup;
  private @Nullable GatewayConnection connection;
  private long retryMillis = Long.MIN_VALUE;
  private long retryIntervalMillis = FIRST_RETRY_MILLIS;
  private int attemptCount;
  private long failureHour;

  /** {@code dailyBytes} is this peer's part of the daily cap. */
  GatewayPeer(
      InetSocketAddress address, long dailyBytes, Clock clock, DaemonLog log, Runnable wakeUp) {
    long dailyAttemptCount = Math.max(1, dailyBytes / RETRY_CAP_DIVISOR / CONNECTION_BYTES);
    maxRetryMillis = Math.max(MAX_RETRY_MILLIS, TimeUnit.DAYS.toMillis(1) / dailyAttemptCount);
    this.clock = clock;
    this.log = log;
    this.address = address;
    lookup = new HostLookup(address.getHostString(), wakeUp);
  }

  /** Returns an address if it is time to dial. The caller then calls {@link #handleAttempt}. */
  @Nullable InetSocketAddress pollAddress(long nowMillis) {
    if (connection != null && !connection.isOpen()) {
      // A peer that accepts and then drops each connection must not cost a handshake a second.
      if (nowMillis - connection.getStartMillis() >= MAX_RETRY_MILLIS) {
        retryIntervalMillis = FIRST_RETRY_MILLIS;
      }
      handleAttempt(null, nowMillis);
    }
    if (connection != null || nowMillis < retryMillis) {
      return null;
    }
    InetAddress[] hosts = lookup.pollAddresses();
    if (hosts == null) {
      return null;
    }
    if (hosts.length == 0) {
      log.logWarning(
          "the host name "
              + address.getHostString()
              + " of a gateway peer does not resolve; retrying");
      handleAttempt(null, nowMillis);
      return null;
    }
    return new InetSocketAddress(
        hosts[Math.floorMod(attemptCount++, hosts.length)], address.getPort());
  }

  /** Records the new connection, or null for a failure. */
  void handleAttempt(@Nullable GatewayConnection opened, long nowMillis) {
    connection = opened;
    if (opened == null) {
      scheduleRetry(nowMillis);
    }
  }

  /**
   * The backoff restarts with each hour. A capped hub then releases its share, and a gateway whose
   * own pause ends dials at once, so it would always take that share before the others connect.
   */
  private void scheduleRetry(long nowMillis) {
    long wallMillis = clock.getWallMillis();
    long hour = Math.floorDiv(wallMillis, DataBudget.HOUR_MILLIS);
    if (hour != failureHour) {
      failureHour = hour;
      retryIntervalMillis = FIRST_RETRY_MILLIS;
    }
    long delayMillis =
        ThreadLocalRandom.current().nextLong(retryIntervalMillis / 2, retryIntervalMillis);
    retryMillis =
        nowMillis + Math.min(delayMillis, (hour + 1) * DataBudget.HOUR_MILLIS - wallMillis);
    retryIntervalMillis = Math.min(2 * retryIntervalMillis, maxRetryMillis);
  }

  long getDeadlineMillis() {
    return connection == null && !lookup.isRunning() ? retryMillis : Long.MAX_VALUE;
  }
}
