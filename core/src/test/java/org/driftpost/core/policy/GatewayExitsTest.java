package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.routing.RouteTable;
import org.junit.jupiter.api.Test;

class GatewayExitsTest {
  @Test
  void copyExitsOnItsDestinationsSideOfAGap() {
    NetworkBuilder builder = new NetworkBuilder(new byte[32], new byte[32]);
    for (int zone = 0; zone < 6; zone++) {
      builder.addRelay(new RelaySite("village" + zone, new Position(zone * 3000, 0), 100));
      if (zone > 0) {
        builder.addRoute(zone - 1, zone, zone == 1 ? 0 : 1);
      }
    }
    ZoneMap map = builder.buildZoneMap();
    RouteTable routes = RouteTable.getShared(map);

    // Zone 1 adjoins zone 0 on the map, but only zone 5 has a route to it.
    for (int ownZone : new int[] {0, 5}) {
      GatewayExits exits =
          new GatewayExits(routes, map.findComponents(), new int[] {0, 5}, ownZone);
      assertThat(exits.getExitZone(1)).isEqualTo(5);
      assertThat(exits.getExitZone(0)).isZero();
    }
  }
}
