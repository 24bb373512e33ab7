package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.driftpost.replay.adversary.Visit.Trait;

/**
 * The evidence that a phone has been in a zone, even if it met no relay there: its claims before
 * and after a trip, and the envelopes that it brought along.
 */
final class TravelEvidence {
  /** The periods that {@link #addFeatures} compares, in hours from the marked visit. */
  private static final int[][] PERIOD_HOURS = {{-72, 0}, {0, 12}, {0, 30}, {12, 72}, {-72, 72}};

  private final Geography geography;

  /** By visit ID and then by trial zone, the scores of the tracers from that zone. */
  private final Map<Long, float[]> tracerScores = new HashMap<>();

  /** The same for all shown envelopes, by the zone in which a relay first read each. */
  private final Map<Long, float[]> envelopeScores = new HashMap<>();

  /** {@code visits} must be in time order. */
  TravelEvidence(List<Visit> visits, Geography geography) {
    this.geography = geography;
    Origins tracers = new Origins();
    Origins envelopes = new Origins();
    for (Visit visit : visits) {
      for (int i = 0; i < Tracers.WEIGHTS.size(); i++) {
        tracers.firstVisits.put(Tracers.getAddress(visit.id, i), visit);
      }
      tracerScores.put(visit.id, tracers.addSightings(visit, visit.heldTracers.toArray()));
      envelopeScores.put(visit.id, envelopes.addSightings(visit, visit.shownAddresses));
    }
  }

  /** Where each address was first seen, and how often since in each zone. */
  private final class Origins {
    final LongObjectHashMap<Visit> firstVisits = new LongObjectHashMap<>();
    private final Map<Integer, LongIntHashMap> sightingCountsByZone = new HashMap<>();

    /** The first phones to show an address in a zone are the likeliest to have brought it. */
    float[] addSightings(Visit visit, long[] addresses) {
      float[] scores = new float[geography.trialMap.getZoneCount()];
      LongIntHashMap counts =
          sightingCountsByZone.computeIfAbsent(visit.trialZone, zone -> new LongIntHashMap());
      for (long address : addresses) {
        Visit first = firstVisits.get(address);
        float count = counts.addTo(address, 1);
        if (first == null) {
          firstVisits.put(address, visit);
        } else if (first.trialZone != visit.trialZone) {
          scores[first.trialZone] += 1 / (count * count);
        }
      }
      return scores;
    }
  }

  /** Appends the evidence that the phone of {@code marked} goes to the zone of {@code relay}. */
  void addFeatures(Visit marked, int relay, FloatArrayList row) {
    int zone = geography.getTrialZone(relay);
    int networkZone = geography.getNetworkZone(relay);
    row.add(marked.getEndProbability(networkZone), marked.getTrait(Trait.CLAIMS_RESIDENCE));
    List<ToDoubleFunction<Visit>> measures =
        List.of(
            visit -> visit.getEndProbability(networkZone),
            visit -> visit.getHeadingProbability(networkZone),
            visit -> visit.trialZone == zone && visit.getTrait(Trait.CLAIMS_RESIDENCE) > 0 ? 1 : 0,
            visit -> getScore(tracerScores, visit, zone),
            visit -> getScore(envelopeScores, visit, zone));
    for (ToDoubleFunction<Visit> measure : measures) {
      float[] means = new float[PERIOD_HOURS.length];
      for (int i = 0; i < means.length; i++) {
        means[i] = computeMean(marked, PERIOD_HOURS[i], measure);
      }
      row.add(means);
      // A trip on the day of the trial raises the later means above the earlier one.
      row.add(means[2] - means[0], means[3] - means[0]);
    }
  }

  private static float getScore(Map<Long, float[]> scoresByVisitId, Visit visit, int zone) {
    return Objects.requireNonNull(scoresByVisitId.get(visit.id))[zone];
  }

  private static float computeMean(Visit marked, int[] hours, ToDoubleFunction<Visit> measure) {
    return (float)
        marked.track.stream()
            .filter(visit -> visit.timeSeconds > marked.timeSeconds + hours[0] * 3600)
            .filter(visit -> visit.timeSeconds <= marked.timeSeconds + hours[1] * 3600)
            .mapToDouble(measure)
            .average()
            .orElse(0);
  }
}
