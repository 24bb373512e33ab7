package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.BitMixer;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.driftpost.core.platform.RandomSource;

/**
 * A subset of a few hundred marker addresses that all relays know. A random subset names a phone,
 * and one small offer reads it back, with no communication between relays during the replay.
 */
final class Cookie {
  private static final int MARKERS_PER_DAY = 192;
  private static final int MARKER_COUNT = 8;
  private static final long ADDRESS_DOMAIN = 0x636f6f6b69650000L << 8;

  /** Bit i stands for marker i since the start of the scenario. */
  private final BitSet markers = new BitSet(0);

  static long getAddress(int marker) {
    return BitMixer.mix64(ADDRESS_DOMAIN + marker);
  }

  /** Returns the markers of the day of {@code timeSeconds} and the day before. */
  static int[] listRecentMarkers(int timeSeconds) {
    int day = timeSeconds / Itinerary.DAY_SECONDS;
    return IntStream.range(Math.max(0, day - 1) * MARKERS_PER_DAY, (day + 1) * MARKERS_PER_DAY)
        .toArray();
  }

  /** Adds random markers of the day of {@code timeSeconds}, and returns their addresses. */
  long[] addRandomMarkers(int timeSeconds, RandomSource random) {
    while (markers.cardinality() < MARKER_COUNT) {
      markers.set(
          timeSeconds / Itinerary.DAY_SECONDS * MARKERS_PER_DAY + random.nextInt(MARKERS_PER_DAY));
    }
    return markers.stream().mapToLong(Cookie::getAddress).toArray();
  }

  void addMarker(int marker) {
    markers.set(marker);
  }

  int getSize() {
    return markers.cardinality();
  }

  /** Returns the share of these markers that {@code other} has too, or -1 if there are none. */
  float computeShareIn(Cookie other) {
    if (markers.isEmpty() || !markers.intersects(other.markers)) {
      return markers.isEmpty() ? -1 : 0;
    }
    return (float) markers.stream().filter(other.markers::get).count() / getSize();
  }
}
