package org.driftpost.core.policy;

import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/**
 * How a network's design addresses envelopes, and what its channels send besides messages.
 *
 * @param routesByZone whether an envelope's zone selects its route, and so its address space
 * @param sendsReceipts whether receipts, re-sends and zone updates travel in envelopes
 * @param maxResendCount the most re-sends of one message for an overdue receipt
 * @param maxBundleItemCount the most messages and notices in one envelope
 * @param privacyDelaySeconds the unit of the random delays that hide what caused a packet
 */
public record AddressingPolicy(
    boolean routesByZone,
    boolean sendsReceipts,
    int maxResendCount,
    int maxBundleItemCount,
    double privacyDelaySeconds) {
  /** 16 addresses in each of a channel's four live epochs. */
  private static final int BASELINE_TESTS_PER_CHANNEL = 4 * 16;

  private static final int BASE_TESTS = 256;
  private static final int TESTS_PER_CHANNEL = 10;

  /** Keeps false matches rare, unless that leaves a channel under its minimum. */
  private static final int MAX_TESTS = 1950;

  private static final int MIN_TESTS_PER_CHANNEL = 4;

  /** A relay holds most of its zone's envelopes, so it is worth more tests than a phone. */
  private static final int RELAY_FACTOR = 2;

  /** Tests of deep indexes find what a run of losses hides. */
  private static final int MIN_RELAY_TESTS_PER_CHANNEL = 24;

  public static AddressingPolicy create(NetworkFile network) {
    return new AddressingPolicy(
        network.getDesign() == Design.ZONED,
        network.getInt(Setting.RECEIPTS) == 1,
        network.getInt(Setting.MAX_RESENDS),
        network.getInt(Setting.MAX_BUNDLE_ITEMS),
        network.get(Setting.PRIVACY_DELAY_SECONDS));
  }

  /** Returns whether likelier addresses rank higher. Otherwise all windows are equally deep. */
  public boolean ranksByTraffic() {
    return routesByZone;
  }

  /** Returns whether direct delivery hides, in padded slots, that two phones are contacts. */
  public boolean padsDirectDelivery() {
    return routesByZone && privacyDelaySeconds > 0;
  }

  /** Returns how many addresses to test against one announcement of {@code announcer}. */
  public int getTestBudget(Role announcer, int channelCount) {
    if (!routesByZone) {
      return BASELINE_TESTS_PER_CHANNEL * channelCount;
    }
    int maxCount = Math.max(MAX_TESTS, MIN_TESTS_PER_CHANNEL * channelCount);
    int phoneBudget = Math.min(BASE_TESTS + TESTS_PER_CHANNEL * channelCount, maxCount);
    return announcer == Role.PHONE
        ? phoneBudget
        : Math.max(RELAY_FACTOR * phoneBudget, MIN_RELAY_TESTS_PER_CHANNEL * channelCount);
  }
}
