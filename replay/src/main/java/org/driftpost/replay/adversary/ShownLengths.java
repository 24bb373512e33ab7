package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.envelope.Envelope;

/**
 * The lengths of the envelopes that a phone showed. A message that is sealed again has a new
 * address, but keeps its <i>header key</i>: its destination zone and its size class.
 */
final class ShownLengths {
  /** The ends of the size groups: receipts, short texts, long texts, and bundles. */
  private static final int[] MAX_GROUP_BYTES = {
    Envelope.MAX_CONTROL_BYTES, 100, 270, Envelope.MAX_BYTES
  };

  private final int[] countsBySizeClass = new int[Envelope.SIZE_CLASS_COUNT];
  private final IntHashSet heavyKeys = new IntHashSet(0);
  private final LongIntHashMap authoredKeysByAddress = new LongIntHashMap(0);

  /** Returns the authored envelopes of all {@code parts}, each counted once. */
  static ShownLengths mergeAuthored(Stream<ShownLengths> parts) {
    ShownLengths merged = new ShownLengths();
    parts.forEach(part -> merged.authoredKeysByAddress.putAll(part.authoredKeysByAddress));
    return merged;
  }

  void addEnvelope(byte[] buffer, int offset, boolean heavy) {
    int key = computeKey(buffer, offset);
    countsBySizeClass[key % Envelope.SIZE_CLASS_COUNT]++;
    if (heavy) {
      heavyKeys.add(key);
    }
  }

  void addAuthored(byte[] buffer, int offset) {
    authoredKeysByAddress.put(Envelope.getAddress(buffer, offset), computeKey(buffer, offset));
  }

  private static int computeKey(byte[] buffer, int offset) {
    int sizeClass = Envelope.selectSizeClass(Envelope.getLength(buffer[offset]));
    return Envelope.getZone(buffer, offset) * Envelope.SIZE_CLASS_COUNT + sizeClass;
  }

  /** Appends to {@code row} how similar these lengths are to those of {@code other}. */
  void addSimilarities(ShownLengths other, FloatArrayList row) {
    addOverlap(listAuthoredKeys(), other.listAuthoredKeys(), row);
    addOverlap(heavyKeys, other.heavyKeys, row);
    float total = Math.max(1, Arrays.stream(countsBySizeClass).sum());
    float otherTotal = Math.max(1, Arrays.stream(other.countsBySizeClass).sum());
    row.add(
        (float)
            IntStream.range(0, countsBySizeClass.length)
                .mapToDouble(
                    i ->
                        Math.min(
                            countsBySizeClass[i] / total, other.countsBySizeClass[i] / otherTotal))
                .sum());
  }

  /** Appends the size of the intersection, and its share of the union. */
  static void addOverlap(IntHashSet first, IntHashSet second, FloatArrayList row) {
    float sharedCount = (float) Arrays.stream(first.toArray()).filter(second::contains).count();
    row.add(sharedCount, sharedCount / Math.max(1, first.size() + second.size() - sharedCount));
  }

  private IntHashSet listAuthoredKeys() {
    return new IntHashSet(authoredKeysByAddress.values());
  }

  /**
   * Returns the number of authored envelopes for {@code zone} in each size group, and then their
   * share of all authored ones. A conversation has envelopes in both directions.
   */
  float[] countAuthored(int zone) {
    float[] counts = new float[MAX_GROUP_BYTES.length + 1];
    for (int key : authoredKeysByAddress.values().toArray()) {
      if (key / Envelope.SIZE_CLASS_COUNT == zone) {
        int length = Envelope.getSizeClassBytes(key % Envelope.SIZE_CLASS_COUNT);
        counts[(int) Arrays.stream(MAX_GROUP_BYTES).filter(max -> max < length).count()]++;
        counts[MAX_GROUP_BYTES.length] += 1f / authoredKeysByAddress.size();
      }
    }
    return counts;
  }
}
