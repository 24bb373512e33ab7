package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * The zones of a network and which of them adjoin. Zone IDs are stable and start at 0. An update
 * that removes a zone retires its ID: the zone keeps no site and no population, and adjoins only
 * the zone that took over its area. Immutable.
 */
public final class ZoneMap {
  /** An envelope's zone field has 16 bits, and the highest value is reserved. */
  static final int MAX_ZONE_COUNT = 0xffff;

  /** Exceeds half the circumference of the Earth, and keeps squared distances exact in a double. */
  static final int MAX_COORDINATE_METRES = 30_000_000;

  private final int[] populations;
  private final int[][] neighbors;
  private final int[][] dailyTrips;
  private final Position[][] sites;

  /** All sites in zone order, and the zone of each. */
  private final List<Position> allSites = new ArrayList<>();

  private final IntArrayList siteZones = new IntArrayList();
  private final SiteTree siteTree;
  private final List<Village> villages = new ArrayList<>();
  private final int[] gatewayZones;
  private final SiteIds siteIds;

  ZoneMap(List<Zone> zones, SiteIds siteIds) {
    this.siteIds = siteIds;
    populations = new int[zones.size()];
    neighbors = new int[zones.size()][];
    dailyTrips = new int[zones.size()][];
    sites = new Position[zones.size()][];
    for (int id = 0; id < zones.size(); id++) {
      Zone zone = zones.get(id);
      populations[id] = zone.population;
      neighbors[id] = zone.dailyTripsByNeighbor.keySet().stream().mapToInt(i -> i).toArray();
      dailyTrips[id] = zone.dailyTripsByNeighbor.values().stream().mapToInt(i -> i).toArray();
      sites[id] = zone.sites.toArray(new Position[0]);
      for (Position site : zone.sites) {
        allSites.add(site);
        siteZones.add(id);
      }
      for (int site = 0; site < zone.siteNames.size(); site++) {
        villages.add(new Village(zone.siteNames.get(site), id, zone.sites.get(site)));
      }
    }
    gatewayZones =
        IntStream.range(0, zones.size()).filter(id -> zones.get(id).hasGateway).toArray();
    siteTree = new SiteTree(allSites);
  }

  /** Returns the number of zone IDs, retired ones included. */
  public int getZoneCount() {
    return populations.length;
  }

  public int getActiveZoneCount() {
    return (int) IntStream.range(0, getZoneCount()).filter(zone -> !isRetired(zone)).count();
  }

  /** Returns the zone of the site nearest to {@code position}. */
  public int findZone(Position position) {
    return allSites.isEmpty() ? 0 : siteZones.get(siteTree.findIndex(position));
  }

  /** Returns the non-negative hash of the position of the site nearest to {@code position}. */
  public int findSite(Position position) {
    return SiteIds.hashPosition(findSitePosition(position));
  }

  /** Returns the ID of the site nearest to {@code position}, which no update changes. */
  public int findStableSiteId(Position position) {
    return siteIds.getId(findSitePosition(position));
  }

  /** Returns the position of the site nearest to {@code position}, or the origin without sites. */
  public Position findSitePosition(Position position) {
    return allSites.isEmpty() ? new Position(0, 0) : allSites.get(siteTree.findIndex(position));
  }

  public int getPopulation(int zone) {
    return populations[zone];
  }

  /** Returns the adjoining zones in ascending order. The caller must not change the array. */
  public int[] getNeighbors(int zone) {
    return neighbors[zone];
  }

  /** Returns for each zone the lowest one that routes with trips connect it to. */
  public int[] findComponents() {
    int[] components = new int[neighbors.length];
    Arrays.fill(components, -1);
    IntArrayList pending = new IntArrayList();
    for (int root = 0; root < components.length; root++) {
      for (pending.add(root); !pending.isEmpty(); ) {
        int zone = pending.removeLast();
        if (components[zone] < 0) {
          components[zone] = root;
          for (int i = 0; i < neighbors[zone].length; i++) {
            if (dailyTrips[zone][i] > 0) {
              pending.add(neighbors[zone][i]);
            }
          }
        }
      }
    }
    return components;
  }

  /** Returns the operator's estimate of the trips a day between two zones; 0 unless they adjoin. */
  public int getDailyTrips(int zone, int neighbor) {
    int index = Arrays.binarySearch(neighbors[zone], neighbor);
    return index < 0 ? 0 : dailyTrips[zone][index];
  }

  /** Returns the positions of the zone's sites: its relays, rounded by {@link SiteGrid}. */
  public List<Position> getSites(int zone) {
    return Collections.unmodifiableList(Arrays.asList(sites[zone]));
  }

  /** Returns the first site of {@code zone} or of its successor, or the origin without sites. */
  public Position getFirstSite(int zone) {
    Position[] candidates = sites[resolveZone(zone)];
    return candidates.length == 0 ? new Position(0, 0) : candidates[0];
  }

  /** Returns the named sites in zone order. A file of release 0.1.0 has none. */
  public List<Village> getVillages() {
    return Collections.unmodifiableList(villages);
  }

  /** Returns the village nearest to {@code position}, or null if the file has no names. */
  public @Nullable Village findVillage(Position position) {
    int index = siteTree.findIndex(position);
    return index >= 0 && index < villages.size() ? villages.get(index) : null;
  }

  /**
   * Returns the zones with a gateway, in ascending order. Any two are joined by a cheap route, but
   * do not adjoin: their phones share no zone key. The caller must not change the array.
   */
  public int[] getGatewayZones() {
    return gatewayZones;
  }

  public boolean isRetired(int zone) {
    return sites[zone].length == 0 && neighbors[zone].length > 0;
  }

  /** Returns {@code zone}, or the zone that took over its area if it is retired. */
  public int resolveZone(int zone) {
    return isRetired(zone) ? neighbors[zone][0] : zone;
  }

  void encode(Sections sections) {
    FieldWriter writer = new FieldWriter().writeUnsigned(getZoneCount());
    Position previous = new Position(0, 0);
    for (int zone = 0; zone < getZoneCount(); zone++) {
      writer.writeUnsigned(populations[zone]).writeUnsigned(sites[zone].length);
      for (Position site : sites[zone]) {
        writer.writeSigned(site.xMetres() - previous.xMetres());
        writer.writeSigned(site.yMetres() - previous.yMetres());
        previous = site;
      }
      // Each edge is written once, at its higher zone.
      int lowerCount = ~Arrays.binarySearch(neighbors[zone], zone);
      writer.writeUnsigned(lowerCount);
      for (int i = 0; i < lowerCount; i++) {
        writer.writeUnsigned(zone - 1 - neighbors[zone][i]).writeUnsigned(dailyTrips[zone][i]);
      }
    }
    sections.put(Sections.ZONES, writer);
    FieldWriter names = new FieldWriter();
    villages.forEach(village -> names.writeLengthPrefixed(village.name().getBytes(UTF_8)));
    sections.put(Sections.NAMES, names);
    FieldWriter gateways = new FieldWriter();
    Arrays.stream(gatewayZones).forEach(gateways::writeUnsigned);
    sections.put(Sections.GATEWAYS, gateways);
    sections.put(Sections.SITE_IDS, siteIds.encode(allSites));
  }

  static ZoneMap decode(Sections sections) {
    FieldReader reader = sections.open(Sections.ZONES);
    FieldReader names = sections.open(Sections.NAMES);
    FieldReader gateways = sections.open(Sections.GATEWAYS);
    int zoneCount = reader.readCount("zone count");
    if (zoneCount == 0 || zoneCount > MAX_ZONE_COUNT) {
      throw reader.createError("zone count is " + zoneCount);
    }
    List<Zone> zones = Zone.createZones(zoneCount);
    int xMetres = 0;
    int yMetres = 0;
    for (int id = 0; id < zoneCount; id++) {
      Zone zone = zones.get(id);
      zone.population = reader.readUnsigned("population", Integer.MAX_VALUE);
      for (int remaining = reader.readCount("site count"); remaining > 0; remaining--) {
        xMetres = reader.readSigned("x coordinate", xMetres, MAX_COORDINATE_METRES);
        yMetres = reader.readSigned("y coordinate", yMetres, MAX_COORDINATE_METRES);
        zone.sites.add(new Position(xMetres, yMetres));
        if (names.hasRemaining()) {
          zone.siteNames.add(new String(names.readLengthPrefixed(), UTF_8));
        }
      }
      for (int remaining = reader.readCount("neighbor count"); remaining > 0; remaining--) {
        int neighbor = id - 1 - reader.readUnsigned("neighbor offset", id - 1);
        Zone.connectZones(zones, id, neighbor, reader.readUnsigned("trips", Integer.MAX_VALUE));
      }
    }
    while (gateways.hasRemaining()) {
      zones.get(gateways.readUnsigned("gateway zone", zoneCount - 1)).hasGateway = true;
    }
    List<Position> sites = new ArrayList<>();
    zones.forEach(zone -> sites.addAll(zone.sites));
    ZoneMap map = new ZoneMap(zones, SiteIds.decode(sections.open(Sections.SITE_IDS), sites));
    for (int id = 0; id < zoneCount; id++) {
      if (map.isRetired(map.resolveZone(id))) {
        throw reader.createError("retired zone " + id + " has a retired successor");
      }
    }
    return map;
  }
}
