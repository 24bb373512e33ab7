package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.driftpost.replay.adversary.HeaderMatcher.Profile;
import org.driftpost.replay.adversary.Visit.Trait;
import org.driftpost.replay.scenario.ScenarioSettings;

/** Names the zone in which a marked phone, having left its own, spends most of the next day. */
final class MarkerTrials {
  private static final int TIME_FEATURE_COUNT = 5;
  private static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 5;

  /** The features after the prior ones that are also given relative to the best zone's. */
  private static final int SIGHTING_FEATURE_COUNT = 10;

  private static final float MIN_COOKIE_SHARE = 0.7f;
  private static final float MIN_MARKER_SCORE = 0.4f;
  private static final int PROFILE_BLOCK_SIZE = 200;

  private final Geography geography;

  /** By zone that has a relay, its visits in time order. */
  private final Map<Integer, List<Profile>> profilesByZone = new TreeMap<>();

  private record Question(Visit marked, int destination) {}

  private MarkerTrials(List<Visit> visits, Geography geography) {
    this.geography = geography;
    visits.stream()
        .collect(Collectors.groupingBy(visit -> geography.getTrialZone(visit.relay)))
        .forEach((zone, zoneVisits) -> profilesByZone.put(zone, createProfiles(zoneVisits)));
  }

  static TrialSet createTrials(
      List<Visit> visits, List<Itinerary> itineraries, Geography geography) {
    MarkerTrials source = new MarkerTrials(visits, geography);
    ScenarioSettings settings = geography.scenario.getSettings();
    // A trial needs the whole next day, so the period of the trials starts a day earlier.
    int fromSeconds = settings.measureFromSeconds() - Itinerary.DAY_SECONDS;
    int toSeconds = Math.max(settings.durationSeconds() - Itinerary.DAY_SECONDS, 0);
    List<Question> questions =
        visits.stream()
            .filter(visit -> visit.isMarked() && geography.isProtected(visit.phone))
            .filter(visit -> visit.timeSeconds >= fromSeconds && visit.timeSeconds <= toSeconds)
            .map(
                visit ->
                    new Question(
                        visit,
                        itineraries
                            .get(visit.phone)
                            .findLongestOtherZone(
                                geography.getTrialZone(visit.relay), visit.timeSeconds)))
            .filter(question -> source.profilesByZone.containsKey(question.destination))
            .toList();
    return new TrialSet(
        TrialSet.sampleQuestions(questions).parallelStream().map(source::createTrial).toList(),
        TIME_FEATURE_COUNT,
        PRIOR_FEATURE_COUNT);
  }

  private static List<Profile> createProfiles(List<Visit> visits) {
    List<Profile> profiles = new ArrayList<>();
    for (int start = 0; start < visits.size(); start += PROFILE_BLOCK_SIZE) {
      List<Visit> block =
          visits.subList(start, Math.min(visits.size(), start + PROFILE_BLOCK_SIZE));
      block.stream().map(new HeaderMatcher(block)::createProfile).forEach(profiles::add);
    }
    return profiles;
  }

  private Trial createTrial(Question question) {
    Visit marked = question.marked;
    List<Integer> zones = new ArrayList<>(profilesByZone.keySet());
    zones.remove((Integer) geography.getTrialZone(marked.relay));
    List<FloatArrayList> rows = zones.stream().map(zone -> computeRow(marked, zone)).toList();
    for (int i = 0; i < SIGHTING_FEATURE_COUNT; i++) {
      int feature = PRIOR_FEATURE_COUNT + i;
      float best = (float) rows.stream().mapToDouble(row -> row.get(feature)).max().orElseThrow();
      rows.forEach(row -> row.add(row.get(feature) - best));
    }
    boolean[] correct = new boolean[zones.size()];
    correct[zones.indexOf(question.destination)] = true;
    return new Trial(
        marked.phone,
        geography.listGroups(marked.phone, getProfiles(question.destination).get(0).visit().relay),
        rows.stream().map(FloatArrayList::toArray).toArray(float[][]::new),
        correct);
  }

  private List<Profile> getProfiles(int zone) {
    return Objects.requireNonNull(profilesByZone.get(zone));
  }

  private FloatArrayList computeRow(Visit marked, int zone) {
    List<Profile> later =
        getProfiles(zone).stream()
            .filter(
                profile ->
                    profile.visit().timeSeconds > marked.timeSeconds
                        && profile.visit().timeSeconds
                            <= marked.timeSeconds + Itinerary.DAY_SECONDS)
            .toList();
    int relay = getProfiles(zone).get(0).visit().relay;
    int origin = geography.getTrialZone(marked.relay);
    FloatArrayList row = new FloatArrayList();
    row.add(
        geography.getDistanceMetres(marked.relay, relay), geography.getDailyTrips(origin, zone));
    row.add(geography.trialMap.getPopulation(zone), geography.trialMap.getPopulation(origin));
    row.add(marked.timeSeconds % Itinerary.DAY_SECONDS);
    row.add(
        later.size(),
        (float) later.stream().filter(profile -> profile.visit().indexInStay == 0).count());
    row.add(
        marked.enrolled ? 1 : 0,
        marked.indexInStay,
        marked.stay.getLast().timeSeconds - marked.timeSeconds);
    addSightings(
        marked,
        later,
        visit -> marked.plantedCookie.computeShareIn(visit.heldCookie) >= MIN_COOKIE_SHARE,
        row);
    addSightings(marked, later, visit -> visit.heldTracers.contains(marked.plantedTracer), row);
    addHeaderScores(marked, later, row);
    row.add(
        marked.getTrait(Trait.HEADING_ZONE) == geography.getNetworkZone(relay)
            ? marked.getTrait(Trait.HEADING_PROBABILITY)
            : -1);
    row.add(marked.getTrait(Trait.CLAIMS_RESIDENCE));
    return row;
  }

  /** Adds the share of the visits that show a marker, the time left at the first, and the last. */
  private static void addSightings(
      Visit marked, List<Profile> later, Predicate<Visit> shows, FloatArrayList row) {
    IntSummaryStatistics delays =
        later.stream()
            .map(Profile::visit)
            .filter(shows)
            .mapToInt(visit -> visit.timeSeconds - marked.timeSeconds)
            .summaryStatistics();
    boolean seen = delays.getCount() > 0;
    row.add((float) delays.getCount() / Math.max(1, later.size()));
    row.add(seen ? Itinerary.DAY_SECONDS - delays.getMin() : -1, seen ? delays.getMax() : -1);
  }

  private static void addHeaderScores(Visit marked, List<Profile> later, FloatArrayList row) {
    float[] markers = HeaderHistogram.toFloats(marked.markerCounts);
    float bestScore = 0;
    float bestDelay = 0;
    float sum = 0;
    int matchCount = 0;
    for (Profile profile : later) {
      float score =
          HeaderMatcher.computeMarkerScore(
              markers, profile, HeaderMatcher.listSharedCells(marked, profile.visit()));
      sum += score;
      matchCount += score >= MIN_MARKER_SCORE ? 1 : 0;
      if (score > bestScore) {
        bestScore = score;
        bestDelay = profile.visit().timeSeconds - marked.timeSeconds;
      }
    }
    row.add(bestScore, bestDelay, sum / Math.max(1, later.size()), matchCount);
  }
}
