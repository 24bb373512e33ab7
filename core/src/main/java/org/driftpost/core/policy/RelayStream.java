package org.driftpost.core.policy;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.platform.RandomSource;

/**
 * What a relay streams in one round: the items that the phone's cursor does not cover, newest
 * first. Those have been streamed least often, and so are the rarest in the zone.
 */
public final class RelayStream {
  /** An item for another zone is not streamed below this weight. */
  private static final float MIN_TRANSIT_WEIGHT = Tuning.get("stream_floor", 0.004);

  /** After n streams, a weight of 1 has become (1 + n x this)^-1.5. */
  private static final float DECAY = Tuning.get("stream_decay", 0.067);

  private static final float DECAY_POWER = 1.5f;
  private static final int AGE_SHIFT = Long.SIZE - 1 - Character.SIZE;

  private final CopyIndex items;
  private final RandomSource random;
  private final StreamRange known;
  private final int newestUpload;
  private final long[] addresses;
  private final int[] slots;
  private int position;
  private int remainingBytes;

  /** The uploads after this one have been streamed or were known. */
  private int oldestUpload;

  RelayStream(
      CopyIndex items, RandomSource random, StreamRange known, int newestUpload, int maxBytes) {
    this.items = items;
    this.random = random;
    this.known = known;
    this.newestUpload = newestUpload;
    oldestUpload = newestUpload;
    remainingBytes = maxBytes;
    LongArrayList keys = new LongArrayList();
    for (int slot = 0; slot < items.getSize(); slot++) {
      if (!known.contains(items.getZone(slot))
          && (items.getWeight(slot) >= MIN_TRANSIT_WEIGHT
              || items.hasFlag(slot, CopyIndex.FOR_THIS_ZONE))) {
        keys.add((long) (char) (newestUpload - items.getZone(slot)) << AGE_SHIFT | slot);
      }
    }
    Arrays.sort(keys.buffer, 0, keys.size());
    slots = new int[keys.size()];
    addresses = new long[keys.size()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = (int) keys.get(i);
      addresses[i] = items.getAddress(slots[i]);
    }
  }

  /** Returns the slot of the next item, or {@link CopyIndex#ABSENT} at the end of the stream. */
  public int pollSlot() {
    while (position < slots.length && remainingBytes > 0) {
      int slot = items.find(addresses[position], slots[position]);
      position++;
      // A vaccine may have replaced the item since, with a later number.
      if (slot != CopyIndex.ABSENT
          && (char) (items.getZone(slot) - newestUpload - 1) >= Short.MAX_VALUE) {
        oldestUpload = items.getZone(slot);
        remainingBytes -= items.getLength(slot);
        return slot;
      }
    }
    oldestUpload = position == slots.length ? newestUpload - Short.MAX_VALUE : oldestUpload;
    return CopyIndex.ABSENT;
  }

  /** Applies that the item at {@code slot} leaves, and returns the priority that goes with it. */
  public float takePriority(int slot) {
    float weight = items.getWeight(slot);
    // The derivative of the decay's formula, which spares a count of streams.
    float decay = DECAY_POWER * DECAY * Weight.raise(weight, 1 / DECAY_POWER);
    items.setWeight(slot, weight / (1 + decay));
    return Weight.roundToPowerOfTwo(weight, random);
  }

  /** Returns the cursor for what has been streamed so far, joined with the known range. */
  public long getCursor() {
    int streamedCount = (char) (newestUpload - oldestUpload);
    int knownCount = (char) (newestUpload - known.oldest());
    boolean joined = (char) (newestUpload - known.newest()) <= streamedCount;
    int count =
        Math.min(Short.MAX_VALUE, joined ? Math.max(streamedCount, knownCount) : streamedCount);
    return new StreamRange(known.run(), newestUpload, newestUpload - count).encode();
  }
}
