package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Counts the inbox's bytes, and selects what a full inbox gives up. Each decision takes amortized
 * logarithmic time, so a full inbox costs no scan for each envelope that waits.
 */
final class InboxQuota {
  /** The inbox's share of the store, and one device's share of the inbox. */
  private static final double STORE_SHARE = 0.5;

  private static final double DEVICE_SHARE = 0.75;

  /** In a full inbox, expired entries without a text take at most one part in this many. */
  private static final int TOMBSTONE_QUOTA_DIVISOR = 8;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Cursors cursors;
  private long usedBytes;

  /**
   * By device: the bytes of its pinned entries, and its messages and open alarms in the reserve.
   */
  private final LongLongHashMap pinnedBytes = new LongLongHashMap(0);

  private final LongIntHashMap reserveCounts = new LongIntHashMap(0);
  private final LongIntHashMap alarmReserveCounts = new LongIntHashMap(0);

  // An entry is pinned unless it is released or an expired tombstone. Those that have been deleted
  // or removed leave the queues lazily.
  private final PriorityQueue<InboxEntry> released =
      new PriorityQueue<>(1, Comparator.comparingLong(InboxEntry::getListNumber));
  private final PriorityQueue<InboxEntry> awaitingExpiry =
      new PriorityQueue<>(1, Comparator.comparingLong(InboxEntry::getExpirySeconds));
  private final ArrayDeque<InboxEntry> expiredTombstones = new ArrayDeque<>(0);
  private long releasedBytes;
  private long expiredTombstoneBytes;

  InboxQuota(ChannelStore store, NodeClock clock, Cursors cursors) {
    this.store = store;
    this.clock = clock;
    this.cursors = cursors;
  }

  /** Counts a stored entry. Call {@link #subtract} before it changes, and this again after. */
  void add(InboxEntry entry) {
    boolean isExpired =
        entry.getExpirySeconds() <= clock.getEvictionSeconds(Envelope.MAX_TTL_SECONDS);
    boolean awaitsExpiry =
        !isExpired
            && !entry.hasAnyFlag(InboxEntry.OPEN_ALARM)
            && (!entry.isListed()
                || (entry.isConsumed()
                    && entry.hasAnyFlag(InboxEntry.POSSIBLE_DUPLICATE)
                    && !entry.hasAnyFlag(InboxEntry.RETURNED)));
    InboxEntry.Claim previous = entry.getClaim();
    InboxEntry.Claim claim;
    if (awaitsExpiry) {
      claim = InboxEntry.Claim.UNTIL_EXPIRY;
    } else if (!entry.isListed()) {
      claim = InboxEntry.Claim.EXPIRED_TOMBSTONE;
    } else {
      claim =
          entry.isConsumed()
                  && !entry.hasAnyFlag(InboxEntry.OPEN_ALARM)
                  && !cursors.isHeld(entry.getListNumber())
              ? InboxEntry.Claim.RELEASED
              : InboxEntry.Claim.PINNED;
    }
    entry.setClaim(claim);
    if (previous == InboxEntry.Claim.RELEASED && claim == InboxEntry.Claim.PINNED) {
      // The end of its hold queues it again.
      released.remove(entry);
    }
    if (claim != previous && claim != InboxEntry.Claim.PINNED) {
      (awaitsExpiry ? awaitingExpiry : entry.isListed() ? released : expiredTombstones).add(entry);
    }
    count(entry, 1);
  }

  void subtract(InboxEntry entry) {
    count(entry, -1);
  }

  private void count(InboxEntry entry, int sign) {
    long bytes = (long) sign * entry.getRecordBytes(store);
    long deviceId = entry.getHeader().deviceId();
    usedBytes += bytes;
    switch (entry.getClaim()) {
      case RELEASED -> releasedBytes += bytes;
      case EXPIRED_TOMBSTONE -> expiredTombstoneBytes += bytes;
      case PINNED, UNTIL_EXPIRY -> pinnedBytes.addTo(deviceId, bytes);
    }
    if (entry.getClaim() == InboxEntry.Claim.PINNED && entry.hasAnyFlag(InboxEntry.IN_RESERVE)) {
      (entry.isAlarm() ? alarmReserveCounts : reserveCounts).addTo(deviceId, sign);
    }
  }

  boolean isWithinShare(long deviceId, int recordBytes) {
    unpinExpired();
    return pinnedBytes.get(deviceId) + recordBytes <= getQuotaBytes() * DEVICE_SHARE;
  }

  boolean hasSpace(int recordBytes) {
    return usedBytes + recordBytes <= getQuotaBytes();
  }

  /** Returns whether a full inbox admits a message with {@code flags} from the device. */
  boolean hasReserve(long deviceId, int flags) {
    return (flags & InboxEntry.OPEN_ALARM) != 0
        ? alarmReserveCounts.get(deviceId) < Messenger.MAX_FLOODED_ALARMS_PER_DAY
        : (flags & InboxEntry.URGENT) != 0
            && reserveCounts.get(deviceId) < Messenger.MAX_URGENT_PER_DAY;
  }

  /** Returns the entry that the caller must delete or remove next to free space, or null. */
  @Nullable InboxEntry pollVictim() {
    while (expiredTombstoneBytes > getQuotaBytes() / TOMBSTONE_QUOTA_DIVISOR) {
      InboxEntry entry = expiredTombstones.remove();
      if (has(entry, InboxEntry.Claim.EXPIRED_TOMBSTONE)) {
        return entry;
      }
    }
    long passedNumber = cursors.getPassedNumber();
    while (!released.isEmpty() && released.element().getListNumber() <= passedNumber) {
      InboxEntry entry = released.remove();
      if (has(entry, InboxEntry.Claim.RELEASED)) {
        return entry;
      }
    }
    return null;
  }

  /** Returns the bytes of the consumed messages that a named cursor has not passed. */
  long countBytesBehindCursors() {
    long passedNumber = cursors.getPassedNumber();
    return passedNumber == Long.MAX_VALUE
        ? 0
        : released.stream()
            .filter(entry -> entry.getListNumber() > passedNumber)
            .filter(entry -> has(entry, InboxEntry.Claim.RELEASED))
            .mapToLong(entry -> entry.getRecordBytes(store))
            .sum();
  }

  double getUsedShare() {
    return (double) usedBytes / getQuotaBytes();
  }

  long countFreeableBytes() {
    unpinExpired();
    long keptTombstoneBytes = getQuotaBytes() / TOMBSTONE_QUOTA_DIVISOR;
    return releasedBytes
        - countBytesBehindCursors()
        + Math.max(0, expiredTombstoneBytes - keptTombstoneBytes);
  }

  /**
   * Returns the share that no new message can free: of the inbox, or of one device's part. What
   * other records leave the inbox short of its quota counts too.
   */
  double getPinnedShare(long bytesBehindCursors) {
    unpinExpired();
    long quotaBytes = getQuotaBytes();
    long keptTombstoneBytes = Math.min(expiredTombstoneBytes, quotaBytes / TOMBSTONE_QUOTA_DIVISOR);
    long totalBytes = usedBytes - releasedBytes - expiredTombstoneBytes + bytesBehindCursors;
    double share = (double) totalBytes / (quotaBytes - keptTombstoneBytes);
    long availableBytes = store.messageSpace.countAvailableBytes(quotaBytes - totalBytes);
    share = Math.max(share, 1 - (double) availableBytes / quotaBytes);
    for (long bytes : pinnedBytes.values().toArray()) {
      share = Math.max(share, bytes / (quotaBytes * DEVICE_SHARE));
    }
    return Math.min(1, share);
  }

  /** Drops the queues' references to entries that have left them. */
  void compact() {
    released.removeIf(entry -> !has(entry, InboxEntry.Claim.RELEASED));
    awaitingExpiry.removeIf(entry -> !has(entry, InboxEntry.Claim.UNTIL_EXPIRY));
    expiredTombstones.removeIf(entry -> !has(entry, InboxEntry.Claim.EXPIRED_TOMBSTONE));
  }

  private void unpinExpired() {
    long nowSeconds = clock.getEvictionSeconds(Envelope.MAX_TTL_SECONDS);
    while (!awaitingExpiry.isEmpty() && awaitingExpiry.element().getExpirySeconds() <= nowSeconds) {
      InboxEntry entry = awaitingExpiry.remove();
      if (has(entry, InboxEntry.Claim.UNTIL_EXPIRY)) {
        subtract(entry);
        add(entry);
      }
    }
  }

  private static boolean has(InboxEntry entry, InboxEntry.Claim claim) {
    return entry.isStored() && entry.getClaim() == claim;
  }

  private long getQuotaBytes() {
    return (long) (store.records.getLiveLimitBytes() * STORE_SHARE);
  }
}
