package org.driftpost.core.policy;

import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.EvictedTags;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;

/** A blind relay's decisions, from the outer headers alone: what to keep, announce and stream. */
public final class RelayCache {
  /** The cursor of a phone that has not downloaded from this relay lately. */
  public static final long NO_CURSOR = 0;

  private static final float FAST_STREAM_SECONDS = 30;
  private static final float SLOW_STREAM_SECONDS = 5;
  private static final float ANNOUNCEMENT_ENTRY_BYTES = 1.9f;

  private static final float THIS_ZONE_FACTOR = 2;

  private static final int VACCINE_DISPLACEMENT_DIVISOR = 4;

  private static final float VACCINE_WEIGHT = 1;

  /** The mean by which an outer header's expiry is later than the envelope's. */
  private static final int EXPIRY_ROUNDING_HOURS = 6;

  /** In an hour, uploads may displace this zone's envelopes from this fraction of the cache. */
  private static final float DISPLACEMENT_DIVISOR = 8;

  /** What an inventory's pages hold. */
  private static final int MAX_INVENTORY_SIZE = 128 * 1024;

  /** Remembered evictions take at most this fraction of the cache's space. */
  private static final int EVICTED_DIVISOR = 12;

  private static final int WEIGHT_CODES_PER_UPLOAD = 8;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int SLACK_DIVISOR = 64;

  /** An envelope of the relay itself goes to phones until its weight is below this. */
  private static final float MIN_PLAIN_WEIGHT = 0.004f;

  private static final float PLAIN_DECAY = 0.75f;

  private final NetworkFile network;
  private final CopyStore copies;
  private final CopyIndex items;
  private final Platform platform;

  /** Part of each cursor, so that one from before a restart is void. */
  private final int runNumber;

  private final EvictedTags evicted;

  private int uploadNumber;
  private boolean exhausted;
  private long displacedBytes;
  private long displacementEndMillis = Long.MIN_VALUE;

  public RelayCache(NetworkFile network, CopyStore copies, Platform platform) {
    this.network = network;
    this.copies = copies;
    this.platform = platform;
    items = copies.getCopies(Label.LOCAL);
    evicted = copies.getEvictedTags();
    runNumber = 1 + platform.random().nextInt(Character.MAX_VALUE);
    // Upload numbers are not saved, and a lighter item is most likely an older one.
    uploadNumber = Weight.CODE_LIMIT / WEIGHT_CODES_PER_UPLOAD;
    for (int slot = 0; slot < items.getSize(); slot++) {
      items.setZone(slot, items.getWeightCode(slot) / WEIGHT_CODES_PER_UPLOAD);
    }
  }

  public CopyIndex getItems() {
    return items;
  }

  /** Returns the name of an item in the inventory: the tag's high bits, and 1 for a vaccine. */
  public static int toInventoryEntry(long tag, boolean vaccine) {
    return ((int) (tag >>> Integer.SIZE) & ~1) | (vaccine ? 1 : 0);
  }

  /** Counts the held items and the lately evicted ones, which no phone should upload again. */
  public int getInventorySize() {
    return items.getSize() + evicted.getSize();
  }

  public int getInventoryEntry(int position) {
    if (position < items.getSize()) {
      return toInventoryEntry(
          items.getAddress(position), items.hasFlag(position, CopyIndex.WRAPPED_VACCINE));
    }
    return evicted.getEntry(position - items.getSize());
  }

  /** Returns how many envelopes the link can announce. */
  public int getAnnouncedCount(LinkProperties link) {
    int budgetBytes = new LinkBudget(network, link, 0).getBytes(Setting.RELAY_ANNOUNCEMENT_SECONDS);
    return (int) (budgetBytes / ANNOUNCEMENT_ENTRY_BYTES);
  }

  /** Starts a stream of what {@code cursor} does not cover. */
  public RelayStream startStream(long cursor, LinkProperties link) {
    StreamRange known = StreamRange.decode(cursor);
    if (known.run() != runNumber) {
      known = new StreamRange(runNumber, uploadNumber, uploadNumber, uploadNumber);
    }
    float seconds = link.isFast() ? FAST_STREAM_SECONDS : SLOW_STREAM_SECONDS;
    int maxBytes =
        Math.min(
            network.getInt(Setting.RELAY_STREAM_BYTES),
            new LinkBudget(network, link, 0).getBytes(seconds));
    return new RelayStream(items, platform.random(), known, uploadNumber, maxBytes);
  }

  /** Returns up to {@code maxCount} envelopes that the relay holds unwrapped: its reports. */
  public Selection selectPlain(int maxCount) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    Selection.Builder builder = new Selection.Builder(items, index);
    for (int slot = 0; slot < index.getSize(); slot++) {
      if (index.getWeight(slot) >= MIN_PLAIN_WEIGHT
          && index.getExpiryHour(slot) > copies.getNowHour()) {
        builder.add(index, slot, index.getWeight(slot));
      }
    }
    return builder.build(maxCount);
  }

  /** Applies that a phone got the unwrapped envelope at {@code slot}. */
  public void handlePlainSent(int slot) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    index.setWeight(slot, index.getWeight(slot) * PLAIN_DECAY);
  }

  /** Starts the items of one upload record. */
  public void startUpload() {
    uploadNumber = (char) (uploadNumber + 1);
  }

  /** Stores a wrapped item, and returns whether it is new. A vaccine replaces its envelope. */
  public boolean store(byte[] buffer, int offset) {
    int nowHour = copies.getNowHour();
    int remainingHours = CacheItem.getWrapExpiryHour(buffer, offset, nowHour) - nowHour;
    int slot = items.find(CacheItem.getTag(buffer, offset));
    boolean vaccine = CacheItem.isVaccine(buffer[offset]);
    if (remainingHours <= 0
        || remainingHours > Envelope.MAX_REMAINING_SECONDS / 3600 + 2 * EXPIRY_ROUNDING_HOURS) {
      return false;
    }
    if (slot == CopyIndex.ABSENT) {
      return reserveSpace(CacheItem.getLength(buffer[offset])) && addItem(buffer, offset);
    }
    if (!vaccine || items.hasFlag(slot, CopyIndex.WRAPPED_VACCINE)) {
      return false;
    }
    // The relay cannot verify a vaccine, so it counts as a displacement.
    if (isProtected(slot)) {
      if (!canDisplace()) {
        return false;
      }
      displacedBytes += items.getLength(slot) / VACCINE_DISPLACEMENT_DIVISOR;
    }
    copies.removeRedundant(items, slot);
    return addItem(buffer, offset);
  }

  private boolean addItem(byte[] buffer, int offset) {
    int slot = copies.addWrapped(buffer, offset, uploadNumber);
    if (slot != CopyIndex.ABSENT && CacheItem.isVaccine(buffer[offset])) {
      items.setWeight(slot, VACCINE_WEIGHT);
    }
    return slot != CopyIndex.ABSENT;
  }

  private boolean reserveSpace(int length) {
    long budgetBytes = copies.getCacheBudgetBytes() - evicted.getBytes();
    long excessBytes =
        copies.getCacheBytes(Label.LOCAL)
            + copies.getCacheBytes(Label.PRIVATE)
            + length
            - budgetBytes;
    if (excessBytes <= 0) {
      return true;
    }
    boolean displacing = canDisplace();
    if (!displacing && exhausted) {
      return false;
    }
    int nowHour = copies.getNowHour();
    long bytesBefore = items.getCacheBytes();
    ValueEviction.evict(
        copies,
        items,
        excessBytes + budgetBytes / SLACK_DIVISOR,
        slot ->
            !displacing && isProtected(slot) ? ValueEviction.PROTECTED : getValue(slot, nowHour),
        this::rememberEvicted);
    long maxEvictedCount = copies.getCacheBudgetBytes() / EVICTED_DIVISOR / EvictedTags.ENTRY_BYTES;
    evicted.trim(nowHour, (int) Math.min(maxEvictedCount, MAX_INVENTORY_SIZE - items.getSize()));
    // A scan for each further item would let a flood occupy the processor.
    exhausted = bytesBefore - items.getCacheBytes() < excessBytes + budgetBytes / SLACK_DIVISOR;
    return bytesBefore - items.getCacheBytes() >= excessBytes;
  }

  private void rememberEvicted(int slot) {
    displacedBytes += isProtected(slot) ? items.getLength(slot) : 0;
    evicted.add(getInventoryEntry(slot), items.getExpiryHour(slot));
  }

  /** The envelopes that wait for this zone's recipients have no other fixed place. */
  private boolean isProtected(int slot) {
    return !items.hasFlag(slot, CopyIndex.WRAPPED_VACCINE)
        && items.hasFlag(slot, CopyIndex.FOR_THIS_ZONE);
  }

  private boolean canDisplace() {
    long nowMillis = platform.clock().getMonotonicMillis();
    if (nowMillis >= displacementEndMillis) {
      displacementEndMillis = nowMillis + HOUR_MILLIS;
      displacedBytes = 0;
      exhausted = false;
    }
    return displacedBytes < copies.getCacheBudgetBytes() / (double) DISPLACEMENT_DIVISOR;
  }

  private float getValue(int slot, int nowHour) {
    int remainingHours = items.getExpiryHour(slot) - nowHour - EXPIRY_ROUNDING_HOURS;
    return items.getWeight(slot)
        * Valuation.getTimeFactor(Math.max(EXPIRY_ROUNDING_HOURS, remainingHours))
        * (items.hasFlag(slot, CopyIndex.FOR_THIS_ZONE)
            ? THIS_ZONE_FACTOR
            : Valuation.getAgeFactor(remainingHours));
  }
}
