package org.driftpost.core.channel;

import com.carrotsearch.hppc.LongArrayList;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that this node expects. The ranking is cached for hours; in between, a match adds
 * its neighbours and a delivery removes its address.
 */
final class AddressTable {
  /** An address with its window and index. */
  record Match(long address, ReceiveWindow window, int index) {}

  /** Divides the day, so that a new epoch always starts a new ranking. */
  private static final int RANKING_PERIOD_SECONDS = Epochs.CLOCK_SKEW_SECONDS;

  /** One part in this many of a budget cycles through the addresses that do not fit in it. */
  private static final int ROTATING_DIVISOR = 8;

  /** The budget of a node without channels; each channel adds to it, up to the settings. */
  private static final int MIN_BUDGET = 256;

  /** How many indexes on each side of a match become part of every test. */
  private static final int FOLLOWING_COUNT = 12;

  private final Services services;
  private final Channels channels;
  private AddressList ranked = new AddressList(0);
  private AddressList following = new AddressList(0);

  /** The followers before the last ranking. A reply to an open request may still name one. */
  private AddressList previousFollowing = new AddressList(0);

  private AddressList direct = new AddressList(0);
  private long rankingPeriod = -1;
  private int rankingKeyVersion;
  private long directPeriod = -1;
  private int directKeyVersion;
  private int rotation;

  AddressTable(Services services, Channels channels) {
    this.services = services;
    this.channels = channels;
  }

  void collectExpected(Role announcer, LongArrayList addresses) {
    if (rankingPeriod != getPeriod()
        || rankingKeyVersion != channels.getKeyVersion()
        || following.size > getBudget(Role.PHONE) / 2) {
      rank();
    }
    int budget = getBudget(announcer);
    int fixedCount = Math.min(ranked.size, getFixedCount(budget));
    int rotatingSize = ranked.size - fixedCount;
    int rotatingCount = Math.min(rotatingSize, budget - fixedCount);
    addresses.add(following.addresses, 0, following.size);
    addresses.add(ranked.addresses, 0, fixedCount);
    if (rotatingCount > 0) {
      rotation %= rotatingSize;
      int beforeWrapCount = Math.min(rotatingCount, rotatingSize - rotation);
      addresses.add(ranked.addresses, fixedCount + rotation, beforeWrapCount);
      addresses.add(ranked.addresses, fixedCount, rotatingCount - beforeWrapCount);
      rotation += rotatingCount;
    }
  }

  void collectFollowing(long address, LongArrayList addresses) {
    Match match = find(address);
    if (match != null) {
      int start = following.size;
      extendTestedRange(match.window(), match.index());
      addresses.add(following.addresses, start, following.size - start);
    }
  }

  /** Returns the outstanding address {@code address}, or null. */
  @Nullable Match find(long address) {
    if (rankingPeriod < 0) {
      rank();
    }
    Match match = find(following, address);
    if (match == null) {
      match = find(ranked, address);
    }
    return match != null ? match : find(previousFollowing, address);
  }

  /** Retires an index. The caller saves the channel. */
  void retire(ReceiveWindow window, int index) {
    window.retire(index);
    long address = window.getAddressPrf().apply(index);
    ranked.remove(address);
    following.remove(address);
    extendTestedRange(window, index);
  }

  /** Adds the outstanding indexes around {@code index} to every test until the next ranking. */
  void extendTestedRange(ReceiveWindow window, int index) {
    if (rankingPeriod < 0 || following.size > SendChain.MAX_INDEX_COUNT) {
      return;
    }
    int start = Math.max(0, index - FOLLOWING_COUNT);
    int limit = window.isComplete() ? window.getKnownCount() : SendChain.MAX_INDEX_COUNT;
    int end = Math.min(index + 1 + FOLLOWING_COUNT, limit);
    for (int next = start; next < end; next++) {
      if ((next < window.testedStart || next >= window.testedEnd) && !window.isRetired(next)) {
        following.add(window.getAddressPrf().apply(next), window, next);
      }
    }
    boolean adjoins = start <= window.testedEnd && end >= window.testedStart;
    window.testedStart = adjoins ? Math.min(window.testedStart, start) : start;
    window.testedEnd = adjoins ? Math.max(window.testedEnd, end) : end;
  }

  /** Returns the direct address of every chain, for each epoch that a contact may be in now. */
  AddressList getDirectAddresses() {
    if (directPeriod != getPeriod() || directKeyVersion != channels.getKeyVersion()) {
      directPeriod = getPeriod();
      directKeyVersion = channels.getKeyVersion();
      direct = new AddressList(2 * channels.getAll().size());
      channels.getAll().forEach(channel -> addDirectAddresses(channel, direct));
    }
    return direct;
  }

  private void addDirectAddresses(Channel channel, AddressList list) {
    long nowSeconds = services.getNowSeconds();
    int firstEpoch = Epochs.getEpoch(nowSeconds - Epochs.CLOCK_SKEW_SECONDS);
    int lastEpoch = Epochs.getEpoch(nowSeconds + Epochs.CLOCK_SKEW_SECONDS);
    for (ReceiveChain chain : channel.receiveChains) {
      for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
        ReceiveWindow window = chain.getWindow(epoch);
        if (window != null) {
          list.add(window.getDirectAddress(), window, 0);
        }
      }
    }
  }

  private static @Nullable Match find(AddressList list, long address) {
    int position = list.find(address);
    if (position < 0) {
      return null;
    }
    Match match = new Match(address, list.windows[position], list.indexes[position]);
    return match.window().isLive() && !match.window().isRetired(match.index()) ? match : null;
  }

  private void rank() {
    rankingPeriod = getPeriod();
    rankingKeyVersion = channels.getKeyVersion();
    previousFollowing = following;
    following = new AddressList(0);
    ranked =
        AddressRanking.rank(
            channels.getAll(),
            services.getNowSeconds(),
            !services.hasZones(),
            getFixedCount(getBudget(Role.PHONE)),
            Math.max(getBudget(Role.PHONE), getBudget(Role.RELAY)));
    // A random start keeps a node that restarts often from testing the same part each time.
    rotation = services.random().nextInt(ranked.size + 1);
  }

  private int getBudget(Role announcer) {
    NetworkFile network = services.network();
    int channelCount = channels.getAll().size();
    if (!services.hasZones()) {
      return 4 * AddressRanking.BASELINE_WINDOW * channelCount;
    }
    long budget =
        MIN_BUDGET + (long) channelCount * network.getInt(Setting.ADDRESS_TESTS_PER_CHANNEL);
    return (int)
        (announcer == Role.RELAY
            ? Math.min(budget * 3 / 2, network.getInt(Setting.MAX_ADDRESS_TESTS_RELAY))
            : Math.min(budget, network.getInt(Setting.MAX_ADDRESS_TESTS_PHONE)));
  }

  private static int getFixedCount(int budget) {
    return budget - budget / ROTATING_DIVISOR;
  }

  private long getPeriod() {
    return services.getNowSeconds() / RANKING_PERIOD_SECONDS;
  }
}
