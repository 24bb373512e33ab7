package org.driftpost.core.platform;

/** Randomness for keys and decisions. Outside a simulation it must be cryptographically secure. */
public interface RandomSource {
  long nextLong();

  default byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    long word = 0;
    for (int i = 0; i < length; i++) {
      word = i % Long.BYTES == 0 ? nextLong() : word >>> Byte.SIZE;
      bytes[i] = (byte) word;
    }
    return bytes;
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
