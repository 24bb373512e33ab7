package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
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

  /** The addresses of the copies that the node carries. */
  public interface Carried {
    boolean contains(long address);

    void forEach(LongConsumer action);
  }

  /** Divides the day, so that a new epoch always starts a new ranking. */
  private static final int RANKING_PERIOD_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** The most indexes on each side of a match that become part of every test. */
  private static final int MAX_FOLLOWING_COUNT = 16;

  private static final int TESTS_PER_LIST = 128;

  /** New chains are ranked by themselves if at most one channel in this many has any. */
  private static final int CHANNELS_PER_REKEYED_CHANNEL = 64;

  private static final int TESTS_PER_NEW_CHAIN = 6;

  /** With more channels, an idle window's keys are derived again when they are needed. */
  private static final int MAX_CACHED_CHANNEL_COUNT = 8192;

  /** The first indexes that are recognized in the epochs of a sender whose clock is ahead. */
  private static final int FUTURE_INDEX_COUNT = 4;

  private static final int RETIRED_FILTER_SIZE = 1 << 11;

  /** Indexes of a window that were added between two rankings. */
  private record Extension(ReceiveWindow window, IntArrayList indexes) {}

  private final NodeClock clock;
  private final RandomSource random;
  private final AddressingPolicy policy;
  private final ZoneResolver zones;
  private final Channels channels;
  private AddressIndex addressIndex = new AddressIndex();
  private LocalIndexes local = new LocalIndexes(0);
  private LongArrayList ranked = new LongArrayList(0);
  private LongArrayList following = new LongArrayList(0);

  /** The next ranking keeps them in its index: a reply to an open request may still name one. */
  private final List<Extension> followingExtensions = new ArrayList<>(0);

  /** The delivered addresses that the two lists may still have. */
  private LongHashSet retired = new LongHashSet(0);

  /** The addresses that were added since the last scan of the copies; null after a ranking. */
  private @Nullable LongArrayList unscanned;

  private DirectAddresses direct = new DirectAddresses();

  private long rankingPeriod = -1;
  private final Set<Channel> unranked = new LinkedHashSet<>();
  private int rankingCount;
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
    removeRetired();
    int budget = getBudget(announcer);
    int capacity = addresses.size() + following.size() + budget + budget / 32;
    if (addresses.buffer.length < capacity - budget / 64) {
      // The list's own growth would add a half to an office's 8 MB.
      addresses.buffer = Arrays.copyOf(addresses.buffer, capacity);
    }
    addresses.add(following.buffer, 0, following.size());
    // Three tiers: every time, about every fourth time, and as often as the rest of the budget
    // allows.
    int fixedEnd = Math.min(ranked.size(), getFixedCount(budget));
    int frequentEnd = Math.min(ranked.size(), fixedEnd + budget / 2);
    int spareCount = Math.max(budget / 10, budget - fixedEnd - following.size());
    int rareCount = Math.min(spareCount / 5, ranked.size() - frequentEnd);
    addresses.add(ranked.buffer, 0, fixedEnd);
    frequentOffset =
        addRotating(fixedEnd, frequentEnd, frequentOffset, spareCount - rareCount, addresses);
    rareOffset = addRotating(frequentEnd, ranked.size(), rareOffset, rareCount, addresses);
  }

  private void removeRetired() {
    if (!retired.isEmpty()) {
      // The lists of an office have over a million addresses, and one load rejects nearly all.
      boolean[] filter = new boolean[RETIRED_FILTER_SIZE];
      for (long address : retired.toArray()) {
        filter[(int) address & (RETIRED_FILTER_SIZE - 1)] = true;
      }
      List.of(following, ranked).forEach(list -> removeRetired(list, filter));
      retired = new LongHashSet(0);
    }
  }

  private void removeRetired(LongArrayList list, boolean[] filter) {
    long[] addresses = list.buffer;
    int keptCount = 0;
    for (int position = 0, size = list.size(); position < size; position++) {
      long address = addresses[position];
      if (!filter[(int) address & (RETIRED_FILTER_SIZE - 1)] || !retired.contains(address)) {
        addresses[keptCount++] = address;
      }
    }
    list.elementsCount = keptCount;
  }

  /**
   * Appends the outstanding addresses of {@code carried}: all, or those that are new or may have
   * become usable since the last call.
   */
  public void collectCarried(boolean isFullScan, Carried carried, LongArrayList addresses) {
    checkRanking();
    rankIfOutdated();
    LongConsumer collector =
        address -> {
          if (addressIndex.find(address) != null) {
            addresses.add(address);
          }
        };
    // New keys can make an envelope valid that its channel has refused so far.
    if (isFullScan || unscanned == null || scannedKeyVersion != channels.getKeyVersion()) {
      carried.forEach(collector);
    } else {
      for (LongArrayList list : List.of(following, unscanned)) {
        Arrays.stream(list.buffer, 0, list.size()).filter(carried::contains).forEach(collector);
      }
    }
    scannedKeyVersion = channels.getKeyVersion();
    unscanned = new LongArrayList(0);
  }

  /** Returns how often the addresses have been ranked, which takes time. */
  public int getRankingCount() {
    return rankingCount;
  }

  /** Makes the checks that cost too much for each lookup. Call it before each encounter. */
  public void checkRanking() {
    outdated |=
        rankingZones != zones.getOwnZones()
            || following.size() - retired.size() > getBudget(Role.PHONE) / 3;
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
      if (direct.getSize() <= maxDirectCount) {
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
    LongArrayList added = rankChains(chains, testedCount, testedCount);
    int followingCount = Math.min(testedCount, added.size());
    following.add(added.buffer, 0, followingCount);
    ranked.add(added.buffer, followingCount, added.size() - followingCount);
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

  private LongArrayList rankChains(List<ReceiveChain> chains, int testedCount, int rankedCount) {
    if (chains.isEmpty()) {
      return new LongArrayList(0);
    }
    long untilSeconds = (rankingPeriod + 1) * RANKING_PERIOD_SECONDS - 1;
    long middleSeconds = (clock.getNowSeconds() + untilSeconds) / 2;
    unscanned = null;
    LongArrayList addresses =
        new AddressRanking(middleSeconds, policy, testedCount, rankedCount)
            .rank(
                action -> chains.forEach(chain -> forEachWindow(chain, untilSeconds, action)),
                local,
                addressIndex);
    for (ReceiveChain chain : chains) {
      if (chain.kind == ReceiveChain.Kind.RECOVERY) {
        addBackupAddresses(chain, untilSeconds);
      } else if (chain.kind == ReceiveChain.Kind.FINAL) {
        addFutureAddresses(chain, untilSeconds);
      }
    }
    return addresses;
  }

  /** Passes the windows in which {@code chain} can have an envelope until {@code untilSeconds}. */
  private void forEachWindow(
      ReceiveChain chain, long untilSeconds, Consumer<ReceiveWindow> action) {
    // A sender that has used today's recovery addresses goes on to tomorrow's.
    int lastEpoch =
        chain.kind.isPermanent()
            ? Epochs.getEpoch(untilSeconds) + 1
            : Epochs.getEpoch(untilSeconds + Epochs.CLOCK_SKEW_SECONDS);
    for (int epoch = chain.getSendingEpoch(Epochs.getOldestLiveEpoch(clock.getNowSeconds()));
        epoch <= chain.getSendingEpoch(lastEpoch);
        epoch++) {
      for (int zone : zones.getReceivingZones(chain.getChannel().getSender(), epoch).toArray()) {
        ReceiveWindow window = chain.getWindow(epoch, zone);
        if (window != null) {
          action.accept(window);
        }
      }
    }
    limitCache(chain);
  }

  /** A dropped window forgets its tested range, so that a match may add an address twice. */
  private void limitCache(ReceiveChain chain) {
    if (channels.getListening().size() > MAX_CACHED_CHANNEL_COUNT) {
      chain.dropIdleWindows();
    }
  }

  private void addBackupAddresses(ReceiveChain chain, long untilSeconds) {
    int lastEpoch = Epochs.getEpoch(untilSeconds + Epochs.CLOCK_SKEW_SECONDS);
    for (int epoch = Epochs.getOldestLiveEpoch(clock.getNowSeconds());
        epoch <= lastEpoch;
        epoch++) {
      for (int zone : zones.getBackupZones(chain.getChannel(), epoch).toArray()) {
        addAddresses(
            Objects.requireNonNull(chain.getWindow(epoch, zone)),
            (window, indexes) ->
                LocalIndexes.collectRange(window, 0, SendChain.RECOVERY_INDEX_COUNT, indexes));
      }
    }
  }

  /** They are too unlikely for the test budget, and are found when their envelopes arrive. */
  private void addFutureAddresses(ReceiveChain chain, long untilSeconds) {
    int rankedEpoch =
        chain.getSendingEpoch(Epochs.getEpoch(untilSeconds + Epochs.CLOCK_SKEW_SECONDS));
    int lastEpoch = Epochs.getEpoch(untilSeconds + Epochs.MAX_FUTURE_SECONDS);
    for (int epoch = rankedEpoch + 1; epoch <= lastEpoch; epoch++) {
      for (int zone : zones.getReceivingZones(chain.getChannel(), epoch).toArray()) {
        ReceiveWindow window = chain.getWindow(epoch, zone);
        if (window != null) {
          window.setLocalEnd(0);
          int end = window.getKnownCount() + FUTURE_INDEX_COUNT;
          addAddresses(
              window,
              (unused, indexes) ->
                  LocalIndexes.collectRange(
                      window, Math.max(0, end - 2 * FUTURE_INDEX_COUNT), end, indexes));
        }
      }
    }
    limitCache(chain);
  }

  /** Makes the indexes that {@code selector} appends known to {@link #find} and the next scan. */
  private void addAddresses(
      ReceiveWindow window, BiConsumer<ReceiveWindow, IntArrayList> selector) {
    IntArrayList indexes = new IntArrayList();
    selector.accept(window, indexes);
    long[] addresses = addressIndex.add(window, indexes);
    if (unscanned != null) {
      unscanned.add(addresses);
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
    addresses.add(ranked.buffer, start + first, beforeWrapCount);
    addresses.add(ranked.buffer, start, count - beforeWrapCount);
    return first + count;
  }

  public void collectFollowing(long address, LongArrayList addresses) {
    Match match = find(address);
    if (match != null
        && match.window().chain.kind != ReceiveChain.Kind.LIST
        && !CountMarker.isMarkerIndex(match.index())) {
      int start = following.size();
      extendTestedRange(match.window(), match.index());
      addresses.add(following.buffer, start, following.size() - start);
    }
  }

  /** Returns the outstanding address {@code address}, or null. */
  public @Nullable Match find(long address) {
    rankIfOutdated();
    return addressIndex.find(address);
  }

  /** Records an envelope at an address that stays outstanding. */
  public void markHandled(ReceiveWindow window, int index, long envelopeHash) {
    boolean wasCrowded = window.isCrowded();
    window.markHandled(envelopeHash, index);
    if (!wasCrowded) {
      addAddresses(window, local::collectAll);
    }
  }

  /** Retires an index. The caller saves the channel. */
  public void retire(ReceiveWindow window, int index) {
    addAddresses(window, local::collectLaterMarkers);
    window.retire(index);
    retired.add(window.computeAddress(index));
    extendTestedRange(window, index);
  }

  /**
   * Retires a marker, and tests the indexes around its {@code usedCount}. The caller saves the
   * channel.
   */
  public void retireMarker(ReceiveWindow window, int index, int usedCount) {
    addAddresses(window, local::collectLaterMarkers);
    window.retireMarker(index, usedCount);
    extendTestedRange(window, usedCount);
  }

  /** Adds the outstanding indexes around {@code index} to every test until the next ranking. */
  public void extendTestedRange(ReceiveWindow window, int index) {
    if (rankingPeriod < 0 || window.isReusable() || following.size() > SendChain.MAX_INDEX_COUNT) {
      return;
    }
    addAddresses(window, local::collectLookahead);
    int count =
        Math.min(
            MAX_FOLLOWING_COUNT,
            getBudget(Role.PHONE) / Math.max(1, channels.getListening().size()) + 1);
    int start = Math.max(0, index - count);
    int limit = window.isComplete() ? window.getKnownCount() : SendChain.MAX_INDEX_COUNT;
    int end = Math.min(index + 1 + count, limit);
    IntArrayList added = new IntArrayList();
    LocalIndexes.collectRange(window, start, end, added);
    added.removeAll((int next) -> next >= window.getTestedStart() && next < window.getTestedEnd());
    if (window.chain.kind == ReceiveChain.Kind.LIST) {
      addAddresses(window, (unused, indexes) -> indexes.addAll(added));
    } else if (!added.isEmpty()) {
      following.add(addressIndex.add(window, added));
      followingExtensions.add(new Extension(window, added));
    }
    if (start <= window.getTestedEnd() && end >= window.getTestedStart()) {
      window.widenTestedRange(start, end);
    } else {
      window.setTestedRange(start, end);
    }
  }

  /** Returns the direct address of every chain, for each epoch that a contact may be in now. */
  public DirectAddresses getDirectAddresses() {
    long period = clock.getNowSeconds() / Epochs.CLOCK_SKEW_SECONDS;
    applyRekeys();
    if (directPeriod != period || direct.getSize() > maxDirectCount) {
      directPeriod = period;
      direct = new DirectAddresses();
      channels.getListening().forEach(this::addDirectAddresses);
      maxDirectCount = 2 * direct.getSize();
    }
    return direct;
  }

  private void addDirectAddresses(Channel channel) {
    long nowSeconds = clock.getNowSeconds();
    int firstEpoch = Epochs.getEpoch(nowSeconds - Epochs.CLOCK_SKEW_SECONDS);

    // Any zone's window has the epoch's direct address; the home zone's is already cached.
    int zone = zones.getSpaceZone(Zones.getHome(zones.getOwnZones()));
    for (ReceiveChain chain : channel.getSession().getReceiveChains()) {
      int leadSeconds =
          chain.kind == ReceiveChain.Kind.FINAL
              ? Epochs.MAX_FUTURE_SECONDS
              : Epochs.CLOCK_SKEW_SECONDS;
      int lastEpoch = Epochs.getEpoch(nowSeconds + leadSeconds);
      for (int epoch = chain.getSendingEpoch(firstEpoch);
          epoch <= chain.getSendingEpoch(lastEpoch);
          epoch++) {
        ReceiveWindow window = chain.getWindow(epoch, zone);
        if (window != null && chain.kind != ReceiveChain.Kind.LIST) {
          direct.add(window);
        }
      }
      limitCache(chain);
    }
  }

  private void rankAddresses() {
    outdated = false;
    rankingPeriod = getPeriod();
    rankingCount++;
    unranked.clear();
    rankingZones = zones.getOwnZones();
    addressIndex = new AddressIndex();
    local = new LocalIndexes(channels.getListening().size());
    retired = new LongHashSet(0);
    following = new LongArrayList(0);
    // The old ranking need not be in the heap beside the new one.
    ranked = following;
    ranked =
        rankChains(
            selectUnrankedChains(channels.getListening(), false),
            getFixedCount(getBudget(Role.PHONE)),
            getBudget(Role.RELAY));
    List<ReceiveChain> lists = selectUnrankedChains(channels.getListening(), true);
    int listedCount = TESTS_PER_LIST * lists.size();
    // They are only indexed, because a request for one would show that its holder is on the list.
    rankChains(lists, listedCount, listedCount);
    for (Extension extension : followingExtensions) {
      if (extension.window().isLive()) {
        extension.indexes().removeAll((int index) -> index < extension.window().getLocalEnd());
        addressIndex.add(extension.window(), extension.indexes());
      }
    }
    followingExtensions.clear();
    // A random start keeps a node that restarts often from testing the same part each time.
    frequentOffset = random.nextInt(ranked.size() + 1);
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
