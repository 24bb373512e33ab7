package org.driftpost.core.policy;

import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/** How a network's design addresses envelopes, and what its channels send besides messages. */
public abstract class AddressingPolicy {
  private final boolean sendsReceipts;
  private final double privacyDelaySeconds;
  private final int maxResendCount;

  private AddressingPolicy(NetworkFile network) {
    sendsReceipts = network.getInt(Setting.RECEIPTS) == 1;
    maxResendCount = network.getInt(Setting.MAX_RESENDS);
    privacyDelaySeconds = network.get(Setting.PRIVACY_DELAY_SECONDS);
  }

  public static AddressingPolicy create(NetworkFile network) {
    return network.getDesign() == Design.ZONED ? new Zoned(network) : new Spray(network);
  }

  /** Returns whether receipts, re-sends and zone updates travel in envelopes. */
  public final boolean sendsReceipts() {
    return sendsReceipts;
  }

  /** Returns the most re-sends of one message for an overdue receipt. */
  public final int getMaxResendCount() {
    return maxResendCount;
  }

  /** Returns the unit of the random delays that hide what caused a packet. */
  public final double getPrivacyDelaySeconds() {
    return privacyDelaySeconds;
  }

  /** Returns whether an envelope's zone selects its route, and so its address space. */
  public abstract boolean routesByZone();

  /** Returns whether likelier addresses rank higher. Otherwise all windows are equally deep. */
  public abstract boolean ranksByTraffic();

  /** Returns whether direct delivery hides, in padded slots, that two phones are contacts. */
  public abstract boolean padsDirectDelivery();

  /** Returns how many addresses to test against one announcement of {@code announcer}. */
  public abstract int getTestBudget(Role announcer, int channelCount);

  private static final class Zoned extends AddressingPolicy {
    private static final int BASE_TESTS = 256;
    private static final int TESTS_PER_CHANNEL = 10;

    /** Keeps false matches rare, unless that leaves a channel under its minimum. */
    private static final int MAX_TESTS = 1950;

    private static final int MIN_TESTS_PER_CHANNEL = 4;

    /** A relay holds most of its zone's envelopes, so it is worth more tests than a phone. */
    private static final int RELAY_FACTOR = 2;

    /** Tests of deep indexes find what a run of losses hides. */
    private static final int MIN_RELAY_TESTS_PER_CHANNEL = 24;

    Zoned(NetworkFile network) {
      super(network);
    }

    @Override
    public boolean routesByZone() {
      return true;
    }

    @Override
    public boolean ranksByTraffic() {
      return true;
    }

    @Override
    public boolean padsDirectDelivery() {
      return getPrivacyDelaySeconds() > 0;
    }

    @Override
    public int getTestBudget(Role announcer, int channelCount) {
      int phoneBudget =
          Math.min(
              BASE_TESTS + TESTS_PER_CHANNEL * channelCount,
              Math.max(MAX_TESTS, MIN_TESTS_PER_CHANNEL * channelCount));
      return announcer == Role.PHONE
          ? phoneBudget
          : Math.max(RELAY_FACTOR * phoneBudget, MIN_RELAY_TESTS_PER_CHANNEL * channelCount);
    }
  }

  private static final class Spray extends AddressingPolicy {
    /** 16 addresses in each of a channel's four live epochs. */
    private static final int TESTS_PER_CHANNEL = 4 * 16;

    Spray(NetworkFile network) {
      super(network);
    }

    @Override
    public boolean routesByZone() {
      return false;
    }

    @Override
    public boolean ranksByTraffic() {
      return false;
    }

    @Override
    public boolean padsDirectDelivery() {
      return false;
    }

    @Override
    public int getTestBudget(Role announcer, int channelCount) {
      return TESTS_PER_CHANNEL * channelCount;
    }
  }
}
