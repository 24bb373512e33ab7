package org.driftpost.core.network;

import java.util.List;
import org.driftpost.core.model.Position;

/**
 * Rounds relay positions, so that the network file on a seized phone shows villages and not houses.
 * Unlike random noise, a grid gives nothing away when several files are compared.
 */
final class SiteGrid {
  private static final int MAX_CELL_METRES = 1000;

  /** Rounding moves a site by at most 0.71 cells, so each relay stays nearest to its own site. */
  private static final int MIN_SPACING_CELLS = 3;

  private SiteGrid() {}

  static Position roundPosition(Position position, List<RelaySite> relays) {
    long minSquare = Long.MAX_VALUE;
    for (RelaySite other : relays) {
      long x = (long) other.position().xMetres() - position.xMetres();
      long y = (long) other.position().yMetres() - position.yMetres();
      if (x != 0 || y != 0) {
        minSquare = Math.min(minSquare, x * x + y * y);
      }
    }
    int cellMetres = MAX_CELL_METRES;
    while (cellMetres > 1 && Math.sqrt((double) minSquare) < MIN_SPACING_CELLS * cellMetres) {
      cellMetres /= 2;
    }
    int xMetres = roundToMultiple(position.xMetres(), cellMetres);
    return new Position(xMetres, roundToMultiple(position.yMetres(), cellMetres));
  }

  /** Returns whether {@code site} is within the largest rounding error of {@code position}. */
  static boolean canRoundTo(Position position, Position site) {
    return Math.abs(position.xMetres() - site.xMetres()) <= MAX_CELL_METRES / 2
        && Math.abs(position.yMetres() - site.yMetres()) <= MAX_CELL_METRES / 2;
  }

  private static int roundToMultiple(int metres, int cellMetres) {
    return (int) Math.round((double) metres / cellMetres) * cellMetres;
  }
}
