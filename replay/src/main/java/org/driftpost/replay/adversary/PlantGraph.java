package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Links each encounter to the earlier ones whose planted envelopes it announces or offers. Plants
 * fade within hours, but every visit renews them, so a chain of links follows a phone further than
 * one link. Immutable.
 */
final class PlantGraph {
  private static final int WINDOW_SECONDS = 24 * 3600;

  /** Bounds the work, and the false matches, of one announcement's tests. */
  private static final int MAX_PROBE_COUNT = 4_096;

  private static final int MAX_PATH_LENGTH = 4;
  private static final int MAX_INCOMING_COUNT = 3;
  private static final int MAX_LATER_VISIT_COUNT = 8;

  /** Weaker links are mostly false matches, or copies that another phone took. */
  private static final float MIN_STRENGTH = 1.2f;

  /** The strength at which a link is as likely true as false. It only scales a feature. */
  private static final float EVEN_STRENGTH = 2;

  private static final float MIN_CONFIDENCE = 0.1f;

  private record Edge(Observation from, Observation to, float strength) {}

  private record Plant(Observation origin, long address, int count) {}

  private final Geography geography;
  private final LongObjectHashMap<Plant> plants = new LongObjectHashMap<>();
  private final Map<Integer, List<Plant>> plantsByDestination = new HashMap<>();
  private final Map<Observation, List<Edge>> incoming = new HashMap<>();
  private final Map<Observation, List<Edge>> outgoing = new HashMap<>();

  /** {@code observations} is the whole pooled log, in time order. */
  PlantGraph(Geography geography, List<Observation> observations) {
    this.geography = geography;
    for (Observation observation : observations) {
      EnvelopeList received = observation.received();
      for (int i = 0; i < received.size(); i++) {
        Plant plant = new Plant(observation, received.addresses()[i], received.getCount(i));
        plants.put(plant.address, plant);
        plantsByDestination
            .computeIfAbsent(received.getZone(i), zone -> new ArrayList<>())
            .add(plant);
      }
    }
    for (Edge edge : observations.parallelStream().flatMap(this::findEdges).toList()) {
      incoming.computeIfAbsent(edge.to, unused -> new ArrayList<>()).add(edge);
      outgoing.computeIfAbsent(edge.from, unused -> new ArrayList<>()).add(edge);
    }
  }

  /**
   * Appends how well chains from the query reach each candidate, and how well other encounters
   * explain it.
   */
  void addFeatures(List<FloatArrayList> rows, Observation query, List<Observation> candidates) {
    Map<Observation, Float> forward = followChains(Map.of(query, 1f), true);
    // Plants from the phone's earlier visits count too, above all when it comes home.
    Map<Observation, Float> bothWays = followChains(followChains(Map.of(query, 1f), false), true);
    int zone = geography.getNetworkZone(candidates.get(0).box());
    LongArrayList probes = new LongArrayList();
    FloatArrayList probeWeights = new FloatArrayList();
    bothWays.forEach(
        (visit, confidence) -> {
          EnvelopeList received = visit.received();
          for (int i = 0; i < received.size() && getZone(visit) == getZone(query); i++) {
            if (received.getZone(i) == zone) {
              probes.add(received.addresses()[i]);
              probeWeights.add(confidence * getWeight(received.getCount(i)));
            }
          }
        });
    for (int i = 0; i < candidates.size(); i++) {
      Observation candidate = candidates.get(i);
      float[] sums = new float[5];
      for (Edge edge : incoming.getOrDefault(candidate, List.of())) {
        boolean local = getZone(edge.from) == getZone(candidate);
        int index = local ? 0 : getZone(edge.from) == getZone(query) ? 1 : 2;
        sums[index] = Math.max(sums[index], edge.from.equals(query) ? 0 : edge.strength);
        sums[3] += edge.strength * forward.getOrDefault(edge.from, 0f);
        sums[4] += edge.strength * bothWays.getOrDefault(edge.from, 0f);
      }
      rows.get(i).add(sums);
      rows.get(i).add(forward.getOrDefault(candidate, 0f), bothWays.getOrDefault(candidate, 0f));
      rows.get(i).add(testLaterVisits(candidate, probes, probeWeights));
    }
  }

  /**
   * Tests the plants of the query's chain against the candidate and its later visits, since a phone
   * may hold back what it brought along at first. Returns the candidate's own weighted matches, the
   * best later ones, and the number of later visits.
   */
  private float[] testLaterVisits(
      Observation candidate, LongArrayList probes, FloatArrayList probeWeights) {
    float[] features = new float[3];
    if (probes.isEmpty()) {
      return features;
    }
    followChains(Map.of(candidate, 1f), true).entrySet().stream()
        .filter(visit -> getZone(visit.getKey()) == getZone(candidate))
        .limit(MAX_LATER_VISIT_COUNT)
        .forEach(
            visit -> {
              boolean[] matches = visit.getKey().testAnnouncements(probes.toArray());
              float sum =
                  (float)
                      IntStream.range(0, matches.length)
                          .filter(i -> matches[i])
                          .mapToDouble(probeWeights::get)
                          .sum();
              int index = visit.getKey().equals(candidate) ? 0 : 1;
              features[index] = Math.max(features[index], sum * visit.getValue());
              features[2] += (float) index;
            });
    return features;
  }

  /** The more copies a plant had, the more other phones have it by now. */
  private static float getWeight(int count) {
    return (float) Math.pow(Math.max(1, count), -0.25);
  }

  /**
   * Returns, for each encounter that a short chain reaches, the best product of its links'
   * confidences.
   */
  private Map<Observation, Float> followChains(Map<Observation, Float> starts, boolean forward) {
    Map<Observation, Float> confidences = new LinkedHashMap<>(starts);
    Map<Observation, Float> frontier = starts;
    for (int length = 0; length < MAX_PATH_LENGTH; length++) {
      Map<Observation, Float> next = new LinkedHashMap<>();
      frontier.forEach(
          (observation, confidence) -> {
            for (Edge edge : (forward ? outgoing : incoming).getOrDefault(observation, List.of())) {
              float square = edge.strength * edge.strength;
              float product = confidence * square / (square + EVEN_STRENGTH * EVEN_STRENGTH);
              Observation end = forward ? edge.to : edge.from;
              if (product > confidences.getOrDefault(end, MIN_CONFIDENCE)) {
                confidences.put(end, product);
                next.put(end, product);
              }
            }
          });
      frontier = next;
    }
    return confidences;
  }

  private Stream<Edge> findEdges(Observation observation) {
    List<Plant> probes = listRecentPlants(observation);
    boolean[] matches =
        observation.testAnnouncements(probes.stream().mapToLong(Plant::address).toArray());
    Set<Plant> found = new LinkedHashSet<>();
    IntStream.range(0, matches.length)
        .filter(i -> matches[i])
        .forEach(i -> found.add(probes.get(i)));
    Arrays.stream(observation.shown().addresses())
        .mapToObj(plants::get)
        .filter(Objects::nonNull)
        .forEach(found::add);
    Map<Observation, Float> strengths = new LinkedHashMap<>();

    found.forEach(plant -> strengths.merge(plant.origin, getWeight(plant.count), Float::sum));
    return strengths.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() >= MIN_STRENGTH
                    && entry.getKey().timeSeconds() < observation.timeSeconds())
        .map(entry -> new Edge(entry.getKey(), observation, entry.getValue()))
        .sorted(Comparator.comparingDouble(edge -> -edge.strength))
        .limit(MAX_INCOMING_COUNT);
  }

  private List<Plant> listRecentPlants(Observation observation) {
    if (!observation.isAnnounced()) {
      return List.of();
    }
    List<Plant> all =
        plantsByDestination.getOrDefault(geography.getNetworkZone(observation.box()), List.of());
    int end = countPlantsBefore(all, observation.timeSeconds());
    return all.subList(
        Math.max(
            end - MAX_PROBE_COUNT,
            countPlantsBefore(all, observation.timeSeconds() - WINDOW_SECONDS)),
        end);
  }

  private static int countPlantsBefore(List<Plant> sorted, int timeSeconds) {
    // The comparator never reports a match, so the search ends at the first plant of that time.
    return -1
        - Collections.binarySearch(
            sorted, null, (plant, unused) -> plant.origin.timeSeconds() < timeSeconds ? -1 : 1);
  }

  private int getZone(Observation observation) {
    return geography.getTrialZone(observation.box());
  }
}
