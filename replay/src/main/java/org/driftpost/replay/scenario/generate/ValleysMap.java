package org.driftpost.replay.scenario.generate;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.PathFinder;
import org.driftpost.replay.scenario.Sampler;

/** The villages and roads of the reference profiles. */
final class ValleysMap {
  static final int VILLAGES_PER_AREA = 15;

  final int areaCount;
  final List<Position> villages = new ArrayList<>();
  final PathFinder roads = new PathFinder();
  private final Sampler random;

  ValleysMap(int areaCount, Sampler random) {
    this.areaCount = areaCount;
    this.random = random;
    createVillages();
  }

  int getArea(int village) {
    return village / VILLAGES_PER_AREA;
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
      villages.add(new Position(x, y));
      double rotation = random.nextDouble() * Math.PI;
      for (int index = 0; index < VILLAGES_PER_AREA - 1; index++) {
        int depth = index / 3 + 1;
        double angle = rotation + index % 3 * 2 * Math.PI / 3;
        int parent = depth == 1 ? town : town + index - 2;
        int dx = (int) (StrictMath.cos(angle) * depth * 3_500);
        int dy = (int) (StrictMath.sin(angle) * depth * 3_500);
        villages.add(new Position(x + dx, y + dy));
        roads.addEdge(parent, villages.size() - 1, 1);
      }
      boolean hasWest = area % columnCount > 0;
      boolean hasNorth = area >= columnCount;
      boolean preferWest = hasWest && (!hasNorth || random.source.nextBoolean());
      boolean both = random.nextDouble() < 0.5;
      if (hasWest && (preferWest || both)) {
        roads.addEdge(town, getTown(area - 1), 1);
      }
      if (hasNorth && (!preferWest || both)) {
        roads.addEdge(town, getTown(area - columnCount), 1);
      }
    }
  }

  /** Random walk over passes; returns the area reached after {@code stepCount} of them. */
  int walkAreas(int area, int stepCount) {
    int town = getTown(area);
    for (int step = 0; step < stepCount; step++) {
      List<Integer> towns =
          roads.getEdges(town).keySet().stream()
              .filter(village -> village % VILLAGES_PER_AREA == 0)
              .toList();
      if (!towns.isEmpty()) {
        town = random.pickFrom(towns);
      }
    }
    return getArea(town);
  }
}
