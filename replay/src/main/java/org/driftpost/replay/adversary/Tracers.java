package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.driftpost.replay.engine.Event.EncounterSlice;

/**
 * Marker envelopes that a phone passes on, so that other phones show where it went. Each visit
 * plants one of each weight, with an address that follows from the visit's ID. Thread-safe.
 */
final class Tracers {
  /** A heavy tracer is seen more often, but also in zones that the marked phone never entered. */
  static final List<Float> WEIGHTS = List.of(4f, 0.5f);

  private static final long ADDRESS_DOMAIN = 0x7472616365720000L << 8;

  private final NavigableMap<Long, Integer> secondsByVisitId =
      new ConcurrentSkipListMap<>(Comparator.reverseOrder());

  static long getAddress(long visitId, int weightIndex) {
    return BitMixer.mix64(ADDRESS_DOMAIN + visitId * WEIGHTS.size() + weightIndex);
  }

  /** Must be called in the order of the trace, before any later visit runs. */
  void addVisit(EncounterSlice slice) {
    secondsByVisitId.put(slice.id(), slice.timeSeconds());
  }

  /** Returns the addresses that were planted in the 24 hours before {@code visit}, newest first. */
  long[] listRecentAddresses(Visit visit) {
    LongArrayList addresses = new LongArrayList();
    for (Map.Entry<Long, Integer> entry : secondsByVisitId.tailMap(visit.id, false).entrySet()) {
      if (entry.getValue() < visit.timeSeconds - Itinerary.DAY_SECONDS) {
        break;
      }
      for (int i = 0; i < WEIGHTS.size(); i++) {
        addresses.add(getAddress(entry.getKey(), i));
      }
    }
    return addresses.toArray();
  }
}
