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
  private static final float MIN_TRANSIT_WEIGHT = 0.004f;

  /** After n streams, a weight of 1 has become (1 + n x this)^-1.5. */
  private static final float DECAY = 0.067f;

  private static final float DECAY_POWER = 1.5f;

  /**
   * A phone that visits regularly sees an envelope announced this often, as its requests are few.
   */
  private static final int REPEAT_COUNT = 3;

  private final CopyIndex items;
  private final RandomSource random;
  private final StreamRange known;
  private final int newestUpload;
  private final long[] addresses;

  /** Whether {@link #addresses} has all that the cursor does not cover. */
  private final boolean complete;

  private int announcedUpload;
  private int position;

  /** The uploads after this one have been streamed or were known. */
  private int oldestUpload;

  RelayStream(
      CopyIndex items, RandomSource random, StreamRange known, int newestUpload, int maxBytes) {
    this.items = items;
    this.random = random;
    this.known = known;
    this.newestUpload = newestUpload;
    oldestUpload = newestUpload;
    announcedUpload = known.announced();
    LongArrayList keys = new LongArrayList();
    for (int slot = 0; slot < items.getSize(); slot++) {
      if (!known.contains(items.getZone(slot))
          && (items.getWeight(slot) >= MIN_TRANSIT_WEIGHT
              || items.hasFlag(slot, CopyIndex.FOR_THIS_ZONE))) {
        keys.add((long) getAge(items.getZone(slot)) << Integer.SIZE | slot);
      }
    }
    Arrays.sort(keys.buffer, 0, keys.size());
    // Each of 32 links holds its list until the stream ends, so it has only what will be sent.
    int count = 0;
    for (int bytes = 0; count < keys.size() && bytes < maxBytes; count++) {
      bytes += items.getLength((int) keys.get(count));
    }
    complete = count == keys.size();
    addresses = new long[count];
    Arrays.setAll(addresses, i -> items.getAddress((int) keys.get(i)));
  }

  /**
   * Returns up to {@code maxCount} of this zone's envelopes: first those that are new to the phone,
   * then older ones from where its last announcement ended, so that a few visits cover them all.
   */
  public Selection selectAnnounced(int maxCount) {
    LongArrayList keys = new LongArrayList();
    for (int slot = 0; slot < items.getSize(); slot++) {
      if (items.hasFlag(slot, CopyIndex.FOR_THIS_ZONE)
          && !items.hasFlag(slot, CopyIndex.WRAPPED_VACCINE)) {
        int age = getAge(items.getZone(slot));
        long group =
            age < REPEAT_COUNT * getAge(known.newest())
                ? 0
                : age >= getAge(known.announced()) ? 1 : 2;
        keys.add((group << Character.SIZE | age) << Integer.SIZE | slot);
      }
    }
    Arrays.sort(keys.buffer, 0, keys.size());
    int[] slots = new int[Math.min(maxCount, keys.size())];
    Arrays.setAll(slots, i -> (int) keys.get(i));
    // A complete announcement starts again with the newest, whose requests come first.
    announcedUpload =
        slots.length == keys.size() || slots.length == 0
            ? newestUpload
            : items.getZone(slots[slots.length - 1]);
    return Selection.create(items, slots);
  }

  /** Returns the slot of the next item, or {@link CopyIndex#ABSENT} at the end of the stream. */
  public int pollSlot() {
    while (position < addresses.length) {
      int slot = items.find(addresses[position++]);
      // A vaccine may have replaced the item since, with a later number.
      if (slot != CopyIndex.ABSENT
          && (char) (items.getZone(slot) - newestUpload - 1) >= Short.MAX_VALUE) {
        oldestUpload = items.getZone(slot);

        return slot;
      }
    }
    oldestUpload = complete ? newestUpload - Short.MAX_VALUE : oldestUpload;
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
    return new StreamRange(known.run(), announcedUpload, newestUpload, newestUpload - count)
        .encode();
  }

  private int getAge(int uploadNumber) {
    return (char) (newestUpload - uploadNumber);
  }
}
