package org.driftpost.core.network;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.driftpost.core.model.Position;

/**
 * A village, a courier or a relay to which the operator issues keys.
 *
 * @param number identifies the holder's key and its key records. A revoked number is never reused.
 * @param positions the home position, followed for a courier by the other stops of its route
 */
public record KeyHolder(int number, Kind kind, List<Position> positions) {
  /** The ordinal is part of the enrollment code's format. */
  public enum Kind {
    VILLAGE,
    COURIER,
    RELAY
  }

  /** A hub holds what a relay does: the network file and no other secret. It is in no zone. */
  public static KeyHolder createForHub(int number) {
    return new KeyHolder(number, Kind.RELAY, List.of(new Position(0, 0)));
  }

  /** Returns the zones whose keys the holder receives. */
  SortedSet<Integer> findZones(ZoneMap map) {
    SortedSet<Integer> zones = new TreeSet<>();
    if (kind != Kind.RELAY) {
      positions.forEach(position -> zones.add(map.findZone(position)));
    }
    if (kind == Kind.VILLAGE) {
      for (int neighbor : map.getNeighbors(zones.first())) {
        zones.add(map.resolveZone(neighbor));
      }
    }
    return zones;
  }
}
