package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.function.IntToDoubleFunction;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.envelope.Envelope;

/**
 * The clear fields of the envelopes that passed one way in an encounter.
 *
 * @param fields for each envelope, the destination zone (16 bits), the given count (8) and the
 *     hours until expiry (8)
 */
record EnvelopeList(long[] addresses, int[] fields) {
  int size() {
    return addresses.length;
  }

  int getZone(int index) {
    return fields[index] >>> 16;
  }

  int getCount(int index) {
    return (fields[index] >>> 8) & 0xff;
  }

  int getRemainingHours(int index) {
    return fields[index] & 0xff;
  }

  /** Returns the mean of {@code value} over the indexes, or -1 for an empty list. */
  float getMean(IntToDoubleFunction value) {
    double sum = 0;
    for (int index = 0; index < size(); index++) {
      sum += value.applyAsDouble(index);
    }
    return size() == 0 ? -1 : (float) (sum / size());
  }

  /** Collects the envelopes of one encounter. */
  static final class Builder {
    private final LongArrayList addresses = new LongArrayList();
    private final IntArrayList fields = new IntArrayList();

    void add(byte[] buffer, int offset, int count, long nowSeconds) {
      int hours =
          (int)
              Math.max(
                  0,
                  Math.min(0xff, (Envelope.getExpirySeconds(buffer, offset) - nowSeconds) / 3600));
      addresses.add(Envelope.getAddress(buffer, offset));
      fields.add((Envelope.getZone(buffer, offset) << 16) | (count << 8) | hours);
    }

    void addAll(Batch batch, long nowSeconds) {
      for (int item = 0; item < batch.offsets().length; item++) {
        add(batch.buffer(), batch.offsets()[item], batch.getGivenCount(item), nowSeconds);
      }
    }

    EnvelopeList build() {
      return new EnvelopeList(addresses.toArray(), fields.toArray());
    }
  }
}
