package org.driftpost.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Objects;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Handoff decisions of a phone that lives in zone 2 of a line of eight zones. */
class PolicyTest {
  private static final long TTL_SECONDS = Envelope.MAX_TTL_SECONDS;
  private static final NetworkFile LINE = createBuilder().build();

  private final RouterFixture phone = createPhone(LINE);

  private static NetworkBuilder createBuilder() {
    return TestNetwork.createBuilder(8).set(Setting.RANDOM_CLAIM_SHARE, 0);
  }

  private static RouterFixture createPhone(NetworkFile network) {
    return new RouterFixture(network).visitZone(2, 0, 6);
  }

  private static Claim createDeparture(int zone) {
    return new Claim(zone, Likelihood.CERTAIN, Departure.IMMINENT);
  }

  @Test
  void oneZoneStartsWithTheLocalCopiesAndBaselineWithSixteen() {
    NetworkFile oneZone = NetworkFile.getAdHoc();
    RouterFixture baseline = createPhone(createBuilder().setDesign(Design.BASELINE).build());

    assertThat(new RouterFixture(oneZone).router.getInitialCopies(0, false))
        .isEqualTo(oneZone.getInt(Setting.LOCAL_COPIES));
    assertThat(baseline.router.getInitialCopies(0, false)).isEqualTo(16);
  }

  @Test
  void baselineAndOneZoneSprayHalfToEveryPeer() {
    for (RouterFixture sprayer :
        new RouterFixture[] {
          createPhone(createBuilder().setDesign(Design.BASELINE).build()),
          new RouterFixture(NetworkFile.getAdHoc())
        }) {
      HandoffPolicy policy = sprayer.createPolicy(createDeparture(1));
      assertThat(policy.getCopiesToGive(0, 16, TTL_SECONDS)).isEqualTo(8);
      assertThat(policy.getCopiesToGive(0, 1, TTL_SECONDS)).isZero();
    }
  }

  @Test
  void travellerGetsOnlyTheEnvelopesForItsDirection() {
    HandoffPolicy policy = phone.createPolicy(createDeparture(3));
    assertThat(policy.getCopiesToGive(7, 1, TTL_SECONDS)).isEqualTo(1);
    assertThat(policy.getCopiesToGive(7, 100, TTL_SECONDS)).isBetween(51, 99);
    assertThat(policy.getCopiesToGive(0, 100, TTL_SECONDS)).isZero();
    assertThat(policy.getCopiesToGive(2, 100, TTL_SECONDS)).isZero();
  }

  @Test
  void everyRouteThatMakesProgressIsUsed() {
    // The link from 2 to 4 is sparser than the route through 3, but it leads closer to 7.
    RouterFixture resident = createPhone(createBuilder().addRoute(2, 4, 5).build());
    assertThat(resident.createPolicy(createDeparture(3)).getCopiesToGive(7, 1, TTL_SECONDS))
        .isOne();
    assertThat(resident.createPolicy(createDeparture(4)).getCopiesToGive(7, 1, TTL_SECONDS))
        .isOne();
  }

  @Test
  void residentsSplitLargeCountsAndKeepSmallOnes() {
    HandoffPolicy policy = phone.createPolicy(Claim.STAY);
    for (int destination : new int[] {2, 7}) {
      assertThat(policy.getCopiesToGive(destination, 100, TTL_SECONDS)).isEqualTo(50);
      assertThat(policy.getCopiesToGive(destination, 1, TTL_SECONDS)).isZero();
    }
  }

  @Test
  void returningVisitorKeepsOnlyWhatGoesItsWay() {
    phone.visitZone(5, 0, 9).visitZone(4, 0, 12);
    HandoffPolicy policy = phone.createPolicy(Claim.STAY);
    assertThat(policy.getCopiesToGive(7, 100, TTL_SECONDS)).isEqualTo(100);
    assertThat(policy.getCopiesToGive(4, 20, TTL_SECONDS)).isEqualTo(20);
    assertThat(policy.getCopiesToGive(0, 100, TTL_SECONDS)).isZero();
  }

  @Test
  void decoyClaimantOffersWhatARealTravellerWould() {
    HandoffPolicy policy =
        phone.router.createPolicy(createDeparture(1).encode(), Role.PHONE, Claim.STAY.encode());
    assertThat(policy.getCopiesToGive(7, 100, TTL_SECONDS)).isEqualTo(100);
    assertThat(policy.getCopiesToGive(0, 100, TTL_SECONDS)).isZero();
  }

  @Test
  void randomClaimsHaveTheConfiguredShare() {
    RouterFixture resident =
        createPhone(createBuilder().set(Setting.RANDOM_CLAIM_SHARE, 0.25).build());
    int decoyCount = 0;
    for (int i = 0; i < 4000; i++) {
      int zone = resident.getClaim().zone();
      assertThat(zone).isIn(Router.NO_ZONE, 1, 3);
      decoyCount += zone == Router.NO_ZONE ? 0 : 1;
    }
    assertThat(decoyCount).isBetween(900, 1100);
  }

  @Test
  void largeCountsGoFirstAndEnvelopesThatCannotArriveGoLast() {
    HandoffPolicy policy = phone.createPolicy(createDeparture(3));
    float priority = policy.getPriority(7, 8, TTL_SECONDS);
    assertThat(policy.getPriority(7, 32, TTL_SECONDS)).isGreaterThan(priority);
    assertThat(policy.getPriority(7, 32, 3600)).isPositive().isLessThan(priority);
  }

  @Test
  void countsGrowWithProgressShrinkWithRegressAndAreCappedOnArrival() {
    phone.router.pollCountScaler();
    phone.visitZone(3, 0, 9);
    CountScaler scaler = Objects.requireNonNull(phone.router.pollCountScaler());
    assertThat(scaler.scaleCount(7, 40)).isGreaterThan(40);
    assertThat(scaler.scaleCount(0, 40)).isLessThan(40);
    assertThat((double) scaler.scaleCount(3, 255))
        .isCloseTo(LINE.get(Setting.LOCAL_COPIES) * phone.router.getSizeFactor(), within(1.0));
    assertThat(scaler.scaleCount(3, 2)).isEqualTo(2);
    for (int i = 0; i < 100; i++) {
      assertThat(scaler.scaleCount(0, 1)).isOne();
    }
    assertThat(phone.router.pollCountScaler()).isNull();
  }

  @Test
  void localCopiesGrowWithTheZonePopulation() {
    RouterFixture inLargeZone =
        new RouterFixture(NetworkFixtures.createPairedBuilder(8).build()).visitZone(0, 0, 6);
    assertThat(phone.router.getInitialCopies(2, false)).isEqualTo(24);
    assertThat(inLargeZone.router.getInitialCopies(0, false)).isEqualTo(39);
    assertThat(inLargeZone.router.getInitialCopies(1, false))
        .isEqualTo(phone.router.getInitialCopies(1, false));
  }

  @Test
  void zonesOfALaterNetworkFileAreTolerated() {
    HandoffPolicy policy = phone.createPolicy(createDeparture(60_000));
    assertThat(policy.getCopiesToGive(60_000, 100, TTL_SECONDS)).isEqualTo(50);
    assertThat(policy.getPriority(60_000, 100, TTL_SECONDS)).isPositive();
  }

  @Test
  void claimHasTheDocumentedBytes() {
    Claim claim = new Claim(258, Likelihood.LIKELY, Departure.WITHIN_HOURS);
    assertThat(claim.encode()).containsExactly(0x16, 0x01, 0x02);
    assertThat(Claim.decode(claim.encode(), 300)).isEqualTo(claim);
    assertThat(Claim.STAY.encode()).containsExactly(0x10, 0, 0);
    assertThat(Claim.decode(new byte[] {0x20, 1, 2, 3}, 300)).isEqualTo(Claim.STAY);
  }

  @Test
  void malformedClaimIsRejected() {
    for (byte[] bytes : new byte[][] {{}, {0x11}, {0x01, 0, 0}, {0x1d, 0, 0}, {0x11, 0, 0, 0}}) {
      assertThatThrownBy(() -> Claim.decode(bytes, 8)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void nodesOfOneNetworkShareOneRouteTable() {
    NetworkFile large = TestNetwork.createBuilder(3000).build();
    RouteTable routes = RouteTable.getShared(large.getZoneMap());
    assertThat(RouteTable.getShared(large.getZoneMap())).isSameAs(routes);
    assertThat(routes.getCost(0, 2999)).isEqualTo(2 * 2999);
    assertThat(routes.getNextHop(1500, 0)).isEqualTo(1499);
  }
}
