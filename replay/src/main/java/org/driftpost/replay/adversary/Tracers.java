package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Heavy marker envelopes that a phone passes on, so that other phones show where it went. Each
 * tracer has three addresses, which every relay can compute from its number.
 */
final class Tracers {
  static final int NONE = -1;

  private static final int MAX_DAILY_COUNT = 192;
  private static final int ADDRESS_COUNT = 3;
  private static final long ADDRESS_DOMAIN = 0x7472616365720000L << 8;

  private final int siteCount;

  Tracers(int siteCount) {
    this.siteCount = siteCount;
  }

  /** Returns the number of a site's tracer, or {@link #NONE} past the daily limit. */
  int toNumber(int day, int siteIndex, int dailyIndex) {
    return dailyIndex < MAX_DAILY_COUNT
        ? (day * siteCount + siteIndex) * MAX_DAILY_COUNT + dailyIndex
        : NONE;
  }

  static long[] listAddresses(int firstNumber, int count) {
    long[] addresses = new long[count * ADDRESS_COUNT];
    Arrays.setAll(
        addresses, i -> BitMixer.mix64(ADDRESS_DOMAIN + (long) firstNumber * ADDRESS_COUNT + i));
    return addresses;
  }

  /**
   * Adds each tracer of today or yesterday of which at least two addresses match any of the sets.
   */
  void collectMatches(int day, List<HashedSet> sets, IntArrayList numbers) {
    int firstNumber = toNumber(Math.max(0, day - 1), 0, 0);
    long[] addresses = listAddresses(firstNumber, toNumber(day + 1, 0, 0) - firstNumber);
    BitSet matches = new BitSet();
    sets.forEach(set -> matches.or(set.findMatches(addresses)));
    IntIntHashMap matchCounts = new IntIntHashMap();
    matches.stream()
        .map(position -> firstNumber + position / ADDRESS_COUNT)
        .filter(number -> matchCounts.addTo(number, 1) == 2)
        .forEach(numbers::add);
  }
}
