package org.driftpost.replay.forecast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;

/** Groups villages around the largest ones, because the traffic model needs districts. */
final class Districts {
  static final int WORKER_COUNT = 2_000;

  private Districts() {}

  /** Returns the district of each village. */
  static int[] assignVillages(RelayLayout layout) {
    List<RelayRow> rows = layout.getRows();
    List<Integer> villages = IntStream.range(0, rows.size()).boxed().toList();
    List<Integer> towns = new ArrayList<>();
    // A village is a town unless a larger town is among the nearest villages that would fill its
    // district.
    for (int village :
        villages.stream()
            .filter(index -> rows.get(index).workers() > 0)
            .sorted(Comparator.comparingInt(index -> -rows.get(index).workers()))
            .toList()) {
      boolean nearTown = false;
      int workerCount = 0;
      for (int other : villages.stream().sorted(compareDistances(layout, village)).toList()) {
        if (workerCount >= WORKER_COUNT) {
          break;
        }
        nearTown |= towns.contains(other);
        workerCount += rows.get(other).workers();
      }
      if (!nearTown) {
        towns.add(village);
      }
    }
    return villages.stream()
        .mapToInt(
            village -> towns.indexOf(Collections.min(towns, compareDistances(layout, village))))
        .toArray();
  }

  private static Comparator<Integer> compareDistances(RelayLayout layout, int origin) {
    List<Position> positions = layout.getPositions();
    return Comparator.comparingDouble(
        village -> positions.get(origin).getDistanceMetres(positions.get(village)));
  }
}
