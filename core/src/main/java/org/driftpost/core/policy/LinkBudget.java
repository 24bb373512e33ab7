package org.driftpost.core.policy;

import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/** What a link's airtime costs, and how much of it one round may use. */
final class LinkBudget {
  /** The price at {@link #RADIO_BYTES_PER_SECOND}. It is proportional to the airtime per byte. */
  private static final float RADIO_PRICE = 0.1f;

  private static final double RADIO_BYTES_PER_SECOND = 2700;

  /** The price on a fast link, and the least on any. */
  private static final float MIN_PRICE = 0.01f;

  /** At the owner's limit, a round carries little more than the two phones' own envelopes. */
  private static final int EXHAUSTED_DIVISOR = 80;

  private static final double MAX_EXHAUSTED_BYTES_PER_SECOND = 20_000;

  final boolean fast;
  private final NetworkFile network;
  private final double bytesPerSecond;
  private final int throttle;

  LinkBudget(NetworkFile network, LinkProperties link, int throttle) {
    this.network = network;
    this.throttle = throttle;
    fast = link.isFast();
    double rate = link.getBudgetedBytesPerSecond();
    bytesPerSecond =
        throttle == Claim.MAX_THROTTLE
            ? Math.min(rate, MAX_EXHAUSTED_BYTES_PER_SECOND) / EXHAUSTED_DIVISOR
            : rate / (1 << throttle);
  }

  /** Returns the bytes that {@code seconds} of airtime allow. */
  int getBytes(double seconds) {
    return (int) Math.min(Integer.MAX_VALUE, bytesPerSecond * seconds);
  }

  /** Returns the bytes that the airtime in {@code seconds}, a setting, allows. */
  int getBytes(Setting seconds) {
    return getBytes(network.get(seconds));
  }

  /** Returns the least value for which a copy is worth its airtime. */
  float getPrice() {
    double radioPrice = RADIO_PRICE * RADIO_BYTES_PER_SECOND / bytesPerSecond;
    double price =
        fast && throttle < Claim.MAX_THROTTLE ? MIN_PRICE : Math.max(MIN_PRICE, radioPrice);
    return (float) (price * network.get(Setting.PRICE_FACTOR)) * (1 << throttle);
  }
}
