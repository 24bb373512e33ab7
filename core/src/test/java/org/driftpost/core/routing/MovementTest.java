package org.driftpost.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.routing.Router.NO_ZONE;

import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The home zone, the second receiving zone and the claims, on a line of five zones. */
class MovementTest {
  private static final NetworkFile LINE =
      TestNetwork.createBuilder(5).set(Setting.RANDOM_CLAIM_SHARE, 0).build();

  private final RouterFixture phone = new RouterFixture(LINE).visitZone(1, 0, 6);

  @Test
  void residentWithoutTravelClaimsToStay() {
    assertThat(phone.visitZone(1, 3, 12).getClaim()).isEqualTo(Claim.STAY);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.router.getTripZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void dayTripChangesNoReceivingZone() {
    phone.visitZone(2, 0, 9).visitZone(2, 0, 14).visitZone(1, 0, 15).visitZone(1, 1, 6);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.router.getTripZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void oneNightAwayAddsASecondZoneForThreeDays() {
    phone.visitZone(3, 0, 17).visitZone(3, 1, 7).visitZone(1, 1, 12);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.router.getTripZone()).isEqualTo(3);
    assertThat(phone.visitZone(1, 4, 12).router.getTripZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void relocationIsReportedOnTheFirstDayAndBecomesHomeAfterOneNight() {
    phone.visitZone(3, 0, 9).visitZone(3, 0, 20);
    assertThat(phone.router.getTripZone()).isEqualTo(3);
    phone.reopenStore();
    phone.visitZone(3, 1, 6);
    assertThat(phone.router.getHomeZone()).isEqualTo(3);
    assertThat(phone.router.getTripZone()).isEqualTo(NO_ZONE);
  }

  @Test
  void secondConsecutiveNightChangesTheHomeZone() {
    phone.visitZone(3, 0, 20).visitZone(3, 1, 6).visitZone(4, 1, 9).visitZone(3, 1, 20);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.visitZone(3, 2, 6).router.getHomeZone()).isEqualTo(3);
  }

  @Test
  void statedTripIsClaimedOneZoneAtATimeAndKeepsTheHomeZone() {
    phone.router.setTrip(4, RouterFixture.toSeconds(5, 0));
    phone.reopenStore();
    assertThat(phone.getClaim().zone()).isEqualTo(2);
    phone.visitZone(4, 0, 12).visitZone(4, 1, 12).visitZone(4, 2, 12);
    assertThat(phone.getClaim()).isEqualTo(Claim.STAY);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.router.getTripZone()).isEqualTo(4);
  }

  @Test
  void commuterClaimsItsUsualMoveWithItsTimeAfterARestart() {
    for (int day = 0; day < 4; day++) {
      phone.visitZone(1, day, 7).visitZone(2, day, 8).visitZone(1, day, 12);
    }
    phone.reopenStore();
    assertThat(phone.visitZone(1, 3, 18).getClaim())
        .isEqualTo(new Claim(2, Likelihood.CERTAIN, Departure.LATER));
    assertThat(phone.visitZone(1, 4, 7.5).getClaim())
        .isEqualTo(new Claim(2, Likelihood.CERTAIN, Departure.IMMINENT));
  }

  @Test
  void visitorClaimsOnlyAnAdjoiningZone() {
    assertThat(phone.visitZone(4, 0, 9).getClaim().zone()).isEqualTo(3);
    // The fixes skip zones 2 and 3, so the history has moves between zones that do not adjoin.
    phone.visitZone(1, 0, 12).visitZone(1, 1, 7);
    assertThat(phone.getClaim()).isEqualTo(Claim.STAY);
    assertThat(phone.visitZone(4, 1, 9).getClaim().zone()).isEqualTo(3);
  }

  @Test
  void historyStaysUsableAfterAnOverflowAndABackwardClockStep() {
    for (int move = 0; move < 1000; move++) {
      phone.visitZone(1 + move % 2, 0, 7 + move / 100.0);
    }
    phone.visitZone(1, 0, 8).reopenStore();
    assertThat(phone.router.getCurrentZone()).isEqualTo(1);
    assertThat(phone.router.getHomeZone()).isEqualTo(1);
    assertThat(phone.getClaim().zone()).isEqualTo(2);
  }

  @Test
  void zoneOutsideTheNetworkIsRefused() {
    assertThatThrownBy(() -> phone.router.setCurrentZone(5))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("zone 5");
  }
}
