package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.driftpost.core.model.Position;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.triangulate.DelaunayTriangulationBuilder;

/** Decides which relay sites adjoin. */
final class SiteGraph {
  private SiteGraph() {}

  /**
   * Returns a connected graph: the Gabriel graph of the sites if there are no {@code routes}, else
   * the routes and the shortest edges that join their components. Those are {@code closedRoutes}
   * where possible, since a road that is in the spreadsheet is the gap that the operator knows.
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
      candidates.addAll(closedRoutes);
      candidates.sort(
          Comparator.<SiteRoute, Boolean>comparing(route -> !closedRoutes.contains(route))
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

  /**
   * Two sites adjoin unless a third lies in the disc that has them as its diameter. Only an edge of
   * the Delaunay triangulation can qualify.
   */
  private static List<SiteRoute> findGabrielEdges(List<Position> sites) {
    List<SiteRoute> edges = new ArrayList<>();
    Map<Coordinate, Integer> indexes = new HashMap<>();
    for (int site = 0; site < sites.size(); site++) {
      Coordinate point = new Coordinate(sites.get(site).xMetres(), sites.get(site).yMetres());
      Integer first = indexes.putIfAbsent(point, site);
      if (first != null) {
        // The first site at a position stands for all the others there.
        edges.add(new SiteRoute(first, site, 0));
      }
    }
    if (indexes.size() > 1) {
      DelaunayTriangulationBuilder triangulation = new DelaunayTriangulationBuilder();
      triangulation.setSites(indexes.keySet());
      Geometry lines = triangulation.getEdges(new GeometryFactory());
      for (int line = 0; line < lines.getNumGeometries(); line++) {
        Coordinate[] points = lines.getGeometryN(line).getCoordinates();
        int[] ends = Stream.of(points).mapToInt(indexes::get).sorted().toArray();
        if (isDiscEmpty(sites, sites.get(ends[0]), sites.get(ends[1]))) {
          edges.add(new SiteRoute(ends[0], ends[1], 0));
        }
      }
    }
    edges.sort(Comparator.comparingInt(SiteRoute::first).thenComparingInt(SiteRoute::second));
    return edges;
  }

  private static boolean isDiscEmpty(List<Position> sites, Position first, Position second) {
    return sites.stream()
        .filter(third -> getDotProduct(third, first, second) <= 0)
        .allMatch(third -> third.equals(first) || third.equals(second));
  }

  private static long getDotProduct(Position origin, Position first, Position second) {
    return (long) (first.xMetres() - origin.xMetres()) * (second.xMetres() - origin.xMetres())
        + (long) (first.yMetres() - origin.yMetres()) * (second.yMetres() - origin.yMetres());
  }
}
