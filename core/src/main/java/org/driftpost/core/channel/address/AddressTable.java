package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that this node expects. The ranking is cached for hours; in between, a match adds
 * its neighbours, a handshake adds its chains, and a delivery removes its address.
 */
public final class AddressTable {
  /** The window and index of an address. */
  public record Match(ReceiveWindow window, int index) {}

  /** Divides the day, so that a new epoch always starts a new ranking. */
  private static final int RANKING_PERIOD_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** The most indexes on each side of a match that become part of every test. */
  private static final int MAX_FOLLOWING_COUNT = 16;

  private static final int TESTS_PER_LIST = 128;

  /** New chains are ranked by themselves if at most one channel in this many has any. */
  private static final int CHANNELS_PER_REKEYED_CHANNEL = 64;

  private static final int TESTS_PER_NEW_CHAIN = 6;

  private final NodeClock clock;
  private final RandomSource random;
  private final AddressingPolicy policy;
  private final ZoneResolver zones;
  private final Channels channels;
  private AddressList ranked = new AddressList(0);
  private AddressList following = new AddressList(0);

  /** The followers before the last ranking. A reply to an open request may still name one. */
  private AddressList previousFollowing = new AddressList(0);

  /** Kept apart, because a request for one would show that its holder is on the list. */
  private AddressList listed = new AddressList(0);

  private LocalAddresses local = new LocalAddresses(0);
  private AddressList direct = new AddressList(0);
  private final IntArrayList rankedZones = new IntArrayList(0);
  private long rankingPeriod = -1;
  private final Set<Channel> unranked = new LinkedHashSet<>();
  int rankingCount;
  private int rankingZones;
  private boolean outdated;
  private long directPeriod = -1;
  private int maxDirectCount = -1;
  private int frequentOffset;
  private int rareOffset;
  private int scannedKeyVersion;

  public AddressTable(
      NodeClock clock,
      RandomSource random,
      AddressingPolicy policy,
      ZoneResolver zones,
      Channels channels) {
    this.clock = clock;
    this.random = random;
    this.policy = policy;
    this.zones = zones;
    this.channels = channels;
  }

  public void collectExpected(Role announcer, LongArrayList addresses) {
    checkRanking();
    rankIfOutdated();
    int budget = getBudget(announcer);
    addresses.ensureCapacity(addresses.size() + following.size + budget + budget / 64);
    addresses.add(following.addresses, 0, following.size);
    // Three tiers: every time, about every fourth time, and as often as the rest of the budget
    // allows.
    int fixedEnd = Math.min(ranked.size, getFixedCount(budget));
    int frequentEnd = Math.min(ranked.size, fixedEnd + budget / 2);
    int spareCount = Math.max(budget / 10, budget - fixedEnd - following.size);
    int rareCount = Math.min(spareCount / 5, ranked.size - frequentEnd);
    addresses.add(ranked.addresses, 0, fixedEnd);
    frequentOffset =
        addRotating(fixedEnd, frequentEnd, frequentOffset, spareCount - rareCount, addresses);
    rareOffset = addRotating(frequentEnd, ranked.size, rareOffset, rareCount, addresses);
  }

  /** Appends the first {@code maxCount} distinct zones of the ranked addresses. */
  public void collectZones(int maxCount, IntArrayList result) {
    checkRanking();
    rankIfOutdated();
    if (rankedZones.isEmpty()) {
      for (int rank = 0; rank < ranked.size; rank++) {
        int zone = AddressSpace.getZone(ranked.windows[rank].space);
        if (!rankedZones.contains(zone)) {
          rankedZones.add(zone);
        }
      }
    }
    result.add(rankedZones.buffer, 0, Math.min(maxCount, rankedZones.size()));
  }

  public void collectListed(LongArrayList addresses) {
    rankIfOutdated();
    addresses.add(listed.addresses, 0, listed.size);
  }

  /**
   * Appends the addresses that pass {@code isCarried}: of all, or of those that are new or may have
   * become usable since the last call.
   */
  public void collectCarried(boolean isFullScan, LongPredicate isCarried, LongArrayList addresses) {
    checkRanking();
    rankIfOutdated();
    // New keys can make an envelope valid that its channel has refused so far.
    if (isFullScan || scannedKeyVersion != channels.getKeyVersion()) {
      ranked.scannedCount = 0;
    }
    scannedKeyVersion = channels.getKeyVersion();
    following.scannedCount = 0;
    listed.scannedCount = 0;
    local.list.scannedCount = isFullScan ? 0 : local.list.scannedCount;
    List.of(following, ranked, listed, local.list)
        .forEach(list -> list.scanAddresses(isCarried, addresses));
  }

  /** Returns how often the addresses have been ranked, which takes time. */
  public int getRankingCount() {
    return rankingCount;
  }

  /** Makes the checks that cost too much for each lookup. Call it before each encounter. */
  public void checkRanking() {
    outdated |=
        rankingZones != zones.getOwnZones()
            || following.size - following.removedCount > getBudget(Role.PHONE) / 3;
  }

  private void rankIfOutdated() {
    applyRekeys();
    if (outdated
        || rankingPeriod != getPeriod()
        || unranked.size() * CHANNELS_PER_REKEYED_CHANNEL > channels.getListening().size()) {
      rankAddresses();
    } else if (!unranked.isEmpty()) {
      rankNewChains();
    }
  }

  /** Each list keeps its outdated addresses until it is rebuilt, and its user skips them. */
  private void applyRekeys() {
    for (Channel channel; (channel = channels.pollRekeyed()) != null; ) {
      unranked.add(channel);
      if (direct.size <= maxDirectCount) {
        addDirectAddresses(channel);
      }
    }
  }

  /** A full ranking after each handshake would make connecting many contacts quadratic. */
  private void rankNewChains() {
    if (!selectUnrankedChains(unranked, true).isEmpty()) {
      rankAddresses();
      return;
    }
    List<ReceiveChain> chains = selectUnrankedChains(unranked, false);
    unranked.clear();
    int testedCount = TESTS_PER_NEW_CHAIN * chains.size();
    AddressList added = rankChains(chains, testedCount, testedCount);
    for (int rank = 0; rank < added.size; rank++) {
      (rank < testedCount ? following : ranked)
          .add(added.addresses[rank], added.windows[rank], added.indexes[rank]);
    }
    rankedZones.clear();
  }

  /** Returns the chains of lists, or else the others, that the present ranking lacks. */
  private List<ReceiveChain> selectUnrankedChains(Collection<Channel> selected, boolean ofLists) {
    List<ReceiveChain> chains = new ArrayList<>();
    for (Channel channel : selected) {
      for (ReceiveChain chain : channel.getSession().getReceiveChains()) {
        if (channels.isOpen(channel)
            && (chain.kind == ReceiveChain.Kind.LIST) == ofLists
            && chain.enterRanking(rankingCount)) {
          chains.add(chain);
        }
      }
    }
    return chains;
  }

  private AddressList rankChains(List<ReceiveChain> chains, int testedCount, int rankedCount) {
    long untilSeconds = (rankingPeriod + 1) * RANKING_PERIOD_SECONDS - 1;
    long nowSeconds = clock.getNowSeconds();
    List<ReceiveWindow> windows =
        AddressRanking.listWindows(zones, chains, nowSeconds, untilSeconds);
    AddressList list =
        windows.isEmpty()
            ? new AddressList(0)
            : AddressRanking.rank(
                nowSeconds, policy, windows, untilSeconds, testedCount, rankedCount);
    local.addWindows(windows);
    for (ReceiveChain chain : chains) {
      if (chain.kind == ReceiveChain.Kind.RECOVERY) {
        addBackupAddresses(chain, nowSeconds, untilSeconds);
      }
    }
    return list;
  }

  private void addBackupAddresses(ReceiveChain chain, long nowSeconds, long untilSeconds) {
    int lastEpoch = Epochs.getEpoch(untilSeconds + Epochs.CLOCK_SKEW_SECONDS);
    for (int epoch = Epochs.getOldestLiveEpoch(nowSeconds); epoch <= lastEpoch; epoch++) {
      for (int zone : zones.getBackupZones(chain.getChannel(), epoch).toArray()) {
        local.addRange(
            Objects.requireNonNull(chain.getWindow(epoch, zone)),
            0,
            SendChain.RECOVERY_INDEX_COUNT);
      }
    }
  }

  /** Appends a cyclic run of the ranks in [{@code start}, {@code end}); returns the next offset. */
  private int addRotating(int start, int end, int offset, int maxCount, LongArrayList addresses) {
    int size = end - start;
    if (size == 0) {
      return offset;
    }
    int count = Math.min(maxCount, size);
    int first = offset % size;
    int beforeWrapCount = Math.min(count, size - first);
    addresses.add(ranked.addresses, start + first, beforeWrapCount);
    addresses.add(ranked.addresses, start, count - beforeWrapCount);
    return first + count;
  }

  public void collectFollowing(long address, LongArrayList addresses) {
    Match match = find(address);
    if (match != null
        && match.window().chain.kind != ReceiveChain.Kind.LIST
        && !CountMarker.isMarkerIndex(match.index())) {
      int start = following.size;
      extendTestedRange(match.window(), match.index());
      addresses.add(following.addresses, start, following.size - start);
    }
  }

  /** Returns the outstanding address {@code address}, or null. */
  public @Nullable Match find(long address) {
    rankIfOutdated();
    Match match = find(following, address);
    if (match == null) {
      match = find(ranked, address);
    }
    if (match == null) {
      match = find(listed, address);
    }
    if (match == null) {
      match = find(local.list, address);
    }
    return match != null ? match : find(previousFollowing, address);
  }

  /** Records an envelope at an address that stays outstanding. */
  public void markHandled(ReceiveWindow window, int index, long envelopeHash) {
    boolean wasCrowded = window.isCrowded();
    window.markHandled(envelopeHash, index);
    if (!wasCrowded) {
      local.addWindow(window);
    }
  }

  /** Retires an index. The caller saves the channel. */
  public void retire(ReceiveWindow window, int index) {
    local.activateWindow(window);
    window.retire(index);
    long address = window.computeAddress(index);
    ranked.remove(address);
    following.remove(address);
    listed.remove(address);
    extendTestedRange(window, index);
  }

  /**
   * Retires a marker, and tests the indexes around its {@code usedCount}. The caller saves the
   * channel.
   */
  public void retireMarker(ReceiveWindow window, int index, int usedCount) {
    local.activateWindow(window);
    window.retireMarker(index, usedCount);
    extendTestedRange(window, usedCount);
  }

  /** Adds the outstanding indexes around {@code index} to every test until the next ranking. */
  public void extendTestedRange(ReceiveWindow window, int index) {
    if (rankingPeriod < 0 || window.isReusable() || following.size > SendChain.MAX_INDEX_COUNT) {
      return;
    }
    local.extendWindow(window);
    int count =
        Math.min(
            MAX_FOLLOWING_COUNT,
            getBudget(Role.PHONE) / Math.max(1, channels.getListening().size()) + 1);
    int start = Math.max(0, index - count);
    int limit = window.isComplete() ? window.getKnownCount() : SendChain.MAX_INDEX_COUNT;
    int end = Math.min(index + 1 + count, limit);
    for (int next = start; next < end; next++) {
      if ((next < window.getTestedStart() || next >= window.getTestedEnd())
          && !window.isRetired(next)) {
        (window.chain.kind == ReceiveChain.Kind.LIST ? listed : following)
            .add(window.computeAddress(next), window, next);
      }
    }
    if (start <= window.getTestedEnd() && end >= window.getTestedStart()) {
      window.widenTestedRange(start, end);
    } else {
      window.setTestedRange(start, end);
    }
  }

  /** Returns the direct address of every chain, for each epoch that a contact may be in now. */
  public AddressList getDirectAddresses() {
    long period = clock.getNowSeconds() / Epochs.CLOCK_SKEW_SECONDS;
    applyRekeys();
    if (directPeriod != period || direct.size > maxDirectCount) {
      directPeriod = period;
      direct = new AddressList(2 * channels.getListening().size());
      channels.getListening().forEach(this::addDirectAddresses);
      maxDirectCount = 2 * direct.size;
    }
    return direct;
  }

  private void addDirectAddresses(Channel channel) {
    long nowSeconds = clock.getNowSeconds();
    int firstEpoch = Epochs.getEpoch(nowSeconds - Epochs.CLOCK_SKEW_SECONDS);
    int lastEpoch = Epochs.getEpoch(nowSeconds + Epochs.CLOCK_SKEW_SECONDS);
    // Any zone's window has the epoch's direct address; the home zone's is already cached.
    int zone = zones.getSpaceZone(Zones.getHome(zones.getOwnZones()));
    for (ReceiveChain chain : channel.getSession().getReceiveChains()) {
      for (int epoch = chain.getSendingEpoch(firstEpoch);
          epoch <= chain.getSendingEpoch(lastEpoch);
          epoch++) {
        ReceiveWindow window = chain.getWindow(epoch, zone);
        if (window != null && chain.kind != ReceiveChain.Kind.LIST) {
          direct.add(window.getDirectAddress(), window, 0);
        }
      }
    }
  }

  private static @Nullable Match find(AddressList list, long address) {
    int position = list.find(address);
    if (position < 0) {
      return null;
    }
    Match match = new Match(list.windows[position], list.indexes[position]);
    return match.window().isLive() && !match.window().isRetired(match.index()) ? match : null;
  }

  private void rankAddresses() {
    outdated = false;
    rankedZones.clear();
    rankingPeriod = getPeriod();
    rankingCount++;
    unranked.clear();
    rankingZones = zones.getOwnZones();
    previousFollowing = following;
    local = new LocalAddresses(channels.getListening().size());
    following = new AddressList(0);
    // The old ranking need not be in the heap beside the new one.
    ranked = following;
    ranked =
        rankChains(
            selectUnrankedChains(channels.getListening(), false),
            getFixedCount(getBudget(Role.PHONE)),
            getBudget(Role.RELAY));
    List<ReceiveChain> lists = selectUnrankedChains(channels.getListening(), true);
    listed = rankChains(lists, TESTS_PER_LIST * lists.size(), TESTS_PER_LIST * lists.size());
    // A random start keeps a node that restarts often from testing the same part each time.
    frequentOffset = random.nextInt(ranked.size + 1);
    rareOffset = frequentOffset;
  }

  private int getBudget(Role announcer) {
    return policy.getTestBudget(announcer, channels.getListening().size());
  }

  private static int getFixedCount(int budget) {
    return budget - budget / 5;
  }

  private long getPeriod() {
    return clock.getNowSeconds() / RANKING_PERIOD_SECONDS;
  }
}
