package org.driftpost.replay.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;

/** Finds the relay nearest to a position, by a sweep along the x axis. Immutable. */
final class RelayLocator {
  private record Site(int node, Position position) {}

  private final List<Site> sites = new ArrayList<>();
  private final int[] xMetres;

  RelayLocator(List<NodeRow> nodes) {
    for (int node = 0; node < nodes.size(); node++) {
      Position position = nodes.get(node).position();
      if (nodes.get(node).role() == Role.RELAY && position != null) {
        sites.add(new Site(node, position));
      }
    }
    sites.sort(Comparator.comparingInt(site -> site.position.xMetres()));
    xMetres = sites.stream().mapToInt(site -> site.position.xMetres()).toArray();
  }

  /** Returns the nearest relay's node, the lowest of a tie, or -1 if no relay has a position. */
  int findNearestRelay(Position position) {
    int found = Arrays.binarySearch(xMetres, position.xMetres());
    int start = found < 0 ? -found - 1 : found;
    int nearest = -1;
    long nearestSquare = Long.MAX_VALUE;
    for (int step = -1; step <= 1; step += 2) {
      for (int i = step < 0 ? start - 1 : start; i >= 0 && i < xMetres.length; i += step) {
        long dx = (long) xMetres[i] - position.xMetres();
        if (dx * dx > nearestSquare) {
          break;
        }
        Site site = sites.get(i);
        long dy = (long) site.position.yMetres() - position.yMetres();
        long square = dx * dx + dy * dy;
        if (square < nearestSquare || (square == nearestSquare && site.node < nearest)) {
          nearest = site.node;
          nearestSquare = square;
        }
      }
    }
    return nearest;
  }
}
