package org.driftpost.core.routing;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Collections;
import java.util.Comparator;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps a fix to a site with hysteresis, so that noise at a border changes neither zone nor site.
 */
final class SiteLocator {
  /** Five times the usual error of a satellite fix. */
  private static final double MARGIN_METRES = 150;

  private SiteLocator() {}

  /** Returns the nearest site, unless {@code fix} is within the margin of the zone or the site. */
  static Position findSite(ZoneMap zones, Position fix, int zone, @Nullable Position site) {
    Position nearest = zones.findSitePosition(fix);
    if (zone != NO_ZONE && zones.findZone(nearest) != zone && !zones.getSites(zone).isEmpty()) {
      Position nearestInZone =
          Collections.min(zones.getSites(zone), Comparator.comparingDouble(fix::getDistanceMetres));
      if (isBeyondBorder(fix, nearestInZone, nearest)) {
        return nearest;
      }
      nearest = nearestInZone;
    }
    // An update may have moved or removed the previous site.
    return site == null
            || zone == NO_ZONE
            || !zones.getSites(zone).contains(site)
            || isBeyondBorder(fix, site, nearest)
        ? nearest
        : site;
  }

  /**
   * Returns whether {@code fix} is clearly on the side of {@code to} of the two sites' bisector.
   */
  private static boolean isBeyondBorder(Position fix, Position from, Position to) {
    double fromMetres = fix.getDistanceMetres(from);
    double toMetres = fix.getDistanceMetres(to);
    double siteMetres = from.getDistanceMetres(to);
    return fromMetres * fromMetres - toMetres * toMetres
        > 2 * siteMetres * Math.min(MARGIN_METRES, siteMetres / 4);
  }
}
