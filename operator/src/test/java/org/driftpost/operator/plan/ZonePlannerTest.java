package org.driftpost.operator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlannerTest {
  private static final byte[] KEY = new byte[32];
  private static final List<RelaySite> LINE =
      List.of(createSite(0, 0, 150), createSite(1000, 0, 40), createSite(5000, 0, 150));

  /** An extent of 4 m forces coincident, collinear and cocircular sites. */
  @ParameterizedTest
  @CsvSource({"2,1000", "60,4", "300,200000", "3000,600000"})
  void zonesAreConnectedAndHoldTheMinimumPopulation(int siteCount, int extentMetres) {
    List<RelaySite> sites = createRandomSites(siteCount, extentMetres);
    ZoneMap map = buildMap(createPlanner(sites, 100));

    int[] populations = new int[map.getZoneCount()];
    sites.forEach(site -> populations[map.findZone(site.position())] += site.workerCount());
    int minimum = Math.min(100, sites.stream().mapToInt(RelaySite::workerCount).sum());
    DisjointSets components = new DisjointSets(map.getZoneCount());
    for (int zone = 0; zone < map.getZoneCount(); zone++) {
      assertThat(map.getPopulation(zone))
          .isEqualTo(populations[zone])
          .isGreaterThanOrEqualTo(minimum);
      assertThat(map.getNeighbors(zone)).isSorted().doesNotContain(zone);
      for (int neighbor : map.getNeighbors(zone)) {
        assertThat(map.getDailyTrips(zone, neighbor)).isPositive();
        components.join(zone, neighbor);
      }
    }
    assertThat(components.getSetCount()).isEqualTo(1);
  }

  @Test
  void smallSiteMergesWithNearestNeighborWithoutRoutes() {
    assertThat(buildMap(createPlanner(LINE, 100)).findZone(LINE.get(1).position())).isZero();
  }

  @Test
  void smallSiteMergesAlongItsBusiestRoute() {
    ZoneMap map = buildMap(createPlanner(LINE, 100).addRoute(0, 1, 2).addRoute(1, 2, 30));
    assertThat(map.findZone(LINE.get(1).position())).isEqualTo(1);
    assertThat(map.getDailyTrips(0, 1)).isEqualTo(2);
  }

  @Test
  void siteWithoutRoutesAdjoinsItsNearestSite() {
    assertThat(buildMap(createPlanner(LINE, 1).addRoute(0, 2, 5)).getNeighbors(1))
        .containsExactly(0);
  }

  @Test
  void networkHasOneZoneBelowTheMinimum() {
    ZoneMap map = buildMap(createPlanner(LINE, 1_000_000));
    assertThat(map.getZoneCount()).isEqualTo(1);
    assertThat(map.getPopulation(0)).isEqualTo(340);
  }

  @Test
  void updateKeepsZoneIdsWhenRowsAreAddedAndReordered() {
    List<RelaySite> sites = createRandomSites(300, 100_000);
    NetworkFile first = createPlanner(sites, 300).planZones().build();
    ZoneMap firstMap = first.getZoneMap();
    RelaySite village = createSite(-9000, -9000, 500);
    ZonePlanner planner = new ZonePlanner(NetworkBuilder.startUpdate(KEY, first)).addRelay(village);
    for (int i = sites.size() - 1; i >= 0; i--) {
      RelaySite site = sites.get(i);
      planner.addRelay(site, new ZoneHistory(firstMap.findZone(site.position()), ZoneHistory.NONE));
    }
    ZoneMap map = buildMap(planner);

    assertThat(map.findZone(village.position())).isEqualTo(firstMap.getZoneCount());
    for (RelaySite site : sites) {
      assertThat(map.findZone(site.position())).isEqualTo(firstMap.findZone(site.position()));
    }
  }

  private static ZonePlanner createPlanner(List<RelaySite> sites, int minimumPopulation) {
    ZonePlanner planner =
        new ZonePlanner(
            new NetworkBuilder(KEY, KEY).set(Setting.MIN_ZONE_POPULATION, minimumPopulation));
    sites.forEach(planner::addRelay);
    return planner;
  }

  private static ZoneMap buildMap(ZonePlanner planner) {
    return planner.planZones().build().getZoneMap();
  }

  private static RelaySite createSite(int xMetres, int yMetres, int workerCount) {
    return new RelaySite("", new Position(xMetres, yMetres), workerCount);
  }

  private static List<RelaySite> createRandomSites(int siteCount, int extentMetres) {
    Random random = new Random(siteCount);
    return IntStream.range(0, siteCount)
        .mapToObj(
            index ->
                createSite(
                    random.nextInt(extentMetres),
                    random.nextInt(extentMetres),
                    random.nextInt(260)))
        .toList();
  }
}
