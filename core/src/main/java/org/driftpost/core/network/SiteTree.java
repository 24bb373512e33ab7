package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.Position;

/** An immutable k-d tree of relay sites. The median of each index range is that range's root. */
final class SiteTree {
  private record Site(Position position, int zone) {}

  private final double[] xMetres;
  private final double[] yMetres;
  private final int[] zones;

  SiteTree(List<Zone> zoneList) {
    List<Site> sites = new ArrayList<>();
    for (int zone = 0; zone < zoneList.size(); zone++) {
      for (Position position : zoneList.get(zone).sites) {
        sites.add(new Site(position, zone));
      }
    }
    sortAsTree(sites, true);
    xMetres = sites.stream().mapToDouble(site -> site.position().xMetres()).toArray();
    yMetres = sites.stream().mapToDouble(site -> site.position().yMetres()).toArray();
    zones = sites.stream().mapToInt(Site::zone).toArray();
  }

  /** Returns the zone of the nearest site, the lowest ID in a tie, or 0 without sites. */
  int findZone(Position position) {
    return zones.length == 0 ? 0 : zones[findIndex(position)];
  }

  /** Returns the position of the nearest site, or the origin without sites. */
  Position findPosition(Position position) {
    if (zones.length == 0) {
      return new Position(0, 0);
    }
    int index = findIndex(position);
    return new Position((int) xMetres[index], (int) yMetres[index]);
  }

  private int findIndex(Position position) {
    return findNearest(position.xMetres(), position.yMetres(), 0, zones.length, true, 0);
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
    int nearest = difference > 0 || (difference == 0 && zones[root] < zones[best]) ? root : best;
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
