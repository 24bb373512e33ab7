package org.driftpost.core.encounter;

import java.util.Arrays;
import java.util.function.Function;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.policy.RelayCache;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.policy.RelayVisit.Listing;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** Wraps and sends what a phone gives a relay in one round. */
final class Uploader {
  /** An honest envelope expires within this many hours. A later expiry would be a marker. */
  private static final int MAX_REMAINING_HOURS =
      (Envelope.MAX_TTL_SECONDS + Envelope.MAX_EXPIRY_SLACK_SECONDS) / 3600;

  private static final int POSITION_BITS = 16;

  /** Envelopes are shuffled only within tiers of value, so that a cut link has taken the best. */
  private static final int TIER_SIZE = 2048;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RelayVisit visit;
  private final SiteCipher cipher;
  private final @Nullable PeriodicQuota quota;
  private final RecordBuilder record;
  private final Selection envelopes;
  private final Selection vaccines;

  /**
   * Positions in {@link #envelopes}, and after those in {@link #vaccines}, below the high bits of
   * their tags. In order of value, the sequence of sizes would repeat at the next relay.
   */
  private final long[] order;

  private int sentCount;

  /** {@code inventory} is null if the relay sent none. */
  Uploader(
      CopyStore copies,
      CopyReceiver receiver,
      RelayVisit visit,
      SiteCipher cipher,
      RoundLink link,
      PeriodicQuota quota,
      @Nullable ValueTable inventory) {
    this.copies = copies;
    this.receiver = receiver;
    this.visit = visit;
    this.cipher = cipher;
    // A slow link has no time for a recognizable load.
    this.quota = link.properties().isFast() ? quota : null;
    record = new RecordBuilder(RecordKind.WRAPPED_ITEMS, link.properties());
    Function<CopyIndex, Listing[]> listings =
        inventory == null ? null : index -> findListings(index, cipher, link, inventory);
    envelopes =
        visit.selectUploads(
            listings, this.quota == null ? Integer.MAX_VALUE : quota.getRemainingCount());
    vaccines = visit.selectVaccines(listings);
    order = new long[envelopes.getSize() + vaccines.getSize()];
    cipher.getTags().apply(envelopes.getAddresses(), 0, envelopes.getSize(), order, 0);
    cipher
        .getTags()
        .apply(vaccines.getAddresses(), 0, vaccines.getSize(), order, envelopes.getSize());
    Arrays.setAll(order, position -> order[position] << POSITION_BITS | position);
    for (int start = 0; start < envelopes.getSize(); start += TIER_SIZE) {
      Arrays.sort(order, start, Math.min(envelopes.getSize(), start + TIER_SIZE));
    }
    Arrays.sort(order, envelopes.getSize(), order.length);
  }

  private static Listing[] findListings(
      CopyIndex index, SiteCipher cipher, RoundLink link, ValueTable inventory) {
    long[] hashes = new long[index.getSize()];
    cipher.getTags().apply(index.getAddresses(), 0, hashes.length, hashes, 0);
    Arrays.setAll(hashes, slot -> RelayCache.toInventoryEntry(hashes[slot], false));
    link.peerSalt().apply(hashes, 0, hashes.length, hashes, 0);
    Listing[] listings = new Listing[hashes.length];
    for (int slot = 0; slot < hashes.length; slot++) {
      int value = Page.getValue(hashes[slot], inventory.valueBits);
      if (inventory.find(value | 1) != ValueTable.ABSENT) {
        listings[slot] = Listing.VACCINE;
      } else {
        boolean listed = inventory.find(value & ~1) != ValueTable.ABSENT;
        listings[slot] = listed ? Listing.ENVELOPE : Listing.ABSENT;
      }
    }
    return listings;
  }

  byte @Nullable [] pollRecord() {
    while (sentCount < order.length && !record.isFull()) {
      int position = (int) order[sentCount++] & ((1 << POSITION_BITS) - 1);
      boolean vaccine = position >= envelopes.getSize();
      Selection selection = vaccine ? vaccines : envelopes;
      position -= vaccine ? envelopes.getSize() : 0;
      CopyIndex index = selection.getIndex(position);
      int slot = selection.findSlot(position);
      if (slot != CopyIndex.ABSENT && (vaccine || quota == null || quota.tryTake())) {
        addItem(index, slot, vaccine);
      }
    }
    return record.poll();
  }

  private void addItem(CopyIndex index, int slot, boolean vaccine) {
    byte[] item = new byte[index.getLength(slot)];
    // An envelope of version 1 is rare enough to be a marker.
    if (copies.read(index, slot, item, 0) == 0
        || !(vaccine || Envelope.isCurrentVersion(item[0]))) {
      return;
    }
    byte[] buffer = record.getBuffer();
    int offset = record.getSize();
    CacheItem.writeWrapHeader(
        buffer,
        offset,
        item[0],
        cipher.getTags().apply(index.getAddress(slot)),
        Math.min(index.getExpiryHour(slot), copies.getNowHour() + MAX_REMAINING_HOURS),
        visit.isForThisZone(index, slot));
    cipher.wrap(item, buffer, offset);
    record.addBytes(item.length + CacheItem.WRAP_OVERHEAD_BYTES);
    if (!vaccine) {
      CacheItem.setPriority(buffer, offset, visit.handleUpload(index, slot));
      receiver.markSent(index, slot);
    }
  }
}
