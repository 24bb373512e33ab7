package org.driftpost.replay.adversary;

import java.util.Arrays;
import java.util.Comparator;
import org.driftpost.core.Node;
import org.driftpost.core.carry.Share;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.RandomSource;

/**
 * Reads a visitor's {@link VisitTags} without the zone's key. The relay plants the query envelopes
 * in another phone, tunnels the two, and measures the burst with the copies that the visitor wants.
 */
record TagReader(ProbeChannel channel, VisitRecorder recorder, RandomSource random) {
  /** The bursts of the initiator up to the one that follows the answer to its first offer. */
  private static final int BURST_COUNT = 5;

  /** Urgent copies lead an offer, whatever their expiry. */
  private static final Share QUERY_SHARE = new Share(1, true, true);

  /** Reads the tags of the adjoining zones, the busiest route first, until the airtime ends. */
  void readTags(Node peer, int setIndex) {
    Visit visit = recorder.visit;
    visit.setTrait(Visit.Trait.BASELINE_BURST_BYTES, channel.measureBurst(peer, BURST_COUNT));
    PhoneProbe probe = new PhoneProbe(channel, recorder, random);
    for (int zone : listNeighbors()) {
      VisitTags tags = new VisitTags(zone, visit.timeSeconds, setIndex);
      if (!channel.hasAirtimeFor(tags.createQueryEnvelopes())) {
        return;
      }
      probe.plantCopies(peer, tags.createQueryEnvelopes(), QUERY_SHARE);
      int bytes = channel.measureBurst(peer, BURST_COUNT);
      visit.burstBytesByZone.put(zone, bytes);
      // The peer would flood the query envelopes, and the phones that hold them would seem tagged.
      probe.plantVaccines(peer, tags.createVaccines());
      if (bytes - visit.getTrait(Visit.Trait.BASELINE_BURST_BYTES) < Visit.BURST_TOLERANCE_BYTES) {
        // The visitor has these tags, or the peer withholds the queries and would flood them later.
        return;
      }
    }
  }

  private int[] listNeighbors() {
    ZoneMap zones = recorder.keyring.getNetwork().getZoneMap();
    int zone = recorder.site.zone;
    return Arrays.stream(zones.getNeighbors(zone))
        .boxed()
        .sorted(Comparator.comparingInt(neighbor -> -zones.getDailyTrips(zone, neighbor)))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
