package org.driftpost.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.model.Durations.DAY_SECONDS;
import static org.driftpost.core.model.Durations.HOUR_SECONDS;
import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.node.LoadedNode;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a stop makes a zone the second one before the first night there. */
class ArrivalTest {
  private static final Position NEAR_POSITION = new Position(-3000, 0);
  private static final Position FAR_POSITION = TestNetwork.getPosition(1);

  private final TestNetwork network =
      new TestNetwork(
          TestNetwork.createBuilder(3).addRelay(new RelaySite("near", NEAR_POSITION, 200)).build(),
          1);
  private final TestDevice phone = network.addPhone(0);

  @BeforeEach
  void startAt1400() {
    phone.setFix(0);
    stopAt(TestNetwork.getPosition(0), 14 * HOUR_SECONDS);
  }

  @Test
  void stopOf30MinutesInADistantZoneMakesItTheSecondZone() {
    stopAt(FAR_POSITION, 29 * 60);
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);

    stopAt(FAR_POSITION, 60);
    phone.restart();

    assertThat(getSecondZone()).isEqualTo(network.getZone(1));
  }

  @Test
  void contactAddressesTheZoneOfAnArrivalBeforeTheNight() {
    TestDevice contact = network.addPhone(0);
    TestDevice carrier = network.addPhone(1);
    network.connect(phone, "mover", contact, "contact");
    stopAt(FAR_POSITION, HOUR_SECONDS);
    stopAt(FAR_POSITION, HOUR_SECONDS);
    network.meet(phone, carrier);
    carrier.moveTo(0);
    network.meet(carrier, contact);

    contact.send("mover", "hello");

    assertThat(network.createPeer(0, 0).visit(contact).offeredEnvelopes)
        .filteredOn(envelope -> envelope.length > Envelope.MAX_CONTROL_BYTES)
        .map(envelope -> Envelope.getZone(envelope, 0))
        .contains(network.getZone(1));
  }

  @Test
  void passageIsNoArrival() {
    for (int xMetres = 6000; xMetres < 14_000; xMetres += 1000) {
      stopAt(new Position(xMetres, 0), 15 * 60);
    }

    assertThat(getSecondZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void stopInTheMorningBecomesAnArrivalAt1400() {
    stopAt(TestNetwork.getPosition(0), 19 * HOUR_SECONDS);
    stopAt(FAR_POSITION, 5 * HOUR_SECONDS - 60);
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);

    stopAt(FAR_POSITION, 60);

    assertThat(getSecondZone()).isEqualTo(network.getZone(1));
  }

  @Test
  void stopInANearbyZoneIsNoArrival() {
    stopAt(NEAR_POSITION, 6 * HOUR_SECONDS);

    assertThat(phone.node.getStatus().currentZone()).isNotEqualTo(network.getZone(0));
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void dayTripEndsAfterADayAndIsNotAnnouncedAgain() {
    stopAt(FAR_POSITION, HOUR_SECONDS);
    stopAt(TestNetwork.getPosition(0), DAY_SECONDS);
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);

    stopAt(FAR_POSITION, 6 * HOUR_SECONDS);

    assertThat(getSecondZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void nightExtendsTheSecondZoneOfAnArrival() {
    stopAt(FAR_POSITION, HOUR_SECONDS);
    stopAt(FAR_POSITION, 12 * HOUR_SECONDS);
    stopAt(TestNetwork.getPosition(0), 2 * DAY_SECONDS);

    assertThat(getSecondZone()).isEqualTo(network.getZone(1));
  }

  @Test
  void homeMovesOnlyAfterTheSecondNight() {
    stopAt(FAR_POSITION, 12 * HOUR_SECONDS);
    stopAt(FAR_POSITION, 23 * HOUR_SECONDS);
    assertThat(phone.node.getStatus().homeZone()).isEqualTo(network.getZone(0));

    stopAt(FAR_POSITION, HOUR_SECONDS);

    assertThat(phone.node.getStatus().homeZone()).isEqualTo(network.getZone(1));
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void privateTravelAnnouncesOnlyANightAlsoAfterARestart() {
    phone.node.setPrivateTravel(true);
    stopAt(FAR_POSITION, HOUR_SECONDS);
    phone.restart();
    stopAt(FAR_POSITION, HOUR_SECONDS);
    assertThat(getSecondZone()).isEqualTo(NO_ZONE);

    stopAt(FAR_POSITION, 11 * HOUR_SECONDS);

    assertThat(getSecondZone()).isEqualTo(network.getZone(1));
  }

  @Test
  void stopDuringAStatedTripIsNoArrival() {
    long nowSeconds = network.clock.getWallMillis() / 1000;
    phone.node.setTrip(network.getZone(2), nowSeconds + 2 * HOUR_SECONDS);
    stopAt(FAR_POSITION, HOUR_SECONDS);
    stopAt(TestNetwork.getPosition(0), 2 * HOUR_SECONDS);

    assertThat(getSecondZone()).isEqualTo(NO_ZONE);
  }

  /** A phone at rest gets no further fix. */
  private void stopAt(Position position, int durationSeconds) {
    phone.node.setPosition(position);
    phone.node.setMoving(false);
    network.clock.advanceSeconds(durationSeconds);
    phone.node.runDueTasks();
  }

  private int getSecondZone() {
    LoadedNode loaded =
        (LoadedNode) PropertyOrFieldSupport.EXTRACTION.getValueOf("loaded", phone.node);
    return loaded.movement.getTripZone();
  }
}
