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
import java.util.function.Supplier;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkBuilderTest {
  private static final List<RelaySite> LINE =
      List.of(createSite(0, 0, 150), createSite(1000, 0, 40), createSite(5000, 0, 150));

  @Test
  void numberOfARotationRevokesNoHolder() {
    NetworkFile first = NetworkFixtures.createPairedBuilder(2).build();
    int number =
        RevocationNumbers.deriveForRotation(
            first.getSignerKey(), new KeyGeneration(1, 1000), List.of());
    KeyHolder holder = new KeyHolder(number, KeyHolder.Kind.RELAY, List.of(new Position(0, 0)));
    Supplier<NetworkBuilder> startRotation =
        () -> NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, first).addKeyGeneration(1000);

    assertThat(startRotation.get().build().isRevoked(number)).isTrue();
    assertThat(startRotation.get().addKeyHolder(holder).build().isRevoked(number)).isFalse();
  }

  @Test
  void networkWithoutSpaceForARotationIsRefusedWithTheRemedy() {
    assertThatThrownBy(() -> createLargeNetwork(NetworkFile.MAX_BYTES / 2).build())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("shorten the villages' names");
  }

  @Test
  void rotationWithAnOverlapFitsTheLargestAcceptedNetwork() {
    NetworkBuilder builder = createLargeNetwork(NetworkFile.MAX_BYTES / 2 - 1000);
    builder.addKeyGeneration(1000).removeExpiredKeyGenerations(1000).build();

    assertThat(builder.addKeyGeneration(2000).build().getKeySchedule().generations()).hasSize(2);
  }

  /** The one name stands for those of many villages. */
  private static NetworkBuilder createLargeNetwork(int nameLength) {
    Position position = new Position(0, 0);
    NetworkBuilder builder =
        createBuilder(List.of(new RelaySite("x".repeat(nameLength), position, 100)));
    for (int number = 1; number <= NetworkBuilder.MAX_RELAY_COUNT; number++) {
      builder.addKeyHolder(new KeyHolder(number, KeyHolder.Kind.VILLAGE, List.of(position)));
    }
    return builder;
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
    NetworkBuilder builder = createBuilder(LINE);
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
  void removedZoneIsRetiredAndItsIdIsNotReused() {
    NetworkFile file = createBuilder(LINE).build();
    for (int updateCount = 0; updateCount < 2; updateCount++) {
      file =
          NetworkBuilder.startUpdate(SIGNING_KEY, file)
              .addRelay(LINE.get(1), 1)
              .addRelay(LINE.get(2), 2)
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
