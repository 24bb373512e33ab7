package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.replay.adversary.HeaderMatcher.Profile;
import org.driftpost.replay.adversary.Visit.Trait;
import org.jspecify.annotations.Nullable;

/** The evidence that each visit of one block was made by the phone of a given earlier visit. */
final class TrackingFeatures {
  static final int TIME_FEATURE_COUNT = 5;
  static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 13;

  /** The features after the prior ones that are also given relative to the best candidate's. */
  private static final int SIMILARITY_COUNT = HeaderMatcher.FEATURE_COUNT + 4;

  private final Geography geography;
  private final List<Visit> block;
  private final HeaderMatcher matcher;
  private final List<Profile> profiles;
  private final @Nullable HashedSet[] announcements;

  TrackingFeatures(Geography geography, List<Visit> block) {
    this.geography = geography;
    this.block = block;
    matcher = new HeaderMatcher(block);
    profiles = block.stream().map(matcher::createProfile).toList();
    announcements = new HashedSet[block.size()];
    for (int i = 0; i < announcements.length; i++) {
      Announcement announcement = block.get(i).announcement;
      announcements[i] = announcement == null ? null : announcement.decode();
    }
  }

  /**
   * Returns a row for each candidate. The relay knows the last visit of the stay of {@code given}.
   */
  float[][] computeRows(Visit given) {
    Visit query = given.stay.getLast();
    Visit marked = given.stay.findLastMarked();
    Profile profile = matcher.createProfile(query);
    List<BitSet> matches = findAddressMatches(query.shownAddresses);
    int[] holderCounts = new int[query.shownAddresses.length];
    matches.forEach(positions -> positions.stream().forEach(position -> holderCounts[position]++));
    List<FloatArrayList> rows = new ArrayList<>();
    for (int i = 0; i < block.size(); i++) {
      Visit candidate = block.get(i);
      FloatArrayList row = new FloatArrayList();
      addTimes(given, candidate, row);
      addStays(query, candidate, row);
      HeaderMatcher.addFeatures(profile, marked, profiles.get(i), row);
      row.add(marked == null ? -1 : marked.plantedCookie.computeShareIn(candidate.heldCookie));
      row.add(query.heldCookie.computeShareIn(candidate.heldCookie));
      row.add((float) matches.get(i).cardinality() / Math.max(1, holderCounts.length));
      row.add(
          (float)
              matches.get(i).stream().mapToDouble(position -> 1.0 / holderCounts[position]).sum());
      addTraits(query, marked, candidate, row);
      rows.add(row);
    }
    for (int feature = PRIOR_FEATURE_COUNT;
        feature < PRIOR_FEATURE_COUNT + SIMILARITY_COUNT;
        feature++) {
      addMargins(rows, feature, query);
    }
    return rows.stream().map(FloatArrayList::toArray).toArray(float[][]::new);
  }

  private void addTimes(Visit given, Visit candidate, FloatArrayList row) {
    float delaySeconds = candidate.timeSeconds - given.timeSeconds;
    float distanceMetres = geography.getDistanceMetres(given.relay, candidate.relay);
    row.add(delaySeconds, distanceMetres, delaySeconds / (distanceMetres + 1));
    row.add(
        given.timeSeconds % Itinerary.DAY_SECONDS, candidate.timeSeconds % Itinerary.DAY_SECONDS);
  }

  private void addStays(Visit query, Visit candidate, FloatArrayList row) {
    float delaySeconds = candidate.stay.visits.get(0).timeSeconds - query.timeSeconds;
    row.add(
        delaySeconds,
        delaySeconds / (geography.getDistanceMetres(query.relay, candidate.relay) + 1));
    row.add(candidate.indexInStay, candidate.stay.visits.size(), query.stay.visits.size());
    row.add(candidate.stay.getLast().timeSeconds - candidate.timeSeconds);
    row.add(query.timeSeconds - query.stay.visits.get(0).timeSeconds);
    row.add(
        query.enrolled ? 1 : 0,
        candidate.enrolled ? 1 : 0,
        query.fast ? 1 : 0,
        candidate.fast ? 1 : 0);
    row.add(candidate.airtimeMillis);
    row.add(
        geography.getDailyTrips(
            geography.getTrialZone(query.relay), geography.getTrialZone(candidate.relay)));
  }

  /** Returns, by candidate, the positions of the {@code addresses} that it showed or announced. */
  private List<BitSet> findAddressMatches(long[] addresses) {
    List<BitSet> matches = new ArrayList<>();
    for (int i = 0; i < block.size(); i++) {
      HashedSet announced = announcements[i];
      long[] shown = block.get(i).shownAddresses;
      BitSet positions = announced == null ? new BitSet() : announced.findMatches(addresses);
      IntStream.range(0, addresses.length)
          .filter(position -> Arrays.binarySearch(shown, addresses[position]) >= 0)
          .forEach(positions::set);
      matches.add(positions);
    }
    return matches;
  }

  private void addTraits(Visit query, @Nullable Visit marked, Visit candidate, FloatArrayList row) {
    for (Trait trait : Trait.values()) {
      if (trait != Trait.HEADING_ZONE) {
        row.add(
            candidate.getTrait(trait),
            (candidate.getTrait(trait) + 2) / (query.getTrait(trait) + 2));
      }
    }
    float heading = candidate.getTrait(Trait.HEADING_ZONE);
    row.add(heading == geography.getNetworkZone(query.relay) ? 1 : 0);
    row.add(heading == query.getTrait(Trait.HEADING_ZONE) ? 1 : 0);
    row.add(candidate.heldCookie.getSize(), geography.isTargeted(query) ? 1 : 0);
    row.add(marked != null && candidate.heldTracers.contains(marked.plantedTracer) ? 1 : 0);
  }

  /**
   * Adds each row's {@code feature} less the best among the stays that began after {@code query}.
   */
  private void addMargins(List<FloatArrayList> rows, int feature, Visit query) {
    float best =
        (float)
            IntStream.range(0, rows.size())
                .filter(
                    i ->
                        block.get(i).indexInStay == 0
                            && block.get(i).timeSeconds > query.timeSeconds)
                .mapToDouble(i -> rows.get(i).get(feature))
                .max()
                .orElse(0);
    rows.forEach(row -> row.add(row.get(feature) - best));
  }
}
