package org.driftpost.core.filter;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.model.MalformedDataException;

/**
 * A three-way binary fuse filter with 16-bit fingerprints (Graf and Lemire, 2022), over hashes that
 * are already salted. Its false-positive rate is 2^-16. Immutable once built or decoded.
 */
public final class BinaryFuseFilter {
  private static final byte VERSION = 1;

  /** The version, the seed and the base 2 logarithm of the segment length. */
  private static final int HEADER_BYTES = 3;

  private static final int ARITY = 3;
  private static final int MAX_SEGMENT_BITS = 18;

  /** The paper's sizing fails often for some small counts, so the filter grows after failures. */
  private static final int ATTEMPTS_PER_SIZE = 4;

  private final int seed;
  private final int segmentBits;
  private final int segmentMask;
  private final int firstIndexRange;
  private final char[] fingerprints;

  private BinaryFuseFilter(int seed, int segmentBits, int segmentCount) {
    this.seed = seed;
    this.segmentBits = segmentBits;
    segmentMask = (1 << segmentBits) - 1;
    firstIndexRange = (segmentCount - (ARITY - 1)) << segmentBits;
    fingerprints = new char[segmentCount << segmentBits];
  }

  /** Returns the encoded filter of the first {@code count} hashes, which may repeat. */
  public static byte[] build(long[] hashes, int count) {
    if (count == 0) {
      return new BinaryFuseFilter(0, 0, 0).encode();
    }
    double logCount = StrictMath.log(Math.max(count, 2));
    int segmentBits = Math.min((int) (logCount / StrictMath.log(3.33) + 2.25), MAX_SEGMENT_BITS);
    double sizeFactor = Math.max(1.125, 0.875 + 0.25 * StrictMath.log(1e6) / logCount);
    int segmentCount = Math.max(ARITY, (int) Math.ceil(count * sizeFactor / (1 << segmentBits)));
    long[] keys = hashes;
    int keyCount = count;
    for (int attempt = 0; ; attempt++) {
      BinaryFuseFilter filter =
          new BinaryFuseFilter(
              attempt & 0xff, segmentBits, segmentCount + attempt / ATTEMPTS_PER_SIZE);
      if (filter.assignFingerprints(keys, keyCount)) {
        return filter.encode();
      }
      if (attempt == 0) {
        // Duplicates always fail, and are too rare to be worth a sort before the first attempt.
        keys = Arrays.copyOf(hashes, count);
        keyCount = removeDuplicates(keys);
      }
    }
  }

  /**
   * Reads the result of {@link #build}.
   *
   * @throws MalformedDataException if {@code encoded} is not a filter
   */
  public static BinaryFuseFilter decode(byte[] encoded) {
    if (encoded.length < HEADER_BYTES || encoded[0] != VERSION) {
      throw new MalformedDataException("a binary fuse filter lacks its version " + VERSION);
    }
    int segmentBits = encoded[2] & 0xff;
    int bodyBytes = encoded.length - HEADER_BYTES;
    int segmentCount = (bodyBytes / Character.BYTES) >> segmentBits;
    if (segmentBits > MAX_SEGMENT_BITS
        || (segmentCount << segmentBits) * Character.BYTES != bodyBytes
        || (segmentCount > 0 && segmentCount < ARITY)) {
      throw new MalformedDataException(
          "a binary fuse filter has " + bodyBytes + " bytes for segmentBits " + segmentBits);
    }
    BinaryFuseFilter filter = new BinaryFuseFilter(encoded[1] & 0xff, segmentBits, segmentCount);
    ByteBuffer.wrap(encoded, HEADER_BYTES, bodyBytes).asCharBuffer().get(filter.fingerprints);
    return filter;
  }

  public boolean contains(long hash) {
    return fingerprints.length > 0 && computeResidue(mixSeed(hash)) == 0;
  }

  private int computeResidue(long key) {
    int first = getFirstIndex(key);
    return (char) (key ^ key >>> 32)
        ^ fingerprints[first]
        ^ fingerprints[getSecondIndex(key, first)]
        ^ fingerprints[getThirdIndex(key, first)];
  }

  /** Peels the hypergraph of the keys, and returns false if it has a cycle. */
  private boolean assignFingerprints(long[] hashes, int count) {
    long[] keyXors = new long[fingerprints.length];
    int[] degrees = new int[fingerprints.length];
    for (int i = 0; i < count; i++) {
      long key = mixSeed(hashes[i]);
      int first = getFirstIndex(key);
      int second = getSecondIndex(key, first);
      int third = getThirdIndex(key, first);
      keyXors[first] ^= key;
      keyXors[second] ^= key;
      keyXors[third] ^= key;
      degrees[first]++;
      degrees[second]++;
      degrees[third]++;
    }
    // An index enters the queue once, when its degree becomes 1. The peeled indexes overwrite it.
    int[] queue = new int[fingerprints.length + 1];
    int tail = 0;
    for (int index = 0; index < degrees.length; index++) {
      queue[tail] = index;
      tail += countIfOne(degrees[index]);
    }
    int peeledCount = 0;
    for (int head = 0; head < tail; head++) {
      int index = queue[head];
      if (degrees[index] == 1) {
        long key = keyXors[index];
        int first = getFirstIndex(key);
        tail = removeKey(key, first, keyXors, degrees, queue, tail);
        tail = removeKey(key, getSecondIndex(key, first), keyXors, degrees, queue, tail);
        tail = removeKey(key, getThirdIndex(key, first), keyXors, degrees, queue, tail);
        keyXors[index] = key;
        queue[peeledCount++] = index;
      }
    }
    if (peeledCount < count) {
      return false;
    }
    for (int i = peeledCount - 1; i >= 0; i--) {
      fingerprints[queue[i]] = (char) computeResidue(keyXors[queue[i]]);
    }
    return true;
  }

  private static int removeKey(
      long key, int index, long[] keyXors, int[] degrees, int[] queue, int tail) {
    keyXors[index] ^= key;
    queue[tail] = index;
    return tail + countIfOne(--degrees[index]);
  }

  /** Returns 1 if {@code degree} is 1, or else 0, without a branch that would be mispredicted. */
  private static int countIfOne(int degree) {
    return ((degree ^ 1) - 1) >>> 31;
  }

  /** A bijection, so distinct hashes stay distinct. */
  private long mixSeed(long hash) {
    long key = (hash + seed) * 0x9e3779b97f4a7c15L;
    key = (key ^ key >>> 32) * 0x9e3779b97f4a7c15L;
    return key ^ key >>> 32;
  }

  private int getFirstIndex(long key) {
    return (int) (((key >>> 32) * firstIndexRange) >>> 32);
  }

  private int getSecondIndex(long key, int first) {
    return (first + (1 << segmentBits)) ^ ((int) (key >>> MAX_SEGMENT_BITS) & segmentMask);
  }

  private int getThirdIndex(long key, int first) {
    return (first + (2 << segmentBits)) ^ ((int) key & segmentMask);
  }

  private byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + fingerprints.length * Character.BYTES);
    output.put(VERSION).put((byte) seed).put((byte) segmentBits).asCharBuffer().put(fingerprints);
    return output.array();
  }

  private static int removeDuplicates(long[] keys) {
    Arrays.sort(keys);
    int count = 1;
    for (int i = 1; i < keys.length; i++) {
      if (keys[i] != keys[count - 1]) {
        keys[count++] = keys[i];
      }
    }
    return count;
  }
}
