package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.driftpost.replay.adversary.Visit.Evidence;

/** Tests each logged query against every envelope that any relay read, earlier or later. */
final class StoredQueries {
  private StoredQueries() {}

  static void addEvidence(Collection<Site> sites, List<Visit> visits) {
    Map<Integer, LongHashSet> setsByZone = new HashMap<>();
    for (Site site : sites) {
      for (LongIntCursor envelope : site.destinations) {
        setsByZone.computeIfAbsent(envelope.value, zone -> new LongHashSet()).add(envelope.key);
      }
    }
    Map<Integer, long[]> addressesByZone = new HashMap<>();
    setsByZone.forEach((zone, set) -> addressesByZone.put(zone, set.toArray()));
    visits.parallelStream().forEach(visit -> matchQuery(visit, addressesByZone));
  }

  private static void matchQuery(Visit visit, Map<Integer, long[]> addressesByZone) {
    if (visit.query != null) {
      Function<long[], BitSet> matcher = visit.query.createMatcher();
      for (int zone : visit.queriedZones) {
        long[] addresses = addressesByZone.getOrDefault(zone, new long[0]);
        matcher.apply(addresses).stream()
            .forEach(i -> visit.addEvidence(Evidence.QUERIED, addresses[i]));
      }
    }
  }
}
