package org.driftpost.core.platform;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Randomness for keys and decisions. Outside a simulation it must be cryptographically secure. */
public interface RandomSource {
  long nextLong();

  default byte[] nextBytes(int length) {
    long[] words = new long[(length + Long.BYTES - 1) / Long.BYTES];
    for (int i = 0; i < words.length; i++) {
      words[i] = nextLong();
    }
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words);
    return length == bytes.capacity() ? bytes.array() : Arrays.copyOf(bytes.array(), length);
  }

  /** Returns a value in [0, {@code bound}). */
  default int nextInt(int bound) {
    return (int) ((nextLong() >>> 1) % bound);
  }

  /** Returns a value in [0, 1). */
  default double nextDouble() {
    return (nextLong() >>> 11) * 0x1.0p-53;
  }
}
