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

  private static final int ENTRY_BYTES = 2 * Short.BYTES + Integer.BYTES;
  private static final int MAX_ENTRY_COUNT =
      (Link.MAX_RECORD_BYTES - 1 - GatewayIdentity.BYTES) / ENTRY_BYTES;

  private record Route(int peerId, long updatedMillis) {}

  private final Map<Integer, Route> routesByZone = new TreeMap<>();
  private final Clock clock;
  private final ZoneMap zones;

  GatewayRoutes(Clock clock, ZoneMap zones) {
    this.clock = clock;
    this.zones = zones;
  }

  /** Returns {@code own}, and each zone with its route's age in minutes and its next hop. */
  byte[] encodeRoutes(GatewayIdentity own) {
    long nowMillis = clock.getMonotonicMillis();
    routesByZone.values().removeIf(route -> nowMillis - route.updatedMillis() > MAX_AGE_MILLIS);
    ByteBuffer output =
        ByteBuffer.allocate(
            GatewayIdentity.BYTES + Math.min(MAX_ENTRY_COUNT, routesByZone.size()) * ENTRY_BYTES);
    own.encode(output);
    routesByZone.forEach(
        (zone, route) -> {
          if (output.hasRemaining()) {
            long ageMinutes = (nowMillis - route.updatedMillis()) / MINUTE_MILLIS;
            output.putShort(zone.shortValue()).putShort((short) ageMinutes).putInt(route.peerId());
          }
        });
    return output.array();
  }

  /** Applies the {@code entries} that follow a peer's identity; returns whether a zone is new. */
  boolean applyRoutes(
      LinkProperties link, GatewayIdentity own, GatewayIdentity peer, ByteBuffer entries) {
    long hopMillis = link.dutyCycle() < 1 ? CAPPED_HOP_MILLIS : UNCAPPED_HOP_MILLIS;
    boolean added = updateRoute(peer.getZone(), peer.id(), hopMillis);
    while (entries.hasRemaining()) {
      int zone = entries.getChar();
      long ageMillis = entries.getChar() * MINUTE_MILLIS + hopMillis;
      if (entries.getInt() != own.id()) {
        added |= updateRoute(zone, peer.id(), ageMillis);
      }
    }
    return added;
  }

  /** Returns the zone of {@code peer}, if it has one, and the zones that it leads to. */
  int[] listZonesVia(GatewayIdentity peer) {
    return routesByZone.entrySet().stream()
        .filter(entry -> entry.getKey() == peer.getZone() || entry.getValue().peerId() == peer.id())
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  private boolean updateRoute(int zone, int peerId, long ageMillis) {
    long updatedMillis = clock.getMonotonicMillis() - ageMillis;
    Route previous = routesByZone.get(zone);
    if (zone >= zones.getZoneCount()
        || ageMillis > MAX_AGE_MILLIS
        || (previous != null && previous.updatedMillis() > updatedMillis)) {
      return false;
    }
    routesByZone.put(zone, new Route(peerId, updatedMillis));
    return previous == null;
  }
}
