package org.driftpost.replay.adversary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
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
  private final IntPredicate readsTags;

  /** By phone, its latest encounter if that was in range of a relay; oldest first. */
  private final Map<Integer, Sighting> sightings = new LinkedHashMap<>();

  /** By phone and set of tags, the time until which it holds that set from a read. */
  private final int[][] queryExpirySeconds;

  /** By the ID of a pending tag read, the set that it uses. */
  private final Map<Long, Integer> setIndexes = new ConcurrentHashMap<>();

  private long tunnelCount;

  private record Sighting(int phone, int relay, int timeSeconds) {}

  Tunnels(Geography geography, IntPredicate readsTags) {
    this.readsTags = readsTags;
    this.geography = geography;
    queryExpirySeconds = new int[geography.scenario.getNodeCount()][VisitTags.SET_COUNT];
  }

  static boolean isTunnel(EncounterSlice slice) {
    return slice.id() < 0;
  }

  /** Returns whether the tunnel {@code slice} only gives a {@link TagReader} both phones. */
  static boolean isTagRead(EncounterSlice slice) {
    return isTunnel(slice) && slice.airtimeMillis() == 0;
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
        events.add(createTunnel(slice, phones[0], peer.phone, slice.airtimeMillis() / peerCount));
      }
      if (readsTags.test(relay)) {
        planTagRead(slice, phones[0], peers).ifPresent(events::add);
      }
    }
    if (relay != Geography.NO_RELAY) {
      Arrays.stream(phones)
          .forEach(phone -> sightings.put(phone, new Sighting(phone, relay, nowSeconds)));
    }
    return events;
  }

  /** Returns the set of tags of a tag read, once. Thread-safe. */
  int takeSetIndex(EncounterSlice tagRead) {
    return Objects.requireNonNull(setIndexes.remove(tagRead.id()));
  }

  /** Prefers the latest peer, whose tunnel has just moved the copies that would add noise. */
  private Optional<EncounterSlice> planTagRead(
      EncounterSlice visit, int phone, List<Sighting> peers) {
    int nowSeconds = visit.timeSeconds();
    for (int i = peers.size() - 1; i >= 0; i--) {
      int[] peerExpiries = queryExpirySeconds[peers.get(i).phone];
      for (int setIndex = 0; setIndex < VisitTags.SET_COUNT; setIndex++) {
        if (Math.max(peerExpiries[setIndex], queryExpirySeconds[phone][setIndex]) <= nowSeconds) {
          // The peer's clock may be behind.
          peerExpiries[setIndex] =
              VisitTags.computeQueryExpirySeconds(nowSeconds) + Geography.PRESENCE_SECONDS;
          EncounterSlice tagRead = createTunnel(visit, phone, peers.get(i).phone, 0);
          setIndexes.put(tagRead.id(), setIndex);
          return Optional.of(tagRead);
        }
      }
    }
    return Optional.empty();
  }

  private EncounterSlice createTunnel(EncounterSlice visit, int phone, int peer, int millis) {
    long id = - ++tunnelCount;
    return new EncounterSlice(
        id, visit.timeSeconds(), millis, phone, peer, visit.link(), null, false, false);
  }
}
