package org.driftpost.core.channel.wire;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.filter.RicePage;
import org.driftpost.core.platform.RandomSource;

/**
 * The two records that find a chain which an offer has no entry for. A summary has a short value
 * for each of the sender's pending chains, and the request has a full entry for each address that
 * matched one. Both are padded with random addresses to a fixed count, and have their own salts.
 */
public final class DirectSummary {
  /** 400 pending channels, and the owners of some lists. */
  public static final int VALUE_COUNT = 416;

  /** One in 158 addresses matches by chance: at most about 15 of a node with 400 channels. */
  public static final int VALUE_BITS = 16;

  public static final int REQUEST_ENTRY_COUNT = 25;
  public static final int MAX_BYTES = 1 + RicePage.getMaxEncodedBytes(VALUE_COUNT, VALUE_BITS);
  public static final int REQUEST_BYTES = 1 + REQUEST_ENTRY_COUNT * Integer.BYTES;

  private DirectSummary() {}

  /** Returns the summary of the first {@link #VALUE_COUNT} distinct {@code addresses}. */
  public static byte[] encode(byte[] salt, long[] addresses, RandomSource random) {
    int[] values = computeValues(salt, padAddresses(addresses, VALUE_COUNT, random), VALUE_COUNT);
    return org.bouncycastle.util.Arrays.prepend(
        RicePage.encode(values, VALUE_BITS), DirectRecords.SUMMARY);
  }

  /** Returns the ascending values of a summary's body. */
  public static int[] decode(ByteBuffer body) {
    return RicePage.decode(body, VALUE_BITS);
  }

  public static int[] computeValues(byte[] salt, long[] addresses, int count) {
    long[] hashes = DirectRecords.hashAddresses(salt, "summary", addresses, count);
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = (int) (hashes[i] >>> (Long.SIZE - VALUE_BITS));
    }
    return values;
  }

  /** Returns the request for the first {@link #REQUEST_ENTRY_COUNT} distinct {@code addresses}. */
  public static byte[] encodeRequest(byte[] salt, long[] addresses, RandomSource random) {
    ByteBuffer output = ByteBuffer.allocate(REQUEST_BYTES).put(DirectRecords.REQUEST);
    int[] entries =
        computeRequestEntries(salt, padAddresses(addresses, REQUEST_ENTRY_COUNT, random));
    // An entry's index would show a contact how many other addresses matched.
    Arrays.sort(entries);
    output.asIntBuffer().put(entries);
    return output.array();
  }

  /** Returns the entry of each address, in the same order. */
  public static int[] computeRequestEntries(byte[] salt, long[] addresses) {
    long[] hashes = DirectRecords.hashAddresses(salt, "request", addresses, addresses.length);
    int[] entries = new int[hashes.length];
    Arrays.setAll(entries, i -> (int) hashes[i]);
    return entries;
  }

  /** An address must not repeat, because the padding never does. */
  private static long[] padAddresses(long[] addresses, int count, RandomSource random) {
    long[] padded = new long[count];
    ByteBuffer.wrap(random.nextBytes(count * Long.BYTES)).asLongBuffer().get(padded);
    LongHashSet distinct = new LongHashSet(Math.min(count, addresses.length));
    for (int i = 0; i < addresses.length && distinct.size() < count; i++) {
      if (distinct.add(addresses[i])) {
        padded[distinct.size() - 1] = addresses[i];
      }
    }
    return padded;
  }
}
