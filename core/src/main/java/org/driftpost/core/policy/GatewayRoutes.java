package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.Clock;

/**
 * The zones whose gateways this gateway reaches, and through which peer. Gateways behind NAT link
 * only with a hub, which the network file does not say. The route with the latest news of a zone
 * wins. Each hop ages the news, so a direct link is preferred and no loop persists. A gateway
 * ignores the routes that lead through itself, which would be its only ones after a restart.
 */
final class GatewayRoutes {
  private static final long MINUTE_MILLIS = 60_000;

  /** Exceeds the hour for which a link at its daily cap pauses. */
  private static final long CAPPED_HOP_MILLIS = 120 * MINUTE_MILLIS;

  /** Exceeds the interval of an uncapped link's rounds, plus its timeout and a redial. */
  private static final long UNCAPPED_HOP_MILLIS = 5 * MINUTE_MILLIS;

  /** A hub holds copies for a gateway that is off, for as long as they can live. */
  private static final long MAX_AGE_MILLIS = Envelope.MAX_TTL_SECONDS * 1000L;

  /** The age of an assumed route, which a recent real one replaces. */
  private static final long ASSUMED_AGE_MILLIS = MAX_AGE_MILLIS / 2;

  private static final int ENTRY_BYTES = 2 * Short.BYTES + Integer.BYTES;
  private static final int MAX_ENTRY_COUNT =
      (Link.MAX_RECORD_BYTES - 1 - Integer.BYTES) / ENTRY_BYTES;

  private record Peer(int id, int zone) {}

  private record Route(Peer peer, long updatedMillis) {}

  private final Map<Integer, Route> routesByZone = new TreeMap<>();
  private final Clock clock;
  private final ZoneMap zones;

  GatewayRoutes(Clock clock, ZoneMap zones) {
    this.clock = clock;
    this.zones = zones;
  }

  /** Returns this gateway's ID, and each zone with its route's age in minutes and next hop. */
  byte[] encodeRoutes(int ownHolderNumber, int ownZone) {
    long nowMillis = clock.getMonotonicMillis();
    routesByZone.values().removeIf(route -> nowMillis - route.updatedMillis() > MAX_AGE_MILLIS);
    ByteBuffer output =
        ByteBuffer.allocate(
            Integer.BYTES + Math.min(MAX_ENTRY_COUNT, routesByZone.size()) * ENTRY_BYTES);
    output.putInt(computeId(ownHolderNumber, ownZone));
    routesByZone.forEach(
        (zone, route) -> {
          if (output.hasRemaining()) {
            long ageMinutes = (nowMillis - route.updatedMillis()) / MINUTE_MILLIS;
            output
                .putShort(zone.shortValue())
                .putShort((short) ageMinutes)
                .putInt(route.peer().id());
          }
        });
    return output.array();
  }

  /** Applies a round with the gateway of {@code peerZone}; returns whether a zone is new. */
  boolean applyRoutes(
      LinkProperties link,
      int ownHolderNumber,
      int ownZone,
      int peerZone,
      ByteBuffer encodedRoutes) {
    long hopMillis = link.dutyCycle() < 1 ? CAPPED_HOP_MILLIS : UNCAPPED_HOP_MILLIS;
    boolean hasRoutes = encodedRoutes.hasRemaining();
    Peer peer = new Peer(hasRoutes ? encodedRoutes.getInt() : -1, peerZone);
    boolean added = updateRoute(peerZone, peer, hopMillis);
    if (!hasRoutes && peerZone == ownZone) {
      // Release 0.3.0 states no routes, and forwards to whichever gateways it reaches.
      for (int zone : zones.getGatewayZones()) {
        added |= updateRoute(zone, peer, ASSUMED_AGE_MILLIS);
      }
    }
    while (encodedRoutes.hasRemaining()) {
      int zone = encodedRoutes.getChar();
      long ageMillis = encodedRoutes.getChar() * MINUTE_MILLIS + hopMillis;
      if (encodedRoutes.getInt() != computeId(ownHolderNumber, ownZone)) {
        added |= updateRoute(zone, peer, ageMillis);
      }
    }
    return added;
  }

  /** The ID survives a restart, and differs between zones that share a code. */
  private static int computeId(int holderNumber, int zone) {
    return holderNumber << Short.SIZE | (zone & 0xffff);
  }

  int[] listZonesBehind(int peerZone) {
    return routesByZone.entrySet().stream()
        .filter(entry -> entry.getValue().peer().zone() == peerZone)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  private boolean updateRoute(int zone, Peer peer, long ageMillis) {
    long updatedMillis = clock.getMonotonicMillis() - ageMillis;
    Route previous = routesByZone.get(zone);
    if (zone >= zones.getZoneCount()
        || ageMillis > MAX_AGE_MILLIS
        || (previous != null && previous.updatedMillis() > updatedMillis)) {
      return false;
    }
    routesByZone.put(zone, new Route(peer, updatedMillis));
    return previous == null;
  }
}
