package org.driftpost.daemon.tcp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A gateway that this one dials: when to try next, and at which address. */
final class GatewayPeer {
  private static final long FIRST_RETRY_MILLIS = 1000;
  private static final long MAX_RETRY_MILLIS = 60_000;

  private final InetSocketAddress address;
  private final Runnable wakeUp;
  private @Nullable CompletableFuture<InetAddress[]> lookup;
  private @Nullable GatewayConnection connection;
  private long retryMillis = Long.MIN_VALUE;
  private long retryIntervalMillis = FIRST_RETRY_MILLIS;
  private int attemptCount;

  GatewayPeer(InetSocketAddress address, Runnable wakeUp) {
    this.address = address;
    this.wakeUp = wakeUp;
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
    if (lookup == null) {
      // A lookup blocks for seconds during an outage, which the node's thread must not.
      lookup = CompletableFuture.supplyAsync(this::resolveHost);
      var unused = lookup.thenRun(wakeUp);
    }
    if (!lookup.isDone()) {
      return null;
    }
    InetAddress[] hosts = lookup.join();
    lookup = null;
    if (hosts.length == 0) {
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
      retryMillis =
          nowMillis
              + ThreadLocalRandom.current().nextLong(retryIntervalMillis / 2, retryIntervalMillis);
      retryIntervalMillis = Math.min(2 * retryIntervalMillis, MAX_RETRY_MILLIS);
    }
  }

  long getDeadlineMillis() {
    return connection == null && lookup == null ? retryMillis : Long.MAX_VALUE;
  }

  private InetAddress[] resolveHost() {
    try {
      return InetAddress.getAllByName(address.getHostString());
    } catch (UnknownHostException e) {
      return new InetAddress[0];
    }
  }
}
