package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.BitMixer;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.platform.RandomSource;

/**
 * A cookie is a random subset of one day's few hundred marker addresses, which all relays know. It
 * identifies a phone, and one small offer reads it back. Bit i of a set stands for marker i since
 * the start of the scenario.
 */
final class Cookies {
  private static final int MARKERS_PER_DAY = 192;
  private static final int COOKIE_SIZE = 8;
  private static final int LIFETIME_DAYS = 3;
  private static final long ADDRESS_DOMAIN = 0x636f6f6b69650000L << 8;

  private Cookies() {}

  static long getAddress(int marker) {
    return BitMixer.mix64(ADDRESS_DOMAIN + marker);
  }

  /** Returns the markers that a phone can hold on {@code day}. */
  static int[] listLiveMarkers(int day) {
    int firstDay = Math.max(0, day + 1 - LIFETIME_DAYS);
    return IntStream.range(firstDay * MARKERS_PER_DAY, (day + 1) * MARKERS_PER_DAY).toArray();
  }

  /** Adds random markers to {@code markers} until it has a whole cookie of {@code day}. */
  static void completeCookie(BitSet markers, int day, RandomSource random) {
    int first = day * MARKERS_PER_DAY;
    while (markers.get(first, first + MARKERS_PER_DAY).cardinality() < COOKIE_SIZE) {
      markers.set(first + random.nextInt(MARKERS_PER_DAY));
    }
  }

  /** Joins the tracks and stays of the {@code visits}, in time order, that share a cookie. */
  static void linkVisits(List<Visit> visits) {
    Map<List<Integer>, List<Visit>> tracksByCookie = new HashMap<>();
    for (Visit visit : visits) {
      Collection<List<Integer>> cookies =
          visit.markersAfter.stream()
              .boxed()
              .collect(Collectors.groupingBy(marker -> marker / MARKERS_PER_DAY))
              .values();
      cookies.removeIf(cookie -> cookie.size() < COOKIE_SIZE);
      cookies.stream()
          .map(tracksByCookie::get)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(visit::joinTrack);
      cookies.forEach(cookie -> tracksByCookie.put(cookie, visit.track));
    }
  }
}
