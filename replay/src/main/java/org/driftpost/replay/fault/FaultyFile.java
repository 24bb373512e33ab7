package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.SplittableRandom;

/** One file as the page cache shows it, and as the disk holds it. */
final class FaultyFile {
  /** Smaller than any real sector, so that even a small commit is torn and reordered. */
  private static final int TEAR_BYTES = 32;

  private static final int MAX_DAMAGE_BYTES = 512;

  // The arrays are never modified, so copies of a file share them.
  byte[] cached = new byte[0];
  private byte[] durable = cached;

  /** The length of the prefix that the page cache considers written. */
  private int cleanBytes;

  // A range that a failed sync left readable, but that no later sync writes, as on Linux.
  private int lostStart;
  private int lostEnd;

  /** Damage before this offset is followed by a durable commit, so it differs from a torn tail. */
  int settledBytes;

  boolean containsText(String text) {
    return new String(cached, ISO_8859_1).contains(text)
        || new String(durable, ISO_8859_1).contains(text);
  }

  FaultyFile copy() {
    FaultyFile copy = new FaultyFile();
    copy.resetTo(cached);
    return copy;
  }

  void append(byte[] source, int offset, int length) {
    int start = cached.length;
    cached = Arrays.copyOf(cached, start + length);
    System.arraycopy(source, offset, cached, start, length);
  }

  void truncate(int size) {
    cached = Arrays.copyOf(cached, Math.min(size, cached.length));
    cleanBytes = Math.min(cleanBytes, size);
    lostEnd = Math.min(lostEnd, size);
    settledBytes = 0;
  }

  void sync() {
    if (cached.length > cleanBytes) {
      settledBytes = cleanBytes;
    }
    durable = cached;
    if (lostStart < lostEnd) {
      durable = cached.clone();
      Arrays.fill(durable, lostStart, lostEnd, (byte) 0);
    }
    cleanBytes = cached.length;
  }

  void failSync() {
    lostStart = lostStart < lostEnd ? lostStart : cleanBytes;
    lostEnd = cached.length;
    cleanBytes = cached.length;
  }

  /** Keeps an arbitrary size and an arbitrary subset of the unsynced changes. */
  void losePower(SplittableRandom random) {
    int minSize = Math.min(durable.length, cached.length);
    int maxSize = Math.max(durable.length, cached.length);
    int size = random.nextBoolean() ? cached.length : random.nextInt(minSize, maxSize + 1);
    byte[] result = Arrays.copyOf(durable, random.nextInt(4) == 0 ? durable.length : size);
    boolean torn = random.nextBoolean();
    int end = Math.min(result.length, cached.length);
    for (int start = cleanBytes; start < end; start += TEAR_BYTES) {
      int length = Math.min(TEAR_BYTES, end - start);
      int outcome = torn ? random.nextInt(8) : 2;
      if (outcome == 1) {
        fillWithGarbage(result, start, length, random);
      } else if (outcome > 1) {
        System.arraycopy(cached, start, result, start, length);
      }
    }
    resetTo(result);
  }

  /** Garbles a range of the first {@code prefixBytes}. Returns false if that is 0. */
  boolean damagePrefix(int prefixBytes, SimulationContext context) {
    if (prefixBytes == 0) {
      return false;
    }
    int start = context.random.nextInt(prefixBytes);
    int length = Math.min(1 + context.drawSkewed(MAX_DAMAGE_BYTES), prefixBytes - start);
    cached = cached.clone();
    fillWithGarbage(cached, start, length, context.random);
    durable = durable.clone();
    if (start < durable.length) {
      System.arraycopy(cached, start, durable, start, Math.min(length, durable.length - start));
    }
    return true;
  }

  private void resetTo(byte[] bytes) {
    cached = bytes;
    durable = bytes;
    cleanBytes = bytes.length;
    lostEnd = 0;
    settledBytes = 0;
  }

  private static void fillWithGarbage(byte[] bytes, int start, int count, SplittableRandom random) {
    for (int i = start; i < start + count; i++) {
      bytes[i] ^= (byte) random.nextInt(1, 256);
    }
  }
}
