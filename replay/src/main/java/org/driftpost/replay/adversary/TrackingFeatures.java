package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.driftpost.replay.adversary.Visit.Trait;

/** The evidence that each visit of one block was made by the phone of a given earlier visit. */
final class TrackingFeatures {
  static final int TIME_FEATURE_COUNT = 5;
  static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 6;

  /** The features after the prior ones that are also given relative to the best candidate's. */
  private static final int SIMILARITY_COUNT = 4;

  /** The same for the last features, which compare lengths. */
  private static final int LENGTH_SIMILARITY_COUNT = 7;

  private static final float UNMEASURED = Float.MAX_VALUE;

  private final Geography geography;
  private final List<Candidate> candidates;

  private record Candidate(
      Visit visit,
      Function<long[], BitSet> announced,
      float[] tunnelled,
      float[] overheard,
      IntHashSet shortLengths) {
    Candidate(Visit visit) {
      this(
          visit,
          visit.announcement == null ? unused -> new BitSet() : visit.announcement.createMatcher(),
          FrameTrace.computeMeans(visit.traces.stream().filter(trace -> trace.tunnelled)),
          FrameTrace.computeMeans(visit.traces.stream().filter(trace -> !trace.tunnelled)),
          FrameTrace.listShortLengths(visit.traces));
    }

    /** Returns the indexes of the {@code addresses} that the phone showed or announced. */
    BitSet findMatches(long[] addresses) {
      BitSet matches = announced.apply(addresses);
      IntStream.range(0, addresses.length)
          .filter(i -> Arrays.binarySearch(visit.shownAddresses, addresses[i]) >= 0)
          .forEach(matches::set);
      return matches;
    }
  }

  TrackingFeatures(Geography geography, List<Visit> block) {
    this.geography = geography;
    candidates = block.stream().map(Candidate::new).toList();
  }

  /** Returns a row for each candidate. */
  List<FloatArrayList> computeRows(Visit given) {
    Visit last = given.getLastOfStay();
    List<BitSet> matches =
        candidates.stream().map(candidate -> candidate.findMatches(last.shownAddresses)).toList();
    int[] holderCounts = new int[last.shownAddresses.length];
    matches.forEach(indexes -> indexes.stream().forEach(index -> holderCounts[index]++));
    float[] lastVolumes = FrameTrace.computeMeans(last.traces.stream());
    IntHashSet lastShortLengths = FrameTrace.listShortLengths(last.traces);
    List<FloatArrayList> rows = new ArrayList<>();
    for (Candidate candidate : candidates) {
      BitSet matched = matches.get(rows.size());
      FloatArrayList row = new FloatArrayList();
      addPriors(given, candidate.visit, row);
      row.add((float) matched.cardinality() / Math.max(1, holderCounts.length));
      row.add((float) matched.stream().mapToDouble(index -> 1.0 / holderCounts[index]).sum());
      addMarkers(last, candidate.visit, row);
      addTraits(last, candidate.visit, row);
      addTags(last, candidate.visit, row);
      row.add(candidate.tunnelled);
      row.add(candidate.overheard);
      row.add(lastVolumes, 0, FrameTrace.TOTAL_COUNT);
      row.add(candidate.visit.traces.size(), last.traces.size());
      last.lengths.addSimilarities(candidate.visit.lengths, row);
      ShownLengths.addOverlap(lastShortLengths, candidate.shortLengths, row);
      rows.add(row);
    }
    Trial.addMargins(rows, rows.get(0).size() - LENGTH_SIMILARITY_COUNT, rows.get(0).size());
    Trial.addMargins(rows, PRIOR_FEATURE_COUNT, PRIOR_FEATURE_COUNT + SIMILARITY_COUNT);
    return rows;
  }

  private void addPriors(Visit given, Visit candidate, FloatArrayList row) {
    addTravel(given, candidate, row);
    row.add(
        given.timeSeconds % Itinerary.DAY_SECONDS, candidate.timeSeconds % Itinerary.DAY_SECONDS);
    row.add(given.enrolled ? 1 : 0, candidate.enrolled ? 1 : 0);
    row.add(given.fast ? 1 : 0, candidate.fast ? 1 : 0, candidate.airtimeMillis);
    row.add(geography.getDailyTrips(given.trialZone, candidate.trialZone));
  }

  private void addTravel(Visit departure, Visit arrival, FloatArrayList row) {
    float delaySeconds = arrival.timeSeconds - departure.timeSeconds;
    float distanceMetres = geography.getDistanceMetres(departure.relay, arrival.relay);
    row.add(delaySeconds, distanceMetres, delaySeconds / (distanceMetres + 1));
  }

  private void addMarkers(Visit last, Visit candidate, FloatArrayList row) {
    long sharedCount =
        Arrays.stream(last.heldTracers.toArray()).filter(candidate.heldTracers::contains).count();
    row.add(sharedCount / (last.heldTracers.size() + 1f));
    row.add((float) last.markersAfter.stream().filter(candidate.markersBefore::get).count());
    row.add(last.track.get(0).id == candidate.track.get(0).id ? 1 : 0);
    row.add(candidate.markersBefore.cardinality(), candidate.heldTracers.size());
    for (int i = 0; i < Tracers.WEIGHTS.size(); i++) {
      // A tracer that the phone hides on arrival becomes visible when a resident hands it back.
      long tracer = Tracers.getAddress(last.id, i);
      row.add(
          (float)
              candidate.stay.stream().filter(visit -> visit.heldTracers.contains(tracer)).count());
    }
    // Cookies that link visits only within a zone still show when a phone left and arrived.
    addTravel(last, candidate.stay.get(0), row);
    row.add(candidate.stay.indexOf(candidate), candidate.stay.size(), last.stay.size());
    row.add(candidate.getLastOfStay().timeSeconds - candidate.timeSeconds);
    row.add(last.timeSeconds - last.stay.get(0).timeSeconds);
  }

  /** A burst is shorter by the tags that the phone holds, and has other records too. */
  private void addTags(Visit last, Visit candidate, FloatArrayList row) {
    int bytes = candidate.burstBytesByZone.getOrDefault(geography.getNetworkZone(last.relay), -1);
    float tagBytes = bytes - candidate.getTrait(Trait.BASELINE_BURST_BYTES);
    int maxBytes = candidate.getMaxBurstBytes();
    int missingBytes = VisitTags.computeMissingBytes(last.timeSeconds, candidate.timeSeconds);
    for (float value : new float[] {bytes, tagBytes, bytes - maxBytes, tagBytes - missingBytes}) {
      row.add(bytes < 0 ? UNMEASURED : value);
    }
  }

  private void addTraits(Visit last, Visit candidate, FloatArrayList row) {
    for (Trait trait : Trait.values()) {
      float value = candidate.getTrait(trait);
      row.add(value, (value + 2) / (last.getTrait(trait) + 2));
    }
    int origin = geography.getNetworkZone(last.relay);
    row.add(candidate.getHeadingProbability(origin), candidate.getQueryScore(origin));
    row.add(last.compareQueries(candidate));
    row.add((float) last.authoredZones.stream().filter(candidate.authoredZones::get).count());
  }
}
