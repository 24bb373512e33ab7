package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.Position;

/** Finds the nearest site, in a k-d tree whose root is the median of each range. Immutable. */
public final class SiteTree {
  private record Site(Position position, int index) {}

  private final double[] xMetres;
  private final double[] yMetres;
  private final int[] indexes;

  public SiteTree(List<Position> positions) {
    List<Site> sites = new ArrayList<>();
    positions.forEach(position -> sites.add(new Site(position, sites.size())));
    sortAsTree(sites, true);
    xMetres = sites.stream().mapToDouble(site -> site.position().xMetres()).toArray();
    yMetres = sites.stream().mapToDouble(site -> site.position().yMetres()).toArray();
    indexes = sites.stream().mapToInt(Site::index).toArray();
  }

  /** Returns the list index of the nearest site, the lowest in a tie, or -1 without sites. */
  public int findIndex(Position position) {
    if (indexes.length == 0) {
      return -1;
    }
    return indexes[findNearest(position.xMetres(), position.yMetres(), 0, indexes.length, true, 0)];
  }

  private static void sortAsTree(List<Site> sites, boolean splitOnX) {
    if (sites.size() > 1) {
      sites.sort(
          Comparator.comparingInt(
              site -> splitOnX ? site.position().xMetres() : site.position().yMetres()));
      int median = sites.size() / 2;
      sortAsTree(sites.subList(0, median), !splitOnX);
      sortAsTree(sites.subList(median + 1, sites.size()), !splitOnX);
    }
  }

  private int findNearest(double x, double y, int start, int end, boolean splitOnX, int best) {
    if (start == end) {
      return best;
    }
    int root = (start + end) >>> 1;
    double difference = getSquaredDistance(best, x, y) - getSquaredDistance(root, x, y);
    int nearest =
        difference > 0 || (difference == 0 && indexes[root] < indexes[best]) ? root : best;
    double offset = splitOnX ? x - xMetres[root] : y - yMetres[root];
    boolean below = offset < 0;
    nearest = findNearest(x, y, below ? start : root + 1, below ? root : end, !splitOnX, nearest);
    if (offset * offset > getSquaredDistance(nearest, x, y)) {
      return nearest;
    }
    return findNearest(x, y, below ? root + 1 : start, below ? end : root, !splitOnX, nearest);
  }

  private double getSquaredDistance(int index, double x, double y) {
    double xOffset = x - xMetres[index];
    double yOffset = y - yMetres[index];
    return xOffset * xOffset + yOffset * yOffset;
  }
}
