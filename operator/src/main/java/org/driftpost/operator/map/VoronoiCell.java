package org.driftpost.operator.map;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Position;

/**
 * Computes the area nearest to one site, by clipping a rectangle with each other site's bisector.
 */
final class VoronoiCell {
  static final int NO_SITE = -1;

  /** A corner, and the site across the edge from it to the next corner. */
  record Vertex(double x, double y, int neighborSite) {}

  /** A rectangle in the network's plane, in metres. */
  record Bounds(double west, double south, double east, double north) {}

  private VoronoiCell() {}

  static List<Vertex> computeCell(List<Position> sites, int site, Bounds bounds) {
    List<Vertex> cell =
        List.of(
            new Vertex(bounds.west(), bounds.south(), NO_SITE),
            new Vertex(bounds.east(), bounds.south(), NO_SITE),
            new Vertex(bounds.east(), bounds.north(), NO_SITE),
            new Vertex(bounds.west(), bounds.north(), NO_SITE));
    Position center = sites.get(site);
    double squaredRadius = Double.POSITIVE_INFINITY;
    for (int other = 0; other < sites.size(); other++) {
      Position position = sites.get(other);
      // The bisector lies at half the distance, so a farther site cannot cut the cell.
      if (getSquaredDistance(center, position.xMetres(), position.yMetres()) < 4 * squaredRadius) {
        cell = clipCell(cell, center, position, other);
        squaredRadius = 0;
        for (Vertex vertex : cell) {
          squaredRadius =
              Math.max(squaredRadius, getSquaredDistance(center, vertex.x(), vertex.y()));
        }
      }
    }
    return cell;
  }

  private static double getSquaredDistance(Position site, double x, double y) {
    return (x - site.xMetres()) * (x - site.xMetres())
        + (y - site.yMetres()) * (y - site.yMetres());
  }

  private static List<Vertex> clipCell(
      List<Vertex> cell, Position site, Position other, int otherIndex) {
    boolean isCut = false;
    for (int i = 0; i < cell.size() && !isCut; i++) {
      isCut = getExcess(cell.get(i), site, other) > 0;
    }
    if (!isCut) {
      return cell;
    }
    List<Vertex> clipped = new ArrayList<>();
    for (int i = 0; i < cell.size(); i++) {
      Vertex start = cell.get(i);
      Vertex end = cell.get((i + 1) % cell.size());
      double startExcess = getExcess(start, site, other);
      double endExcess = getExcess(end, site, other);
      if (startExcess <= 0) {
        clipped.add(start);
      }
      if ((startExcess > 0) != (endExcess > 0)) {
        double share = startExcess / (startExcess - endExcess);
        clipped.add(
            new Vertex(
                start.x() + share * (end.x() - start.x()),
                start.y() + share * (end.y() - start.y()),
                endExcess > 0 ? otherIndex : start.neighborSite()));
      }
    }
    return clipped;
  }

  /** Is linear in the vertex, and positive where it is nearer to {@code other}. */
  private static double getExcess(Vertex vertex, Position site, Position other) {
    return (other.xMetres() - site.xMetres()) * (2 * vertex.x() - site.xMetres() - other.xMetres())
        + (other.yMetres() - site.yMetres()) * (2 * vertex.y() - site.yMetres() - other.yMetres());
  }
}
