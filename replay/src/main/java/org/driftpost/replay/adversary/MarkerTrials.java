package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.driftpost.replay.scenario.ScenarioSettings;

/** Names the zone in which a marked phone, having left its own, spends most of the next day. */
final class MarkerTrials {
  private static final int TIME_FEATURE_COUNT = 5;
  private static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 2;

  private final List<Visit> visits;
  private final Geography geography;

  /** By zone that has a relay, its visits in time order. */
  private final Map<Integer, List<Visit>> visitsByZone = new TreeMap<>();

  // By a tracer's address, the visit that planted it and the visits that held it.
  private final LongObjectHashMap<Visit> plantings = new LongObjectHashMap<>();
  private final LongObjectHashMap<List<Visit>> sightings = new LongObjectHashMap<>();

  private record Question(Visit marked, int destination) {}

  MarkerTrials(List<Visit> visits, Geography geography) {
    this.visits = visits;
    this.geography = geography;
    for (Visit visit : visits) {
      visitsByZone.computeIfAbsent(visit.trialZone, zone -> new ArrayList<>()).add(visit);
      for (int i = 0; i < Tracers.WEIGHTS.size(); i++) {
        plantings.put(Tracers.getAddress(visit.id, i), visit);
        sightings.put(Tracers.getAddress(visit.id, i), new ArrayList<>());
      }
      listHeldTracers(visit).forEach(tracer -> sightings.get(tracer).add(visit));
    }
  }

  TrialSet createTrials(List<Itinerary> itineraries) {
    ScenarioSettings settings = geography.scenario.getSettings();
    List<Question> questions = new ArrayList<>();
    for (Visit visit : visits) {
      // A trial needs the whole next day, so the period of the trials starts a day earlier.
      int endSeconds = visit.timeSeconds + Itinerary.DAY_SECONDS;
      int destination =
          itineraries.get(visit.phone).findLongestOtherZone(visit.trialZone, visit.timeSeconds);
      if (endSeconds >= settings.measureFromSeconds()
          && endSeconds <= settings.durationSeconds()
          && visitsByZone.containsKey(destination)) {
        questions.add(new Question(visit, destination));
      }
    }
    List<Trial> trials =
        TrialSet.sampleQuestions(questions, asked -> geography.isProtected(asked.marked.phone))
            .parallelStream()
            .map(this::createTrial)
            .toList();
    return new TrialSet(trials, TIME_FEATURE_COUNT, PRIOR_FEATURE_COUNT);
  }

  private LongStream listHeldTracers(Visit visit) {
    return Arrays.stream(visit.heldTracers.toArray()).filter(plantings::containsKey);
  }

  private Trial createTrial(Question question) {
    Visit marked = question.marked;
    List<List<Visit>> zones =
        visitsByZone.values().stream()
            .filter(zoneVisits -> zoneVisits.get(0).trialZone != marked.trialZone)
            .toList();
    List<List<Visit>> related = listRelatedVisits(marked);
    List<FloatArrayList> rows =
        zones.stream().map(zoneVisits -> computeRow(marked, zoneVisits, related)).toList();
    Trial.addMargins(rows, PRIOR_FEATURE_COUNT, rows.get(0).size());
    int relay = Objects.requireNonNull(visitsByZone.get(question.destination)).get(0).relay;
    return Trial.create(
        marked.phone,
        geography.listGroups(marked.phone, relay),
        rows,
        i -> zones.get(i).get(0).trialZone == question.destination);
  }

  /** Returns lists of visits whose zones and times suggest where the phone has been. */
  private List<List<Visit>> listRelatedVisits(Visit marked) {
    List<List<Visit>> lists = new ArrayList<>(List.of(marked.track));
    for (int i = 0; i < Tracers.WEIGHTS.size(); i++) {
      lists.add(sightings.get(Tracers.getAddress(marked.id, i)));
    }
    // A phone also collects the tracers of a zone in which it meets no relay.
    lists.add(
        marked.track.stream()
            .filter(
                visit ->
                    visit.id > marked.id
                        && visit.timeSeconds < marked.timeSeconds + 1.5 * Itinerary.DAY_SECONDS)
            .flatMapToLong(this::listHeldTracers)
            .filter(tracer -> !marked.heldTracers.contains(tracer))
            .distinct()
            .mapToObj(plantings::get)
            .toList());
    int zone = geography.getNetworkZone(marked.relay);
    lists.add(
        visits.stream()
            .filter(visit -> visit.id > marked.id && !visit.burstBytesByZone.isEmpty())
            .filter(visit -> visit.timeSeconds < marked.timeSeconds + Itinerary.DAY_SECONDS)
            .filter(visit -> visit.hasTags(zone, marked.timeSeconds))
            .toList());
    return lists;
  }

  private FloatArrayList computeRow(
      Visit marked, List<Visit> zoneVisits, List<List<Visit>> related) {
    int relay = zoneVisits.get(0).relay;
    int zone = zoneVisits.get(0).trialZone;
    FloatArrayList row = new FloatArrayList();
    row.add(geography.getDistanceMetres(marked.relay, relay));
    row.add(geography.getDailyTrips(marked.trialZone, zone));
    row.add(
        geography.trialMap.getPopulation(zone), geography.trialMap.getPopulation(marked.trialZone));
    row.add(marked.timeSeconds % Itinerary.DAY_SECONDS, zoneVisits.size(), marked.enrolled ? 1 : 0);
    for (List<Visit> relatedVisits : related) {
      int[] delays =
          relatedVisits.stream()
              .filter(visit -> visit.trialZone == zone)
              .mapToInt(visit -> visit.timeSeconds - marked.timeSeconds)
              .toArray();
      IntSummaryStatistics inTrial =
          Arrays.stream(delays)
              .filter(delay -> delay > 0 && delay <= Itinerary.DAY_SECONDS)
              .summaryStatistics();
      row.add(delays.length, (float) delays.length / zoneVisits.size());
      row.add((float) inTrial.getCount(), (float) inTrial.getCount() / zoneVisits.size());
      row.add(
          Math.max(-1, Itinerary.DAY_SECONDS - inTrial.getMin()), Math.max(-1, inTrial.getMax()));
    }
    Itinerary observed = new Itinerary();
    marked.track.forEach(visit -> observed.recordZone(visit.trialZone, visit.timeSeconds));
    row.add(observed.findLongestOtherZone(marked.trialZone, marked.timeSeconds) == zone ? 1 : 0);
    int networkZone = geography.getNetworkZone(relay);
    row.add(marked.getHeadingProbability(networkZone), marked.getQueryScore(networkZone));
    Stream<Float> headings =
        marked.track.stream().map(visit -> visit.getHeadingProbability(networkZone));
    row.add((float) headings.mapToDouble(Float::doubleValue).sum());
    row.add(
        (float) marked.track.stream().mapToDouble(visit -> visit.getQueryScore(networkZone)).sum());
    return row;
  }
}
