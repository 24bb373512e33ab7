package org.driftpost.core.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createKey;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkBuilderTest {
  private static final List<RelaySite> LINE =
      List.of(createSite(0, 0, 150), createSite(1000, 0, 40), createSite(5000, 0, 150));

  /** An extent of 4 m forces coincident, collinear and cocircular sites. */
  @ParameterizedTest
  @CsvSource({"2,1000", "60,4", "300,200000", "3000,600000"})
  void zonesAreConnectedAndHoldTheMinimumPopulation(int siteCount, int extentMetres) {
    List<RelaySite> sites = createRandomSites(siteCount, extentMetres, siteCount);
    ZoneMap map = createBuilder(sites).build().getZoneMap();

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
  void findZoneAgreesWithLinearSearch() {
    List<RelaySite> sites = createRandomSites(300, 200_000, 1);
    ZoneMap map = createBuilder(sites).build().getZoneMap();
    for (RelaySite probe : createRandomSites(1000, 250_000, 2)) {
      Position point = probe.position();
      Position nearest =
          map.getVillages().stream()
              .map(Village::position)
              .min(
                  Comparator.comparingDouble(
                      site ->
                          Math.hypot(
                              site.xMetres() - point.xMetres(), site.yMetres() - point.yMetres())))
              .orElseThrow();
      assertThat(map.getSites(map.findZone(point))).contains(nearest);
    }
  }

  @Test
  void fileShowsRoundedPositionsToWhichEachRelayStaysNearest() {
    List<RelaySite> sites = createRandomSites(300, 100_000, 1);
    ZoneMap map = createBuilder(sites).build().getZoneMap();
    for (RelaySite site : sites) {
      assertThat(map.findVillage(site.position()).name()).isEqualTo(site.name());
    }
    ZoneMap sparse = createBuilder(List.of(createSite(1400, -2600, 1))).build().getZoneMap();
    assertThat(sparse.getSites(0)).containsExactly(new Position(1000, -3000));
  }

  @Test
  void gatewayZonesDoNotAdjoin() {
    NetworkBuilder builder = createBuilder(LINE).set(Setting.MIN_ZONE_POPULATION, 1);
    ZoneMap map = builder.addGateway(0).addGateway(2).build().getZoneMap();
    assertThat(map.getGatewayZones()).containsExactly(0, 2);
    assertThat(map.getNeighbors(0)).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"-3.3,36.7,-2.1,38.2", "28,179.5,27,-179", "89,0,88,120"})
  void projectionIsInvertible(double north, double east, double latitude, double longitude) {
    Projection projection = Projection.centerOn(north, east);
    Position position = projection.toPosition(latitude, longitude);
    assertThat(projection.toLatitude(position)).isCloseTo(latitude, within(1e-4));
    assertThat(projection.toLongitude(position)).isCloseTo(longitude, within(1e-3));
  }

  @Test
  void smallSiteMergesWithNearestNeighborWithoutRoutes() {
    ZoneMap map = createBuilder(LINE).build().getZoneMap();
    assertThat(map.findZone(LINE.get(1).position())).isZero();
  }

  @Test
  void smallSiteMergesAlongItsBusiestRoute() {
    ZoneMap map = createBuilder(LINE).addRoute(0, 1, 2).addRoute(1, 2, 30).build().getZoneMap();
    assertThat(map.findZone(LINE.get(1).position())).isEqualTo(1);
    assertThat(map.getDailyTrips(0, 1)).isEqualTo(2);
  }

  @Test
  void siteWithoutRoutesAdjoinsItsNearestSite() {
    NetworkBuilder builder = createBuilder(LINE).set(Setting.MIN_ZONE_POPULATION, 1);
    assertThat(builder.addRoute(0, 2, 5).build().getZoneMap().getNeighbors(1)).containsExactly(0);
  }

  @Test
  void networkHasOneZoneWithoutRelaysOrBelowTheMinimum() {
    assertThat(createBuilder(List.of()).build().getZoneMap().getZoneCount()).isEqualTo(1);
    ZoneMap map = createBuilder(LINE).set(Setting.MIN_ZONE_POPULATION, 1e6).build().getZoneMap();
    assertThat(map.getZoneCount()).isEqualTo(1);
    assertThat(map.getPopulation(0)).isEqualTo(340);
  }

  @Test
  void updateKeepsZoneIdsWhenRowsAreAddedAndReordered() {
    List<RelaySite> sites = createRandomSites(100, 100_000, 3);
    NetworkFile first = createBuilder(sites).build();
    RelaySite village = createSite(-9000, -9000, 500);
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, first).addRelay(village);
    for (int i = sites.size() - 1; i >= 0; i--) {
      builder.keepRelay(sites.get(i), sites.get(i).position());
    }
    NetworkFile second = builder.build();

    assertThat(first.isSupersededBy(second)).isTrue();
    assertThat(second.isSupersededBy(first)).isFalse();
    assertThat(second.getZoneMap().findZone(village.position()))
        .isEqualTo(first.getZoneMap().getZoneCount());
    for (RelaySite site : sites) {
      assertThat(second.getZoneMap().findZone(site.position()))
          .isEqualTo(first.getZoneMap().findZone(site.position()));
    }
  }

  @Test
  void removedZoneIsRetiredAndItsIdIsNotReused() {
    NetworkFile file = createBuilder(LINE).set(Setting.MIN_ZONE_POPULATION, 1).build();
    for (int updateCount = 0; updateCount < 2; updateCount++) {
      file =
          NetworkBuilder.startUpdate(SIGNING_KEY, file)
              .keepRelay(LINE.get(1), LINE.get(1).position())
              .keepRelay(LINE.get(2), LINE.get(2).position())
              .build();
      assertThat(file.getZoneMap().getZoneCount()).isEqualTo(3);
      assertThat(file.getZoneMap().isRetired(0)).isTrue();
      assertThat(file.getZoneMap().resolveZone(0)).isEqualTo(1);
    }
  }

  @Test
  void updateWithAnotherSigningKeyIsRefused() {
    NetworkFile file = createBuilder(LINE).build();
    assertThatThrownBy(() -> NetworkBuilder.startUpdate(createKey(9), file))
        .isInstanceOf(RefusedException.class);
  }
}
