package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.host.ble.SimulatedAir;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
public class ChosenVillageTest {
  private static final int POLL_INTERVAL_MILLIS = 30_000;

  @Rule public final PhoneRule phones = new PhoneRule();

  private InstalledApp phone;

  @Test
  public void choiceEndsAfterThirtyMinutesOfTravel() throws IOException {
    startPhone(/* hasSensor= */ true);
    runMinutes(120, false);
    runMinutes(25, true);
    assertThat(isPositionNeeded()).isFalse();
    runMinutes(10, true);
    assertThat(isPositionNeeded()).isTrue();

    restartPhone();
    assertThat(isPositionNeeded()).isTrue();
    chooseVillage();
    assertThat(isPositionNeeded()).isFalse();
  }

  @Test
  public void breaksDoNotHideAJourney() throws IOException {
    startPhone(/* hasSensor= */ true);
    runMinutes(25, true);
    runMinutes(10, false);
    runMinutes(25, true);

    assertThat(isPositionNeeded()).isTrue();
  }

  @Test
  public void newChoiceDiscardsEarlierTravel() throws IOException {
    startPhone(/* hasSensor= */ true);
    runMinutes(25, true);
    chooseVillage();
    runMinutes(25, true);

    assertThat(isPositionNeeded()).isFalse();
  }

  @Test
  public void choiceSurvivesShortWalksAndAPowerOff() throws IOException {
    startPhone(/* hasSensor= */ true);
    for (int walk = 0; walk < 6; walk++) {
      runMinutes(15, true);
      runMinutes(20, false);
    }
    phone.killProcess();
    runMinutes(120, false);
    restartPhone();

    assertThat(isPositionNeeded()).isFalse();
  }

  @Test
  public void phoneWithoutSensorKeepsTheChoice() throws IOException {
    startPhone(/* hasSensor= */ false);
    runMinutes(120, false);

    assertThat(isPositionNeeded()).isFalse();
  }

  private void startPhone(boolean hasSensor) throws IOException {
    if (hasSensor) {
      MockSensorManager.getInstance().addMotionSensor();
    }
    phone = phones.addEnrolledPhone("alice");
    phone.awaitPoll();
    chooseVillage();
  }

  private void restartPhone() {
    phone.killProcess();
    phone.openChat();
    phone.awaitPoll();
  }

  private void chooseVillage() {
    String parameters = "{\"latitude\":28,\"longitude\":84}";
    var response =
        phone
            .getApp()
            .controller
            .submit(node -> node.handleRequest("PUT", "/v1/position", parameters));
    assertThat(response.join().statusCode()).isEqualTo(200);
  }

  private boolean isPositionNeeded() {
    var warnings = phone.getPage().call("GET", "/v1/status").get("warnings");
    return warnings.findValuesAsText("code").contains("position_needed");
  }

  private void runMinutes(int minuteCount, boolean moving) {
    for (int millis = 0; millis < minuteCount * 60_000; millis += POLL_INTERVAL_MILLIS) {
      for (int step = 0; step < POLL_INTERVAL_MILLIS / SimulatedAir.STEP_MILLIS; step++) {
        phones.air.advanceStep();
      }
      phone.awaitPoll();
      if (moving) {
        MockSensorManager.getInstance().triggerMotion();
        phone.awaitPoll();
      }
    }
  }
}
