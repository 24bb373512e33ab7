package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Clock;

/**
 * The zones whose gateways this gateway reaches, and through which peer. Gateways behind NAT link
 * only with a hub, which the network file does not say. The route with the latest news of a zone
 * wins. Each hop ages the news, so a direct link is preferred and no loop persists.
 */
final class GatewayRoutes {
  private static final long MINUTE_MILLIS = 60_000;

  /** Exceeds the hour for which a link at its daily cap pauses. */
  private static final long CAPPED_HOP_MILLIS = 120 * MINUTE_MILLIS;

  /** Exceeds the interval of an uncapped link's rounds, plus its timeout and a redial. */
  private static final long UNCAPPED_HOP_MILLIS = 5 * MINUTE_MILLIS;

  /** A hub holds copies for a gateway that is off, for as long as they can live. */
  private static final long MAX_AGE_MILLIS = Envelope.MAX_TTL_SECONDS * 1000L;

  private static final int ENTRY_BYTES = 2 * Short.BYTES;
  private static final int MAX_ENTRY_COUNT = (Link.MAX_RECORD_BYTES - 1) / ENTRY_BYTES;

  private record Route(int peerZone, long updatedMillis) {}

  private final Map<Integer, Route> routesByZone = new TreeMap<>();
  private final Clock clock;
  private final int zoneCount;

  GatewayRoutes(Clock clock, int zoneCount) {
    this.clock = clock;
    this.zoneCount = zoneCount;
  }

  /** Returns each zone with the age of its route in minutes. */
  byte[] encodeRoutes() {
    long nowMillis = clock.getMonotonicMillis();
    routesByZone.values().removeIf(route -> nowMillis - route.updatedMillis() > MAX_AGE_MILLIS);
    ByteBuffer output =
        ByteBuffer.allocate(Math.min(MAX_ENTRY_COUNT, routesByZone.size()) * ENTRY_BYTES);
    routesByZone.forEach(
        (zone, route) -> {
          if (output.hasRemaining()) {
            long ageMinutes = (nowMillis - route.updatedMillis()) / MINUTE_MILLIS;
            output.putShort(zone.shortValue()).putShort((short) ageMinutes);
          }
        });
    return output.array();
  }

  /** Applies a round with the gateway of {@code peerZone}; returns whether a zone is new. */
  boolean applyRoutes(LinkProperties link, int peerZone, ByteBuffer encodedRoutes) {
    long hopMillis = link.dutyCycle() < 1 ? CAPPED_HOP_MILLIS : UNCAPPED_HOP_MILLIS;
    boolean added = updateRoute(peerZone, peerZone, hopMillis);
    while (encodedRoutes.hasRemaining()) {
      added |=
          updateRoute(
              encodedRoutes.getChar(),
              peerZone,
              encodedRoutes.getChar() * MINUTE_MILLIS + hopMillis);
    }
    return added;
  }

  int[] listZonesBehind(int peerZone) {
    return routesByZone.entrySet().stream()
        .filter(entry -> entry.getValue().peerZone() == peerZone)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  private boolean updateRoute(int zone, int peerZone, long ageMillis) {
    long updatedMillis = clock.getMonotonicMillis() - ageMillis;
    Route previous = routesByZone.get(zone);
    if (zone >= zoneCount
        || ageMillis > MAX_AGE_MILLIS
        || (previous != null && previous.updatedMillis() > updatedMillis)) {
      return false;
    }
    routesByZone.put(zone, new Route(peerZone, updatedMillis));
    return previous == null;
  }
}
