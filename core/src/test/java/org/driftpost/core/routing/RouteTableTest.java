package org.driftpost.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  @Test
  void routesToEveryZoneTakeMemoryLinearInTheZoneCount() {
    int zoneCount = 2000;
    ZoneMap zones = TestNetwork.createBuilder(zoneCount).build().getZoneMap();
    RouteTable routes = RouteTable.getShared(zones);
    int[] zonesBySite = new int[zoneCount];
    for (int site = 0; site < zoneCount; site++) {
      zonesBySite[site] = zones.findZone(TestNetwork.getPosition(site));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    int forwardCount = 0;
    for (int destination : zonesBySite) {
      forwardCount +=
          routes.getRelativeProgress(zonesBySite[500], zonesBySite[501], destination) == 1 ? 1 : 0;
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1000L * zoneCount);
    assertThat(forwardCount).isEqualTo(zoneCount - 501);
  }
}
