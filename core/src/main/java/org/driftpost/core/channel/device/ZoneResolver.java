package org.driftpost.core.channel.device;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.policy.AddressingPolicy;

/**
 * Chooses the zones in which this node receives, and those to which it sends.
 *
 * @param isOperator tells the channel that a blind relay reports on
 */
public record ZoneResolver(
    AddressingPolicy policy, ZoneMap map, Carrier carrier, Predicate<Channel> isOperator) {

  /** A restored contact finds this node from an earlier zone by a search. */
  private static final int MAX_BACKUP_ZONE_COUNT = 2;

  /** Returns this node's packed {@link Zones}. */
  public int getOwnZones() {
    return Zones.pack(carrier.getHomeZone(), carrier.getTripZone());
  }

  public boolean isInNetwork(int zone) {
    return zone < map.getZoneCount();
  }

  /** Returns whether the contact's home zone, or its successor, is this node's home zone. */
  public boolean hasSameHome(Channel channel) {
    return resolveZone(Zones.getHome(channel.getZones().peer)) == Zones.getHome(getOwnZones());
  }

  /** Returns whether contacts tell each other when their zones change. */
  public boolean tracksContacts() {
    return policy.routesByZone() && policy.sendsReceipts();
  }

  /** Returns the zone of the address space of the envelopes for {@code zone}. */
  public int getSpaceZone(int zone) {
    return policy.routesByZone() ? zone : 0;
  }

  /** Returns the zones that the contact may address in {@code epoch}, this node's own first. */
  public IntArrayList getReceivingZones(Channel channel, int epoch) {
    IntArrayList zones = new IntArrayList(3);
    for (int packed : new int[] {getOwnZones(), channel.getZones().announced}) {
      addZoneAndSuccessor(Zones.getHome(packed), zones);
      addZoneAndSuccessor(Zones.getTrip(packed), zones);
    }
    // Relays address the office also if the operator's node has its home elsewhere.
    int officeZone = carrier.getOwnOfficeZone();
    if (officeZone >= 0) {
      addSpaceZone(officeZone, zones);
    }
    for (int space : channel.getZones().formerSpaces) {
      if (epoch <= AddressSpace.getEpoch(space)) {
        addZoneAndSuccessor(AddressSpace.getZone(space), zones);
      }
    }
    return zones;
  }

  /**
   * Returns the latest zones that the contact no longer addresses, but that its backups may name.
   */
  public IntArrayList getBackupZones(Channel channel, int epoch) {
    IntArrayList zones = new IntArrayList(0);
    int[] spaces = channel.getZones().formerSpaces;
    int formerCount = 0;
    for (int index = spaces.length - 1;
        index >= 0 && formerCount < MAX_BACKUP_ZONE_COUNT;
        index--) {
      if (epoch > AddressSpace.getEpoch(spaces[index])) {
        int previousSize = zones.size();
        addZoneAndSuccessor(AddressSpace.getZone(spaces[index]), zones);
        formerCount += zones.size() > previousSize ? 1 : 0;
      }
    }
    return zones;
  }

  /**
   * A contact addresses a retired zone's successor once it has the network file that says so. In an
   * earlier file, the successor may have been any zone that has since merged into the same one.
   */
  private void addZoneAndSuccessor(int zone, IntArrayList zones) {
    addSpaceZone(zone, zones);
    int successor = resolveZone(zone);
    if (successor != zone) {
      addSpaceZone(successor, zones);
      for (int neighbor : map.getNeighbors(successor)) {
        if (map.isRetired(neighbor)) {
          addSpaceZone(neighbor, zones);
        }
      }
    }
  }

  private void addSpaceZone(int zone, IntArrayList zones) {
    int spaceZone = getSpaceZone(zone);
    if (spaceZone != Zones.NONE && !zones.contains(spaceZone)) {
      zones.add(spaceZone);
    }
  }

  /** Returns the contact's trip zone, if there is one, and its home zone. */
  public int[] getDestinations(Channel channel) {
    if (carrier.getReportZone() >= 0 && isOperator.test(channel)) {
      // A blind relay gets no zone update, so only the network file tells it of a move.
      return new int[] {carrier.getReportZone()};
    }
    int home = resolveZone(Zones.getHome(channel.getZones().peer));
    int trip = resolveZone(Zones.getTrip(channel.getZones().peer));
    return trip == Zones.NONE || getSpaceZone(trip) == getSpaceZone(home)
        ? new int[] {home}
        : new int[] {trip, home};
  }

  /** Returns one zone for each address space in which one of {@code contacts} receives. */
  public int[] getDestinations(List<? extends Channel> contacts) {
    IntArrayList destinations = new IntArrayList();
    BitSet spaceZones = new BitSet();
    for (Channel contact : contacts) {
      for (int zone : getDestinations(contact)) {
        if (zone != Zones.NONE && !spaceZones.get(getSpaceZone(zone))) {
          spaceZones.set(getSpaceZone(zone));
          destinations.add(zone);
        }
      }
    }
    return destinations.toArray();
  }

  /** Returns {@code origin} and then every other active zone, the fewest steps away first. */
  public int[] listByDistance(int origin) {
    IntArrayList zones = IntArrayList.from(resolveZone(origin));
    BitSet listed = new BitSet();
    listed.set(zones.get(0));
    for (int i = 0; i < zones.size() && isInNetwork(origin); i++) {
      for (int neighbor : map.getNeighbors(zones.get(i))) {
        if (!listed.get(neighbor)) {
          listed.set(neighbor);
          zones.add(neighbor);
        }
      }
    }
    for (int zone = listed.nextClearBit(0);
        isInNetwork(zone);
        zone = listed.nextClearBit(zone + 1)) {
      if (!map.isRetired(zone)) {
        zones.add(zone);
      }
    }
    return zones.toArray();
  }

  /** Replaces a zone that the network has retired. One that this node does not know yet stays. */
  private int resolveZone(int zone) {
    return isInNetwork(zone) ? map.resolveZone(zone) : zone;
  }
}
