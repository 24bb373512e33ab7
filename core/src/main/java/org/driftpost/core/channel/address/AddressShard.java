package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.BitMixer;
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
import java.util.stream.Collectors;
import org.driftpost.core.channel.address.AddressTable.Carried;
import org.driftpost.core.channel.address.AddressTable.Match;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The expected addresses of the channels whose ID hashes share a prefix. Such channels are a random
 * sample of all, so the shard's share of the test budget reaches about as deep as one ranking of
 * all would. The ranking is cached for hours; in between, a match adds its neighbours, a handshake
 * adds its chains, and a delivery removes its address.
 */
final class AddressShard {
  /** The state of a cached ranking or list of direct addresses. */
  enum Validity {
    CURRENT,

    /** It is due to be rebuilt, but lacks no address that a sender may use now. */
    STALE,

    INVALID
  }

  /** Divides the day, so that a new epoch always starts a new ranking. */
  private static final int RANKING_PERIOD_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** A cache outlasts its period by this much, a twelfth of the clock skew that it covers. */
  private static final int GRACE_SECONDS = Epochs.CLOCK_SKEW_SECONDS / 12;

  /** The most indexes on each side of a match that become part of every test. */
  private static final int MAX_FOLLOWING_COUNT = 16;

  /** A phone's list is usually shorter, and so needs no memory for a set. */
  private static final int MAX_UNCHECKED_FOLLOWING_COUNT = 1024;

  private static final int TESTS_PER_LIST = 128;

  /** New chains are ranked by themselves if at most one channel in this many has any. */
  private static final int CHANNELS_PER_REKEYED_CHANNEL = 64;

  private static final int TESTS_PER_NEW_CHAIN = 6;

  /** After more rekeyed channels at once, the direct addresses are rebuilt and not extended. */
  private static final int MAX_DIRECT_ADDITION_COUNT = 64;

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
  private final LocalIndexes local;

  /** The shard has the channels whose hashes have these lowest {@link #depth} bits. */
  private final long hashPrefix;

  private final int depth;
  private AddressIndex addressIndex = new AddressIndex();
  private LongArrayList ranked = new LongArrayList(0);
  private LongArrayList following = new LongArrayList(0);

  /** The addresses of {@link #following}, once that is long. */
  private @Nullable LongHashSet followingSet;

  /** The next ranking keeps them in its index: a reply to an open request may still name one. */
  private final List<Extension> followingExtensions = new ArrayList<>(0);

  /** The delivered addresses that the two lists may still have. */
  private LongHashSet retired = new LongHashSet(0);

  /** The addresses that were added since the last scan of the copies; null after a ranking. */
  private @Nullable LongArrayList unscanned;

  private DirectAddresses direct = new DirectAddresses();

  private long rankingPeriod = -1;
  private final Set<Channel> unranked = new LinkedHashSet<>();
  private int rankingNumber;
  private int rankingZones;
  private boolean areZonesChanged;
  private boolean hasManyFollowing;
  private long directPeriod = -1;
  private int maxDirectCount = -1;
  private int frequentOffset;
  private int rareOffset;

  /** Creates a shard of all channels. */
  AddressShard(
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
    local = new LocalIndexes();
    hashPrefix = 0;
    depth = 0;
  }

  private AddressShard(AddressShard parent, long bit) {
    clock = parent.clock;
    random = parent.random;
    policy = parent.policy;
    zones = parent.zones;
    channels = parent.channels;
    local = parent.local.createSibling();
    hashPrefix = parent.hashPrefix | bit << parent.depth;
    depth = parent.depth + 1;
    parent.followingExtensions.stream()
        .filter(extension -> includesChannel(extension.window().chain.getChannel()))
        .forEach(followingExtensions::add);
  }

  /** Returns the two unranked shards that replace this one. */
  List<AddressShard> splitChannels() {
    local.reset(0);
    return List.of(new AddressShard(this, 0), new AddressShard(this, 1));
  }

  boolean includesChannel(Channel channel) {
    return (BitMixer.mix64(channel.getId()) & ((1L << depth) - 1)) == hashPrefix;
  }

  List<Channel> selectChannels(Collection<Channel> candidates) {
    return candidates.stream().filter(this::includesChannel).collect(Collectors.toList());
  }

  int getFollowingCount() {
    return following.size();
  }

  /** Appends the addresses that follow a match. Call it before the other two collectors. */
  void collectFollowing(LongArrayList addresses) {
    removeRetired();
    addresses.add(following.buffer, 0, following.size());
  }

  /** Appends the address at {@code rank}, if that is part of every test. */
  void collectFixed(Role announcer, int rank, LongArrayList addresses) {
    if (rank < getFixedEnd(getBudget(announcer))) {
      addresses.add(ranked.get(rank));
    }
  }

  /**
   * Appends three tiers: the fixed ranks from {@code firstRank}, those that are tested about every
   * fourth time, and those that are tested as often as the rest of the budget allows.
   */
  void collectRanked(Role announcer, int firstRank, LongArrayList addresses) {
    int budget = getBudget(announcer);
    int fixedEnd = getFixedEnd(budget);
    int frequentEnd = Math.min(ranked.size(), fixedEnd + budget / 2);
    int spareCount = Math.max(budget / 10, budget - fixedEnd - following.size());
    int rareCount = Math.min(spareCount / 5, ranked.size() - frequentEnd);
    int start = Math.min(firstRank, fixedEnd);
    addresses.add(ranked.buffer, start, fixedEnd - start);
    frequentOffset =
        addRotating(fixedEnd, frequentEnd, frequentOffset, spareCount - rareCount, addresses);
    rareOffset = addRotating(frequentEnd, ranked.size(), rareOffset, rareCount, addresses);
  }

  private int getFixedEnd(int budget) {
    return Math.min(ranked.size(), getFixedCount(budget));
  }

  private void removeRetired() {
    if (!retired.isEmpty()) {
      // One load rejects nearly all addresses.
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

  void requestFullScan() {
    unscanned = null;
  }

  /** Appends the outstanding addresses of {@code carried} that are new since the last call. */
  void collectCarried(Carried carried, LongArrayList addresses) {
    AddressIndex index = addressIndex;
    if (unscanned == null) {
      carried.forEachBatch((batch, count) -> index.collectOutstanding(batch, count, addresses));
    } else {
      for (LongArrayList list : List.of(following, unscanned)) {
        long[] batch =
            Arrays.stream(list.buffer, 0, list.size()).filter(carried::contains).toArray();
        index.collectOutstanding(batch, batch.length, addresses);
      }
    }
    unscanned = new LongArrayList(0);
  }

  /** Makes the checks that cost too much for each lookup. */
  void checkRanking(int ownZones) {
    areZonesChanged |= rankingZones != ownZones;
    hasManyFollowing |= following.size() - retired.size() > getBudget(Role.PHONE) / 3;
  }

  /** New chains do not count unless they are many: {@link #tryRankNewChains} adds them. */
  Validity getRankingValidity() {
    if (areZonesChanged
        || unranked.size() * CHANNELS_PER_REKEYED_CHANNEL > channels.getListening().size()) {
      return Validity.INVALID;
    }
    Validity validity = getValidity(rankingPeriod, RANKING_PERIOD_SECONDS);
    return validity == Validity.CURRENT && hasManyFollowing ? Validity.STALE : validity;
  }

  Validity getDirectValidity() {
    return direct.getSize() > maxDirectCount
        ? Validity.INVALID
        : getValidity(directPeriod, Epochs.CLOCK_SKEW_SECONDS);
  }

  private Validity getValidity(long period, int periodSeconds) {
    long ageSeconds = clock.getNowSeconds() - period * periodSeconds;
    if (period < 0 || ageSeconds < 0 || ageSeconds >= periodSeconds + GRACE_SECONDS) {
      return Validity.INVALID;
    }
    return ageSeconds < periodSeconds ? Validity.CURRENT : Validity.STALE;
  }

  int getUnrankedCount() {
    return unranked.size();
  }

  /** Each list keeps its outdated addresses until it is rebuilt, and its user skips them. */
  void addRekeyed(Channel channel) {
    unranked.add(channel);
    if (unranked.size() > MAX_DIRECT_ADDITION_COUNT) {
      maxDirectCount = -1;
    } else if (direct.getSize() <= maxDirectCount) {
      addDirectAddresses(channel);
    }
  }

  /**
   * A full ranking after each handshake would make connecting many contacts quadratic. Returns
   * false if the new chains need one all the same.
   */
  boolean tryRankNewChains() {
    if (unranked.isEmpty()) {
      return true;
    }
    if (!selectUnrankedChains(unranked, true).isEmpty()) {
      return false;
    }
    List<ReceiveChain> chains = selectUnrankedChains(unranked, false);
    unranked.clear();
    int testedCount = TESTS_PER_NEW_CHAIN * chains.size();
    LongArrayList added = rankChains(chains, testedCount, testedCount);
    int followingCount = Math.min(testedCount, added.size());
    following.add(added.buffer, 0, followingCount);
    ranked.add(added.buffer, followingCount, added.size() - followingCount);
    return true;
  }

  /** Returns the chains of lists, or else the others, that the present ranking lacks. */
  private List<ReceiveChain> selectUnrankedChains(Collection<Channel> selected, boolean ofLists) {
    List<ReceiveChain> chains = new ArrayList<>();
    for (Channel channel : selected) {
      for (ReceiveChain chain : channel.getSession().getReceiveChains()) {
        if (channels.isOpen(channel)
            && (chain.kind == ReceiveChain.Kind.LIST) == ofLists
            && chain.enterRanking(rankingNumber)) {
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

  /** Appends the further addresses that are worth a test because {@code match} matched. */
  void collectNeighbours(Match match, LongArrayList addresses) {
    int start = following.size();
    extendTestedRange(match.window(), match.index());
    addresses.add(following.buffer, start, following.size() - start);
  }

  @Nullable Match find(long address) {
    return addressIndex.find(address);
  }

  /** Returns the first index of the range whose address {@link #find} may find, or {@code end}. */
  int findFirstCandidate(long[] addresses, int start, int end) {
    int index = start;
    while (index < end && !addressIndex.mayContain(addresses[index])) {
      index++;
    }
    return index;
  }

  void markHandled(ReceiveWindow window, int index, long envelopeHash) {
    boolean wasCrowded = window.isCrowded();
    window.markHandled(envelopeHash, index);
    if (!wasCrowded) {
      addAddresses(window, local::collectAll);
    }
  }

  void retire(ReceiveWindow window, int index) {
    addAddresses(window, local::collectLaterMarkers);
    window.retire(index);
    retired.add(window.computeAddress(index));
    extendTestedRange(window, index);
  }

  void retireMarker(ReceiveWindow window, int index, int usedCount) {
    addAddresses(window, local::collectLaterMarkers);
    window.retireMarker(index, usedCount);
    extendTestedRange(window, usedCount);
  }

  void extendTestedRange(ReceiveWindow window, int index) {
    if (rankingPeriod < 0 || window.isReusable() || following.size() > SendChain.MAX_INDEX_COUNT) {
      return;
    }
    addAddresses(window, local::collectLookahead);
    int count =
        Math.min(
            MAX_FOLLOWING_COUNT,
            getNodeBudget(Role.PHONE) / Math.max(1, channels.getListening().size()) + 1);
    int start = Math.max(0, index - count);
    int limit = window.isComplete() ? window.getKnownCount() : SendChain.MAX_INDEX_COUNT;
    int end = Math.min(index + 1 + count, limit);
    IntArrayList added = new IntArrayList();
    LocalIndexes.collectRange(window, start, end, added);
    added.removeAll((int next) -> next >= window.getTestedStart() && next < window.getTestedEnd());
    if (window.chain.kind == ReceiveChain.Kind.LIST) {
      addAddresses(window, (unused, indexes) -> indexes.addAll(added));
    } else if (!added.isEmpty()) {
      addFollowing(window, added);
    }
    if (start <= window.getTestedEnd() && end >= window.getTestedStart()) {
      window.widenTestedRange(start, end);
    } else {
      window.setTestedRange(start, end);
    }
  }

  /**
   * A window has one tested range, so matches in two places of a burst add each other's neighbours
   * again, which match again. A long list therefore takes no address twice.
   */
  private void addFollowing(ReceiveWindow window, IntArrayList indexes) {
    if (followingSet == null && following.size() > MAX_UNCHECKED_FOLLOWING_COUNT) {
      followingSet = new LongHashSet(following);
    }
    IntArrayList added = indexes;
    if (followingSet != null) {
      added = new IntArrayList(0);
      long[] addresses = window.computeAddresses(indexes.toArray());
      for (int i = 0; i < addresses.length; i++) {
        if (followingSet.add(addresses[i])) {
          added.add(indexes.get(i));
        }
      }
    }
    if (!added.isEmpty()) {
      following.add(addressIndex.add(window, added));
      followingExtensions.add(new Extension(window, added));
    }
  }

  DirectAddresses getDirectAddresses() {
    return direct;
  }

  void rebuildDirectAddresses() {
    directPeriod = clock.getNowSeconds() / Epochs.CLOCK_SKEW_SECONDS;
    direct = new DirectAddresses();
    selectChannels(channels.getListening()).forEach(this::addDirectAddresses);
    maxDirectCount = 2 * direct.getSize();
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

  /** Ranks {@code members}, which are the shard's channels. No two rankings share a number. */
  void rankAddresses(List<Channel> members, int number) {
    areZonesChanged = false;
    hasManyFollowing = false;
    rankingPeriod = clock.getNowSeconds() / RANKING_PERIOD_SECONDS;
    rankingNumber = number;
    unranked.clear();
    rankingZones = zones.getOwnZones();
    addressIndex = new AddressIndex();
    local.reset(channels.getListening().size());
    retired = new LongHashSet(0);
    following = new LongArrayList(0);
    followingSet = null;
    // The old ranking need not be in the heap beside the new one.
    ranked = following;
    ranked =
        rankChains(
            selectUnrankedChains(members, false),
            getFixedCount(getBudget(Role.PHONE)),
            getBudget(Role.RELAY));
    List<ReceiveChain> lists = selectUnrankedChains(members, true);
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
    return (int) ((long) getNodeBudget(announcer) >> depth);
  }

  private int getNodeBudget(Role announcer) {
    return policy.getTestBudget(announcer, channels.getListening().size());
  }

  private static int getFixedCount(int budget) {
    return budget - budget / 5;
  }
}
