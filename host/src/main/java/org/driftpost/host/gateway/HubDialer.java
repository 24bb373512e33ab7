package org.driftpost.host.gateway;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.udp.HostLookup;
import org.jspecify.annotations.Nullable;

/** A hub that this gateway dials: when to try next, and at which address. */
final class HubDialer {
  /** The packets that open and close a connection, or the retries of one that fails. */
  static final int CONNECTION_BYTES = 400;

  private static final long MIN_RETRY_MILLIS = 1000;
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** A hub that returns is found within this fraction of its outage. */
  private static final int OUTAGE_DIVISOR = 4;

  /** A hub that accepts and then drops each connection must not cost a handshake a second. */
  private static final long MIN_WORKING_MILLIS = 10_000;

  /** The attempts at a hub that is off take about this fraction of that hub's part of the cap. */
  private static final int RETRY_CAP_DIVISOR = 6;

  /** {@link #MAX_RETRY_MILLIS}, or longer under a small cap. */
  private final long maxRetryMillis;

  private final InetSocketAddress address;
  private final Clock clock;
  private final DaemonLog log;
  private final HostLookup lookup;
  private @Nullable GatewaySocket socket;
  private long retryMillis = Long.MIN_VALUE;
  private long outageStartMillis;
  private int attemptCount;

  /** {@code dailyBytes} is this hub's part of the daily cap. */
  HubDialer(
      InetSocketAddress address, long dailyBytes, Clock clock, DaemonLog log, Runnable wakeUp) {
    long dailyAttemptCount = Math.max(1, dailyBytes / RETRY_CAP_DIVISOR / CONNECTION_BYTES);
    maxRetryMillis = Math.max(MAX_RETRY_MILLIS, TimeUnit.DAYS.toMillis(1) / dailyAttemptCount);
    this.clock = clock;
    this.log = log;
    this.address = address;
    lookup = new HostLookup(address.getHostString(), wakeUp);
    outageStartMillis = clock.getMonotonicMillis();
  }

  /** Returns an address if it is time to dial. The caller then calls {@link #handleAttempt}. */
  @Nullable InetSocketAddress pollAddress(long nowMillis) {
    if (socket != null && !socket.isOpen()) {
      if (socket.getEstablishedMillis() <= nowMillis - MIN_WORKING_MILLIS) {
        outageStartMillis = nowMillis;
      }
      handleAttempt(null, nowMillis);
    }
    if (socket != null || nowMillis < retryMillis) {
      return null;
    }
    InetAddress[] hosts = lookup.pollAddresses();
    if (hosts == null) {
      return null;
    }
    if (hosts.length == 0) {
      log.logWarning(
          "the host name " + address.getHostString() + " of a hub does not resolve; retrying");
      handleAttempt(null, nowMillis);
      return null;
    }
    return new InetSocketAddress(
        hosts[Math.floorMod(attemptCount++, hosts.length)], address.getPort());
  }

  /** Records the new socket, or null for a failure. */
  void handleAttempt(@Nullable GatewaySocket opened, long nowMillis) {
    socket = opened;
    if (opened == null) {
      long outageShareMillis = (nowMillis - outageStartMillis) / OUTAGE_DIVISOR;
      long limitMillis = Math.min(maxRetryMillis, Math.max(MIN_RETRY_MILLIS, outageShareMillis));
      // A hub with a cap releases its share at the full hour, and no gateway may be late for that.
      long hourEndMillis =
          DataBudget.HOUR_MILLIS - Math.floorMod(clock.getWallMillis(), DataBudget.HOUR_MILLIS);
      retryMillis =
          nowMillis
              + Math.min(
                  hourEndMillis,
                  ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis));
    }
  }

  boolean isConnected() {
    return socket != null && socket.isOpen() && socket.connection.isEstablished();
  }

  long getDeadlineMillis() {
    return socket == null && !lookup.isRunning() ? retryMillis : Long.MAX_VALUE;
  }

  /** Ends the connection, whose socket the transport then closes. */
  void close() {
    if (socket != null) {
      socket.connection.close();
    }
  }
}
