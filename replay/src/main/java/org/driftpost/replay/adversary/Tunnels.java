package org.driftpost.replay.adversary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.Event.EncounterSlice;

/**
 * Plans the links that a lying relay creates by forwarding frames between a visitor and other
 * phones in its range. They get as much airtime again as the visit. Not thread-safe.
 */
final class Tunnels {
  private static final int PEER_COUNT = 2;

  private final Geography geography;

  /** By phone, its latest encounter if that was in range of a relay; oldest first. */
  private final Map<Integer, Sighting> sightings = new LinkedHashMap<>();

  private long tunnelCount;

  private record Sighting(int phone, int relay, int timeSeconds) {}

  Tunnels(Geography geography) {
    this.geography = geography;
  }

  static boolean isTunnel(EncounterSlice slice) {
    return slice.id() < 0;
  }

  /** Returns {@code slice} and, if it is a visit, its tunnels. Must see every slice, in order. */
  List<Event> expandSlice(EncounterSlice slice) {
    int nowSeconds = slice.timeSeconds();
    int relay = geography.findRelayInRange(slice);
    int[] phones =
        IntStream.of(slice.node(), slice.peer()).filter(geography.scenario::isPhone).toArray();
    Arrays.stream(phones).forEach(sightings::remove);
    List<Event> events = new ArrayList<>(List.of(slice));
    if (geography.isVisit(slice)) {
      sightings
          .values()
          .removeIf(seen -> seen.timeSeconds < nowSeconds - Geography.PRESENCE_SECONDS);
      List<Sighting> peers =
          sightings.values().stream().filter(seen -> seen.relay == relay).toList();
      int peerCount = Math.min(PEER_COUNT, peers.size());
      for (Sighting peer : peers.subList(peers.size() - peerCount, peers.size())) {
        long id = - ++tunnelCount;
        int millis = slice.airtimeMillis() / peerCount;
        events.add(
            new EncounterSlice(
                id, nowSeconds, millis, phones[0], peer.phone, slice.link(), null, false, false));
      }
    }
    if (relay != Geography.NO_RELAY) {
      Arrays.stream(phones)
          .forEach(phone -> sightings.put(phone, new Sighting(phone, relay, nowSeconds)));
    }
    return events;
  }
}
