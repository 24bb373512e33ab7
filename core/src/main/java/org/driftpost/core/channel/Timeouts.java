package org.driftpost.core.channel;

import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/** Estimates how long a channel's packets and their replies take. */
final class Timeouts {
  /** No timer is longer. A later due time was set by a clock that has since been corrected. */
  static final int MAX_TIMER_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  // The one-way delays assumed before the first envelope of a contact arrives.
  private static final int LOCAL_DELAY_SECONDS = 6 * Epochs.HOUR_SECONDS;
  private static final int REMOTE_DELAY_SECONDS = 18 * Epochs.HOUR_SECONDS;

  private static final double CONTROL_TIMEOUT_FACTOR = 1.5;

  private Timeouts() {}

  /** Returns the expected one-way delay, on the assumption that both directions are alike. */
  static long getDelaySeconds(Services services, Channel channel) {
    if (channel.delaySeconds != 0) {
      return channel.delaySeconds;
    }
    boolean local = Zones.getHome(channel.peerZones) == services.carrier().getHomeZone();
    return local ? LOCAL_DELAY_SECONDS : REMOTE_DELAY_SECONDS;
  }

  /** Returns how long the reply to a handshake or a zone update may take. */
  static long getReplyTimeoutSeconds(Services services, Channel channel) {
    return getTimeoutSeconds(services, channel, CONTROL_TIMEOUT_FACTOR);
  }

  /** Returns how long a message's receipt may take. A needless re-send costs far more airtime. */
  static long getReceiptTimeoutSeconds(Services services, Channel channel) {
    return getTimeoutSeconds(
        services, channel, services.network().get(Setting.RESEND_TIMEOUT_FACTOR));
  }

  private static long getTimeoutSeconds(Services services, Channel channel, double roundTripCount) {
    NetworkFile network = services.network();
    double receiptDelaySeconds =
        network.get(Setting.RECEIPT_DELAY_FACTOR) * network.get(Setting.PRIVACY_DELAY_SECONDS);
    double roundTripSeconds = 2 * getDelaySeconds(services, channel) + receiptDelaySeconds;
    return (long) (roundTripSeconds * roundTripCount) + Epochs.HOUR_SECONDS;
  }
}
