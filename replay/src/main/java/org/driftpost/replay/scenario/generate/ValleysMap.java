package org.driftpost.replay.scenario.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.replay.scenario.Sampler;

/** The villages and roads of the reference profiles. */
final class ValleysMap {
  static final int VILLAGES_PER_AREA = 15;

  record ValleysVillage(int area, int parent, int x, int y) {}

  final int areaCount;
  final List<ValleysVillage> villages = new ArrayList<>();
  private final Sampler random;
  private final List<List<Integer>> roads = new ArrayList<>();
  private final int[][] nextHops;

  ValleysMap(int areaCount, Sampler random) {
    this.areaCount = areaCount;
    this.random = random;
    createVillages();
    nextHops =
        IntStream.range(0, villages.size()).mapToObj(this::findNextHops).toArray(int[][]::new);
  }

  int getArea(int village) {
    return villages.get(village).area();
  }

  int getNextHop(int village, int target) {
    return nextHops[target][village];
  }

  static int getTown(int area) {
    return area * VILLAGES_PER_AREA;
  }

  /** Each area is a market town with three side valleys; passes join the towns on a grid. */
  private void createVillages() {
    int columnCount = (int) Math.ceil(Math.sqrt(areaCount));
    for (int area = 0; area < areaCount; area++) {
      int town = getTown(area);
      int x = area % columnCount * 40_000;
      int y = area / columnCount * 40_000;
      addVillage(new ValleysVillage(area, -1, x, y));
      double rotation = random.nextDouble() * Math.PI;
      for (int index = 0; index < VILLAGES_PER_AREA - 1; index++) {
        int depth = index / 3 + 1;
        double angle = rotation + index % 3 * 2 * Math.PI / 3;
        int parent = depth == 1 ? town : town + index - 2;
        int dx = (int) (StrictMath.cos(angle) * depth * 3_500);
        int dy = (int) (StrictMath.sin(angle) * depth * 3_500);
        addVillage(new ValleysVillage(area, parent, x + dx, y + dy));
        addRoad(parent, villages.size() - 1);
      }
      boolean hasWest = area % columnCount > 0;
      boolean hasNorth = area >= columnCount;
      boolean preferWest = hasWest && (!hasNorth || random.source.nextBoolean());
      boolean both = random.nextDouble() < 0.5;
      if (hasWest && (preferWest || both)) {
        addRoad(town, getTown(area - 1));
      }
      if (hasNorth && (!preferWest || both)) {
        addRoad(town, getTown(area - columnCount));
      }
    }
  }

  private void addVillage(ValleysVillage village) {
    villages.add(village);
    roads.add(new ArrayList<>());
  }

  private void addRoad(int a, int b) {
    roads.get(a).add(b);
    roads.get(b).add(a);
  }

  private int[] findNextHops(int target) {
    int[] hops = new int[villages.size()];
    Arrays.fill(hops, -1);
    hops[target] = target;
    ArrayDeque<Integer> queue = new ArrayDeque<>(List.of(target));
    while (!queue.isEmpty()) {
      int village = queue.poll();
      for (int neighbor : roads.get(village)) {
        if (hops[neighbor] < 0) {
          hops[neighbor] = village;
          queue.add(neighbor);
        }
      }
    }
    return hops;
  }

  /** Random walk over passes; returns the area reached after {@code stepCount} of them. */
  int walkAreas(int area, int stepCount) {
    int town = getTown(area);
    for (int step = 0; step < stepCount; step++) {
      List<Integer> towns =
          roads.get(town).stream().filter(village -> villages.get(village).parent() < 0).toList();
      if (!towns.isEmpty()) {
        town = random.pickFrom(towns);
      }
    }
    return villages.get(town).area();
  }
}
