package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.driftpost.core.channel.address.AddressShard.Validity;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that this node expects, in shards that are ranked one at a time.
 *
 * <p>A lookup never misses an address: it first ranks whatever is invalid. So that this is little,
 * a host may {@linkplain #enableBackgroundWork rank in the background}.
 */
public final class AddressTable {
  /** The window and index of an address. */
  public record Match(ReceiveWindow window, int index) {}

  /** The addresses of the copies that the node carries. */
  public interface Carried {
    boolean contains(long address);

    /** Passes all, in arrays that {@code action} must not change, with the count in each. */
    void forEachBatch(ObjIntConsumer<long[]> action);
  }

  /** Ranking this many takes under 0.1 s. */
  private static final int MAX_SHARD_CHANNEL_COUNT = 1024;

  /** A query has only the first addresses, so this many alternate between the shards. */
  private static final int INTERLEAVED_COUNT = 512;

  private final AddressingPolicy policy;
  private final ZoneResolver zones;
  private final Channels channels;
  private final List<AddressShard> shards = new ArrayList<>(1);
  private boolean isBackgroundWorkEnabled;
  private int rankingCount;
  private int backgroundStepCount;
  private int scannedKeyVersion;

  public AddressTable(
      NodeClock clock,
      RandomSource random,
      AddressingPolicy policy,
      ZoneResolver zones,
      Channels channels) {
    this.policy = policy;
    this.zones = zones;
    this.channels = channels;
    shards.add(new AddressShard(clock, random, policy, zones, channels));
  }

  /** Appends the addresses to test against one announcement, the likeliest first. */
  public void collectExpected(Role announcer, LongArrayList addresses) {
    checkRanking();
    updateRankings();
    int budget = policy.getTestBudget(announcer, channels.getListening().size());
    int capacity = addresses.size() + budget + budget / 32;
    for (AddressShard shard : shards) {
      capacity += shard.getFollowingCount();
    }
    if (addresses.buffer.length < capacity - budget / 64) {
      // The list's own growth would add a half to an office's 8 MB.
      addresses.buffer = Arrays.copyOf(addresses.buffer, capacity);
    }
    shards.forEach(shard -> shard.collectFollowing(addresses));
    int interleavedRankCount = shards.size() == 1 ? 0 : 1 + INTERLEAVED_COUNT / shards.size();
    for (int rank = 0; rank < interleavedRankCount; rank++) {
      for (AddressShard shard : shards) {
        shard.collectFixed(announcer, rank, addresses);
      }
    }
    shards.forEach(shard -> shard.collectRanked(announcer, interleavedRankCount, addresses));
  }

  /**
   * Appends the outstanding addresses of {@code carried}: all, or those that are new or may have
   * become usable since the last call. While {@link #isIncomplete}, a later call appends them.
   */
  public void collectCarried(boolean isFullScan, Carried carried, LongArrayList addresses) {
    checkRanking();
    // New keys can make an envelope valid that its channel has refused so far.
    if (isFullScan || scannedKeyVersion != channels.getKeyVersion()) {
      shards.forEach(AddressShard::requestFullScan);
    }
    scannedKeyVersion = channels.getKeyVersion();
    if (!isIncomplete()) {
      updateRankings();
      shards.forEach(shard -> shard.collectCarried(carried, addresses));
    }
  }

  public void collectFollowing(long address, LongArrayList addresses) {
    Match match = find(address);
    if (match != null
        && match.window().chain.kind != ReceiveChain.Kind.LIST
        && !CountMarker.isMarkerIndex(match.index())) {
      getShard(match.window()).collectNeighbours(match, addresses);
    }
  }

  /** Returns the outstanding address {@code address}, or null. */
  public @Nullable Match find(long address) {
    updateRankings();
    Match match = null;
    for (int i = 0; match == null && i < shards.size(); i++) {
      match = shards.get(i).find(address);
    }
    return match;
  }

  /** Returns the first index from {@code start} whose address may be outstanding, or the length. */
  public int findFirstCandidate(long[] addresses, int start) {
    updateRankings();
    int end = addresses.length;
    for (AddressShard shard : shards) {
      end = shard.findFirstCandidate(addresses, start, end);
    }
    return end;
  }

  /** Records an envelope at an address that stays outstanding. */
  public void markHandled(ReceiveWindow window, int index, long envelopeHash) {
    getShard(window).markHandled(window, index, envelopeHash);
  }

  /** Retires an index. The caller saves the channel. */
  public void retire(ReceiveWindow window, int index) {
    getShard(window).retire(window, index);
  }

  /**
   * Retires a marker, and tests the indexes around its {@code usedCount}. The caller saves the
   * channel.
   */
  public void retireMarker(ReceiveWindow window, int index, int usedCount) {
    getShard(window).retireMarker(window, index, usedCount);
  }

  /** Adds the outstanding indexes around {@code index} to every test until the next ranking. */
  public void extendTestedRange(ReceiveWindow window, int index) {
    getShard(window).extendTestedRange(window, index);
  }

  /** Returns the direct address of every chain, for each epoch that a contact may be in now. */
  public List<DirectAddresses> listDirectAddresses() {
    applyRekeys();
    List<DirectAddresses> lists = new ArrayList<>(shards.size());
    for (AddressShard shard : shards) {
      if (!isUsable(shard.getDirectValidity())) {
        shard.rebuildDirectAddresses();
      }
      lists.add(shard.getDirectAddresses());
    }
    return lists;
  }

  /** Returns how often a shard has been ranked, which takes time. */
  public int getRankingCount() {
    return rankingCount;
  }

  /** Makes the checks that cost too much for each lookup. Call it before each encounter. */
  public void checkRanking() {
    int ownZones = zones.getOwnZones();
    shards.forEach(shard -> shard.checkRanking(ownZones));
  }

  /**
   * Lets lookups use stale shards, if there are several. The host must then call {@link
   * #runBackgroundStep} for as long as {@link #hasBackgroundWork}.
   */
  public void enableBackgroundWork() {
    isBackgroundWorkEnabled = true;
  }

  public boolean hasBackgroundWork() {
    return isIncomplete() || (usesBackgroundWork() && findShardIndex(Validity.STALE) >= 0);
  }

  /** Returns whether the next lookup would have to do background work first, as after a start. */
  public boolean isIncomplete() {
    if (!usesBackgroundWork()) {
      return false;
    }
    applyRekeys();
    return findShardIndex(Validity.INVALID) >= 0
        || shards.stream().mapToInt(AddressShard::getUnrankedCount).sum() > MAX_SHARD_CHANNEL_COUNT;
  }

  /** Updates at most one shard. Those without which the table is incomplete come first. */
  public void runBackgroundStep() {
    if (!hasBackgroundWork()) {
      return;
    }
    backgroundStepCount++;
    int index = findShardIndex(Validity.INVALID);
    if (index < 0 && isIncomplete()) {
      do {
        index++;
      } while (shards.get(index).getUnrankedCount() == 0);
    }
    index = index < 0 ? findShardIndex(Validity.STALE) : index;
    AddressShard shard = shards.get(index);
    if (shard.getRankingValidity() != Validity.CURRENT || !shard.tryRankNewChains()) {
      rankOrSplit(index);
    } else if (shard.getDirectValidity() != Validity.CURRENT) {
      shard.rebuildDirectAddresses();
    }
  }

  /** Returns a number that changes when background work may have added addresses. */
  public int getBackgroundStepCount() {
    return backgroundStepCount;
  }

  private boolean usesBackgroundWork() {
    return isBackgroundWorkEnabled
        && (shards.size() > 1 || channels.getListening().size() > MAX_SHARD_CHANNEL_COUNT);
  }

  private boolean isUsable(Validity validity) {
    return validity == Validity.CURRENT || (validity == Validity.STALE && usesBackgroundWork());
  }

  /** Returns the first shard whose ranking or direct addresses have {@code validity}, or -1. */
  private int findShardIndex(Validity validity) {
    for (int index = 0; index < shards.size(); index++) {
      AddressShard shard = shards.get(index);
      if (shard.getRankingValidity() == validity || shard.getDirectValidity() == validity) {
        return index;
      }
    }
    return -1;
  }

  private void updateRankings() {
    applyRekeys();
    for (int index = 0; index < shards.size(); index++) {
      while (!isUsable(shards.get(index).getRankingValidity())
          || !shards.get(index).tryRankNewChains()) {
        rankOrSplit(index);
      }
    }
  }

  private void applyRekeys() {
    for (Channel channel; (channel = channels.pollRekeyed()) != null; ) {
      getShard(channel).addRekeyed(channel);
    }
  }

  private void rankOrSplit(int index) {
    AddressShard shard = shards.get(index);
    List<Channel> members = shard.selectChannels(channels.getListening());
    if (members.size() <= MAX_SHARD_CHANNEL_COUNT) {
      shard.rankAddresses(members, ++rankingCount);
    } else {
      shards.remove(index);
      shards.addAll(index, shard.splitChannels());
    }
  }

  private AddressShard getShard(ReceiveWindow window) {
    return getShard(window.chain.getChannel());
  }

  private AddressShard getShard(Channel channel) {
    int index = 0;
    while (!shards.get(index).includesChannel(channel)) {
      index++;
    }
    return shards.get(index);
  }
}
