package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.driftpost.core.model.Position;

/** Decides which relay sites adjoin. */
final class SiteGraph {
  private SiteGraph() {}

  /**
   * Returns a connected graph: the Gabriel graph of the sites if there are no {@code routes}, else
   * the routes and the shortest edges that join their components. It has one of {@code
   * closedRoutes}, each with its lower index first, only if nothing else joins two components.
   */
  static List<SiteRoute> connectSites(
      List<Position> sites, List<SiteRoute> routes, Set<SiteRoute> closedRoutes) {
    if (routes.isEmpty() && closedRoutes.isEmpty()) {
      return findGabrielEdges(sites);
    }
    DisjointSets components = new DisjointSets(sites.size());
    routes.forEach(route -> components.join(route.first(), route.second()));
    List<SiteRoute> edges = new ArrayList<>(routes);
    if (components.getSetCount() > 1) {
      List<SiteRoute> candidates = findGabrielEdges(sites);
      candidates.sort(
          Comparator.<SiteRoute, Boolean>comparing(closedRoutes::contains)
              .thenComparingLong(route -> getSquaredLength(sites, route)));
      for (SiteRoute candidate : candidates) {
        if (components.join(candidate.first(), candidate.second())) {
          edges.add(candidate);
        }
      }
    }
    return edges;
  }

  static long getSquaredLength(List<Position> sites, SiteRoute route) {
    Position second = sites.get(route.second());
    return getDotProduct(sites.get(route.first()), second, second);
  }

  /** Two sites adjoin unless a third lies in the disc that has them as its diameter. */
  private static List<SiteRoute> findGabrielEdges(List<Position> sites) {
    Position[] positions = sites.toArray(new Position[0]);
    List<SiteRoute> edges = new ArrayList<>();
    int[] candidates = new int[positions.length];
    for (int site = 0; site < positions.length; site++) {
      int candidateCount = 0;
      for (int other = 0; other < positions.length; other++) {
        if (positions[other].xMetres() != positions[site].xMetres()
            || positions[other].yMetres() != positions[site].yMetres()) {
          candidates[candidateCount++] = other;
        } else if (other < site) {
          // The first site at a position stands for all the others there.
          edges.add(new SiteRoute(other, site, 0));
          candidateCount = 0;
          break;
        }
      }
      addEdgesOfSite(positions, site, candidates, candidateCount, edges);
    }
    return edges;
  }

  /** Each round drops the half-plane behind the nearest candidate, so few rounds are needed. */
  private static void addEdgesOfSite(
      Position[] positions, int site, int[] candidates, int candidateCount, List<SiteRoute> edges) {
    Position origin = positions[site];
    int remainingCount = candidateCount;
    while (remainingCount > 0) {
      int nearest = -1;
      long nearestDistance = Long.MAX_VALUE;
      for (int i = 0; i < remainingCount; i++) {
        long distance = getDotProduct(origin, positions[candidates[i]], positions[candidates[i]]);
        if (distance < nearestDistance) {
          nearest = candidates[i];
          nearestDistance = distance;
        }
      }
      if (site < nearest && isDiscEmpty(positions, origin, positions[nearest])) {
        edges.add(new SiteRoute(site, nearest, 0));
      }
      int keptCount = 0;
      for (int i = 0; i < remainingCount; i++) {
        if (getDotProduct(positions[nearest], origin, positions[candidates[i]]) > 0) {
          candidates[keptCount++] = candidates[i];
        }
      }
      remainingCount = keptCount;
    }
  }

  private static boolean isDiscEmpty(Position[] positions, Position first, Position second) {
    for (Position third : positions) {
      if (getDotProduct(third, first, second) <= 0
          && !third.equals(first)
          && !third.equals(second)) {
        return false;
      }
    }
    return true;
  }

  private static long getDotProduct(Position origin, Position first, Position second) {
    return (long) (first.xMetres() - origin.xMetres()) * (second.xMetres() - origin.xMetres())
        + (long) (first.yMetres() - origin.yMetres()) * (second.yMetres() - origin.yMetres());
  }
}
