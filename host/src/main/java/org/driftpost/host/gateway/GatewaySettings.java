package org.driftpost.host.gateway;

import java.net.InetSocketAddress;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * What a host adds to the network file's hubs and gateway keys.
 *
 * @param listenAddress where to be a hub. Without it, only a hub of the network file listens
 * @param peers further hubs to dial; a host name is resolved at each attempt
 * @param sharedKey the secret that admits gateways while the network file lists no keys
 * @param dailyCapBytes the limit on both directions together in one UTC day
 * @param queueBytes the limit on a hub's queues
 */
public record GatewaySettings(
    @Nullable InetSocketAddress listenAddress,
    List<InetSocketAddress> peers,
    byte @Nullable [] sharedKey,
    @Nullable Long dailyCapBytes,
    long queueBytes) {
  /** Three days of a region's traffic between districts, with every copy sent twice. */
  public static final long DEFAULT_QUEUE_BYTES = 256_000_000;

  public static final long MIN_DAILY_CAP_BYTES = 1_000_000;

  private static final long MIN_QUEUE_BYTES = 1_000_000;
  private static final int MIN_KEY_BYTES = 16;

  public GatewaySettings(
      @Nullable InetSocketAddress listenAddress,
      List<InetSocketAddress> peers,
      byte @Nullable [] sharedKey,
      @Nullable Long dailyCapBytes,
      long queueBytes) {
    if (sharedKey != null) {
      checkMinimum("the gateway key", sharedKey.length, MIN_KEY_BYTES);
    }
    if (dailyCapBytes != null) {
      checkMinimum("the daily cap", dailyCapBytes, MIN_DAILY_CAP_BYTES);
    }
    checkMinimum("the hub's queue", queueBytes, MIN_QUEUE_BYTES);
    this.listenAddress = listenAddress;
    this.peers = peers;
    this.sharedKey = sharedKey;
    this.dailyCapBytes = dailyCapBytes;
    this.queueBytes = queueBytes;
  }

  /** Returns the settings of a gateway that only dials the network file's hubs. */
  public static GatewaySettings createForUplink(@Nullable Long dailyCapBytes) {
    return new GatewaySettings(null, List.of(), null, dailyCapBytes, DEFAULT_QUEUE_BYTES);
  }

  /** Returns whether the host asks for links, whatever the network file says. */
  public boolean hasLinks() {
    return listenAddress != null || !peers.isEmpty();
  }

  long getCapBytes() {
    return dailyCapBytes == null ? Long.MAX_VALUE : dailyCapBytes;
  }

  private static void checkMinimum(String subject, long bytes, long minBytes) {
    if (bytes < minBytes) {
      throw new RefusedException(
          subject + " has " + bytes + " bytes, but needs at least " + minBytes);
    }
  }
}
