package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.routing.Heading;
import org.driftpost.core.routing.RouteTable;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** What a phone claims about its trips, and what a sender makes of that. The zones form a chain. */
class TripValueTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(10).build(), 1);
  private final Valuation valuation =
      new Valuation(RouteTable.getShared(network.file.getZoneMap()), network.getZone(2), 0);

  @Test
  void phoneClaimsTheFarEndsOfItsEarlierTrips() {
    TestDevice phone = network.addPhone(2);
    for (int site : new int[] {3, 4, 5, 6, 5, 4, 3, 2, 1, 2}) {
      network.clock.advanceSeconds(1200);
      phone.setFix(site);
    }

    assertThat(readClaim(phone).headings())
        .extracting(Heading::zone)
        .containsExactly(network.getZone(6), network.getZone(1));
  }

  @Test
  void longTripIsWorthMoreForDistantZonesAndAsMuchForThoseOnItsWay() {
    Utilities shortTrip = computeUtilities(3);
    Utilities longTrip = computeUtilities(7);
    Utilities noTrip = new Utilities(valuation, Claim.RESIDENT);

    assertThat(longTrip.getUtility(network.getZone(9)))
        .isGreaterThan(2 * shortTrip.getUtility(network.getZone(9)));
    assertThat(longTrip.getUtility(network.getZone(3)))
        .isEqualTo(shortTrip.getUtility(network.getZone(3)))
        .isGreaterThan(noTrip.getUtility(network.getZone(3)));
    assertThat(longTrip.getUtility(network.getZone(0)))
        .isEqualTo(noTrip.getUtility(network.getZone(0)));
  }

  @Test
  void onlyAStationaryCourierClaimsToBeAStation() {
    TestDevice phone = network.addPhone(2);
    phone.moveTo(2);
    assertThat(readClaim(phone).kind()).isEqualTo(Claim.Kind.PHONE);

    phone.node.enroll(network.issueCourierCode(2));
    phone.setFix(2);
    assertThat(readClaim(phone).kind()).isEqualTo(Claim.Kind.PHONE);

    phone.moveTo(2);
    assertThat(readClaim(phone).kind()).isEqualTo(Claim.Kind.STATION);
  }

  @Test
  void routeFromASmallZoneCostsMoreThanTheSameRouteFromALargeOne() {
    ZoneMap map =
        TestNetwork.createBuilder(1)
            .addRelay(new RelaySite("town", TestNetwork.getPosition(1), 2000))
            .addRoute(0, 1, 50)
            .build()
            .getZoneMap();
    int village = map.findZone(TestNetwork.getPosition(0));
    int town = map.findZone(TestNetwork.getPosition(1));
    RouteTable routes = RouteTable.getShared(map);

    assertThat(routes.getCosts(village)[town]).isGreaterThan(routes.getCosts(town)[village]);
  }

  private Utilities computeUtilities(int farSite) {
    List<Heading> headings = List.of(new Heading(network.getZone(farSite), 1));
    return new Utilities(valuation, new Claim(Claim.Kind.PHONE, true, headings, 0, 0, 0));
  }

  private Claim readClaim(TestDevice phone) {
    return network.createPeer(2, 2).visit(phone).claims.get(0);
  }
}
