package org.driftpost.daemon.tcp;

import java.net.InetSocketAddress;
import java.util.List;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's TCP links.
 *
 * @param peers the gateways to dial; a host name is resolved at each attempt
 * @param key the secret that all gateways share
 * @param dailyCapBytes the limit on both directions together in one UTC day, or null
 */
public record GatewaySettings(
    @Nullable InetSocketAddress listenAddress,
    List<InetSocketAddress> peers,
    byte[] key,
    @Nullable Long dailyCapBytes) {
  /** The link's window of 32 such frames fills 1 Mbit/s at a satellite's round trip of 1 s. */
  static final int MTU_BYTES = 4096;

  private static final int NOMINAL_BYTES_PER_SECOND = 125_000;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final int MIN_KEY_BYTES = 16;
  private static final long MIN_DAILY_CAP_BYTES = 1_000_000;

  public GatewaySettings {
    if (key.length < MIN_KEY_BYTES) {
      throw new RefusedException(
          "the gateway key has " + key.length + " bytes, but needs at least " + MIN_KEY_BYTES);
    }
    if (dailyCapBytes != null && dailyCapBytes < MIN_DAILY_CAP_BYTES) {
      throw new RefusedException(
          "the daily cap is %s bytes, but must be at least %s"
              .formatted(dailyCapBytes, MIN_DAILY_CAP_BYTES));
    }
  }

  long getCapBytes() {
    return dailyCapBytes == null ? Long.MAX_VALUE : dailyCapBytes;
  }

  /** The lower of the two caps becomes a duty cycle, by which both ends pace and price the link. */
  LinkProperties createLinkProperties(long peerCapBytes) {
    long capBytes = Math.min(getCapBytes(), Math.max(MIN_DAILY_CAP_BYTES, peerCapBytes));
    double dutyCycle = Math.min(1, (double) capBytes / SECONDS_PER_DAY / NOMINAL_BYTES_PER_SECOND);
    return new LinkProperties(LinkKind.GATEWAY, MTU_BYTES, NOMINAL_BYTES_PER_SECOND, dutyCycle);
  }
}
