package org.driftpost.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class CourierSuggestionTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(10).build(), 1);
  private final TestDevice phone = network.addPhone(0);

  @Test
  void regularRouteBeyondTheKeysIsSuggestedUnlessTravelIsPrivate() {
    makeRoundTrips(4, 3);

    assertThat(getSuggestedRoute())
        .isEqualTo(IntStream.rangeClosed(0, 4).mapToObj(network::getZone).toList());

    phone.node.setPrivateTravel(true);
    assertThat(getSuggestedRoute()).isEmpty();
  }

  @Test
  void oneLongJourneyIsNoRoute() {
    makeRoundTrips(9, 1);

    assertThat(getSuggestedRoute()).isEmpty();
  }

  @Test
  void visitsToAnAdjoiningZoneNeedNoFurtherKey() {
    makeRoundTrips(1, 20);

    assertThat(getSuggestedRoute()).isEmpty();
  }

  private void makeRoundTrips(int lastSite, int tripCount) {
    for (int step = 1; step <= 2 * lastSite * tripCount; step++) {
      network.clock.advanceSeconds(60);
      phone.setFix(lastSite - Math.abs(step % (2 * lastSite) - lastSite));
    }
  }

  private List<Integer> getSuggestedRoute() {
    return phone.node.getStatus().suggestedCourierRoute();
  }
}
