package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.PHONES_PER_AREA;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.PathFinder;
import org.driftpost.replay.scenario.Sampler;

/** Villages of very unequal size, scattered around towns and joined by irregular roads. */
final class RoadMap {
  private static final int AREA_SPACING_METRES = 30_000;

  /** The detour, relative to the direct distance, above which two near villages may get a road. */
  private static final double MAX_DETOUR = 2.5;

  /** A village; the first of an area is its town. */
  record RoadVillage(int index, int area, Location location, int population) {}

  /** One direction of a road. */
  record Road(int from, int to, int lengthMetres, Location location) {}

  final List<RoadVillage> villages = new ArrayList<>();
  final List<List<RoadVillage>> areas = new ArrayList<>();
  private final List<List<Road>> roads = new ArrayList<>();
  private final PathFinder paths = new PathFinder();
  private final Sampler random;
  private final double roadEncounters;

  /**
   * An area has 0.5 to 1.5 times {@code meanVillageCount}. The rates are as in {@link Location}.
   */
  RoadMap(
      int areaCount,
      int meanVillageCount,
      double villageEncounters,
      double roadEncounters,
      Sampler random) {
    this.random = random;
    this.roadEncounters = roadEncounters;
    int columnCount = (int) Math.ceil(Math.sqrt(areaCount));
    for (int area = 0; area < areaCount; area++) {
      Position gridPoint =
          new Position(
              area % columnCount * AREA_SPACING_METRES, area / columnCount * AREA_SPACING_METRES);
      addArea(
          random.samplePosition(gridPoint, 5_000),
          meanVillageCount / 2 + random.nextInt(meanVillageCount + 1),
          villageEncounters);
    }
    addSpanningTree();
    addShortcuts();
  }

  RoadVillage getTown(int area) {
    return areas.get(area).get(0);
  }

  int getDistanceMetres(int from, int target) {
    return (int) paths.getDistance(from, target);
  }

  /** Returns the first road of the shortest route between two different villages. */
  Road getNextRoad(int from, int target) {
    return Collections.min(
        roads.get(from),
        Comparator.comparingInt(road -> road.lengthMetres + getDistanceMetres(road.to, target)));
  }

  /** Returns the villages' cumulative weights: population over a power of the distance. */
  double[] getGravityWeights(int origin, double exponent) {
    double[] weights = new double[villages.size()];
    for (RoadVillage village : villages) {
      double metres = 4_000.0 + getDistanceMetres(village.index, origin);
      weights[village.index] = village.population * StrictMath.pow(metres, -exponent);
    }
    return Sampler.accumulate(weights);
  }

  RoadVillage sampleVillage(RoadVillage origin, double exponent) {
    return villages.get(random.sampleIndex(getGravityWeights(origin.index, exponent)));
  }

  /** Village sizes follow Zipf's law, with noise. */
  private void addArea(Position townPosition, int villageCount, double hourlyEncounters) {
    double[] weights = new double[villageCount];
    Arrays.setAll(weights, rank -> random.sampleLogNormal(1, 0.3) * StrictMath.pow(rank + 1, -0.8));
    int[] populations = random.sampleCounts(PHONES_PER_AREA, weights);
    List<RoadVillage> area = new ArrayList<>();
    for (int rank = 0; rank < villageCount; rank++) {
      Position position = rank == 0 ? townPosition : random.samplePosition(townPosition, 7_000);
      Location location = new Location(position, 250, hourlyEncounters);
      area.add(new RoadVillage(villages.size() + rank, areas.size(), location, populations[rank]));
      roads.add(new ArrayList<>());
    }
    villages.addAll(area);
    areas.add(area);
  }

  /** Prim's algorithm. */
  private void addSpanningTree() {
    int[] parents = new int[villages.size()];
    boolean[] connected = new boolean[villages.size()];
    for (int latest = 0; latest >= 0; ) {
      connected[latest] = true;
      int next = -1;
      for (int village = 0; village < parents.length; village++) {
        if (connected[village]) {
          continue;
        }
        if (getDirectMetres(village, latest) < getDirectMetres(village, parents[village])) {
          parents[village] = latest;
        }
        if (next < 0
            || getDirectMetres(village, parents[village]) < getDirectMetres(next, parents[next])) {
          next = village;
        }
      }
      if (next >= 0) {
        addRoad(next, parents[next]);
      }
      latest = next;
    }
  }

  /** Adds most roads that save a long detour, from a village to its town or between near towns. */
  private void addShortcuts() {
    for (RoadVillage village : villages) {
      boolean isTown = getTown(village.area).index == village.index;
      int[] targets =
          isTown ? IntStream.range(0, village.area).toArray() : new int[] {village.area};
      for (int area : targets) {
        int town = getTown(area).index;
        int directMetres = getDirectMetres(village.index, town);
        if (directMetres < 1.3 * AREA_SPACING_METRES
            && getDistanceMetres(village.index, town) > MAX_DETOUR * directMetres
            && random.nextBoolean(0.7)) {
          addRoad(village.index, town);
        }
      }
    }
  }

  private void addRoad(int first, int second) {
    Position a = villages.get(first).location.center;
    Position b = villages.get(second).location.center;
    Position middle =
        new Position((a.xMetres() + b.xMetres()) / 2, (a.yMetres() + b.yMetres()) / 2);
    int lengthMetres = 1 + getDirectMetres(first, second);
    paths.addEdge(first, second, lengthMetres);
    // Each direction has its own location, so travellers meet only those who go their way.
    for (int from : List.of(first, second)) {
      Location location = new Location(middle, lengthMetres / 10, roadEncounters);
      roads.get(from).add(new Road(from, first + second - from, lengthMetres, location));
    }
  }

  private int getDirectMetres(int first, int second) {
    return (int)
        villages.get(first).location.center.getDistanceMetres(villages.get(second).location.center);
  }
}
