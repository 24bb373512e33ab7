package org.driftpost.core.policy;

import java.util.function.IntToDoubleFunction;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.model.RemovalReason;

/** Evicts the cache copies of the lowest value from one index, with a histogram and no sort. */
final class ValueEviction {
  /** The value of a copy that must stay. */
  static final float PROTECTED = Float.POSITIVE_INFINITY;

  private static final int BUCKET_SHIFT = 5;

  private ValueEviction() {}

  /** Evicts every cache copy whose value is below {@code minValue}. */
  static void evictBelow(
      CopyStore copies, CopyIndex index, float minValue, IntToDoubleFunction values) {
    for (int slot = index.getSize() - 1; slot >= 0; slot--) {
      if (values.applyAsDouble(slot) < minValue && !index.hasFlag(slot, CopyIndex.COUNTED)) {
        copies.remove(index, slot, RemovalReason.EVICTED);
      }
    }
  }

  /** Frees at least {@code bytes} if it can, and returns the highest value that it evicted. */
  static float evict(CopyStore copies, CopyIndex index, long bytes, IntToDoubleFunction values) {
    char[] buckets = new char[index.getSize()];
    int[] bytesByBucket = new int[(Weight.CODE_LIMIT >> BUCKET_SHIFT) + 1];
    int protectedBucket = bytesByBucket.length - 1;
    for (int slot = 0; slot < buckets.length; slot++) {
      boolean counted = index.hasFlag(slot, CopyIndex.COUNTED);
      float value = (float) values.applyAsDouble(slot);
      int bucket =
          counted || value == PROTECTED ? protectedBucket : Weight.encode(value) >> BUCKET_SHIFT;
      buckets[slot] = (char) bucket;
      bytesByBucket[bucket] += index.getChargedBytes(slot);
    }
    int lastBucket = 0;
    long lastBucketBytes = bytes;
    while (lastBucket < protectedBucket - 1 && lastBucketBytes > bytesByBucket[lastBucket]) {
      lastBucketBytes -= bytesByBucket[lastBucket++];
    }
    // A removal fills its slot from the end, which this loop has already passed.
    for (int slot = buckets.length - 1; slot >= 0; slot--) {
      if (buckets[slot] < lastBucket || (buckets[slot] == lastBucket && lastBucketBytes > 0)) {
        lastBucketBytes -= buckets[slot] == lastBucket ? index.getChargedBytes(slot) : 0;
        copies.remove(index, slot, RemovalReason.EVICTED);
      }
    }
    return Weight.decode(lastBucket << BUCKET_SHIFT);
  }
}
