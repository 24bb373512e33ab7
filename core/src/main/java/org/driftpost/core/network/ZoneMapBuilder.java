package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** Assembles a zone map from relays whose zones are decided, and retires the zones left empty. */
final class ZoneMapBuilder {
  private final @Nullable ZoneMap previousMap;
  private final List<Zone> zones;
  private final List<RelaySite> relays = new ArrayList<>();
  private final List<Integer> relayZones = new ArrayList<>();
  private long population;

  ZoneMapBuilder(@Nullable ZoneMap previousMap) {
    this.previousMap = previousMap;
    zones = Zone.createZones(previousMap == null ? 0 : previousMap.getZoneCount());
  }

  int getNextZone() {
    return zones.size();
  }

  void addRelay(RelaySite site, int zone) {
    checkRelay(site);
    if (zone >= ZoneMap.MAX_ZONE_COUNT) {
      throw new RefusedException("a network has at most " + ZoneMap.MAX_ZONE_COUNT + " zone IDs");
    }
    zones.addAll(Zone.createZones(zone + 1 - zones.size()));
    zones.get(zone).population += site.workerCount();
    population += site.workerCount();
    relays.add(site);
    relayZones.add(zone);
  }

  private void checkRelay(RelaySite site) {
    if (relays.size() == NetworkBuilder.MAX_RELAY_COUNT) {
      throw new RefusedException("a network has at most " + relays.size() + " relays");
    }
    if (site.workerCount() < 0 || population + site.workerCount() > NetworkBuilder.MAX_POPULATION) {
      throw new RefusedException(
          String.format(
              "relay %s: worker count %s is negative or brings the total above %s",
              site.name(), site.workerCount(), NetworkBuilder.MAX_POPULATION));
    }
    Position position = site.position();
    if (Math.hypot(position.xMetres(), position.yMetres()) > ZoneMap.MAX_COORDINATE_METRES) {
      throw new RefusedException(
          String.format(
              "relay %s is more than %s m from the origin",
              site.name(), ZoneMap.MAX_COORDINATE_METRES));
    }
  }

  void addRoute(int relayIndexA, int relayIndexB, int dailyTrips) {
    int first = relayZones.get(relayIndexA);
    int second = relayZones.get(relayIndexB);
    if (first != second) {
      Zone.connectZones(zones, first, second, Math.max(1, dailyTrips));
    }
  }

  void addGateway(int relayIndex) {
    zones.get(relayZones.get(relayIndex)).hasGateway = true;
  }

  /** Returns the previous map if no relay was added. */
  ZoneMap build() {
    if (relays.isEmpty()) {
      return previousMap == null ? new ZoneMap(Zone.createZones(1)) : previousMap;
    }
    List<Position> sites =
        SiteGrid.roundPositions(
            relays.stream().map(RelaySite::position).collect(Collectors.toList()));
    for (Zone zone : zones) {
      zone.sites.clear();
      zone.siteNames.clear();
    }
    for (int relay = 0; relay < relays.size(); relay++) {
      Zone zone = zones.get(relayZones.get(relay));
      zone.sites.add(sites.get(relay));
      zone.siteNames.add(relays.get(relay).name());
    }
    if (previousMap != null) {
      connectRetiredZones(previousMap, new SiteTree(sites));
    }
    return new ZoneMap(zones);
  }

  private void connectRetiredZones(ZoneMap previous, SiteTree siteTree) {
    for (int id = 0; id < previous.getZoneCount(); id++) {
      if (zones.get(id).sites.isEmpty() && zones.get(id).dailyTripsByNeighbor.isEmpty()) {
        List<Position> oldSites = previous.getSites(previous.resolveZone(id));
        Position oldSite = oldSites.isEmpty() ? new Position(0, 0) : oldSites.get(0);
        Zone.connectZones(zones, id, relayZones.get(siteTree.findIndex(oldSite)), 1);
      }
    }
  }
}
