package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.android.TestValley;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.host.storage.FileStorage;
import org.driftpost.host.storage.SecureRandomSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PositionTrackerTest implements PositionSensors, Clock {
  private static final long STEP_MILLIS = 10_000;

  private final PositionTracker tracker = new PositionTracker(this, () -> {});
  private Node node;
  private long nowMillis;
  private double longitude = TestValley.HOME_LONGITUDE;
  private boolean hasMotionSensor = true;
  private boolean skyVisible = true;
  private boolean moving;
  private boolean motionArmed;
  private boolean receiving;
  private int receiverStartCount;

  @BeforeEach
  void createNode(@TempDir Path directory) throws IOException {
    EnrollmentCode code = EnrollmentCode.parse(TestValley.createEnrollmentCode());
    Platform platform =
        new Platform(new FileStorage(directory), this, new SecureRandomSource(), NodeListener.NONE);
    node = Node.create(platform, Role.PHONE, 1_000_000, code.getNetwork());
    node.enroll(code);
  }

  @Test
  void phoneAtRestTakesOneFixAndKeepsItsZone() {
    longitude = TestValley.OTHER_LONGITUDE;
    runMinutes(12 * 60);

    assertThat(receiverStartCount).isOne();
    assertThat(node.getStatus().positionNeeded()).isFalse();
    assertThat(receiving).isFalse();
    assertThat(node.getStatus().currentZone()).isEqualTo(findZone(longitude));
  }

  @Test
  void movingPhoneTakesFixEveryFourMinutesAndOneMoreAfterStopping() {
    runMinutes(10);
    moving = true;
    runMinutes(60);
    assertThat(receiverStartCount).isEqualTo(1 + 15);

    moving = false;
    longitude = TestValley.OTHER_LONGITUDE;
    runMinutes(120);
    assertThat(receiverStartCount).isEqualTo(1 + 15 + 1);
    assertThat(node.getStatus().currentZone()).isEqualTo(findZone(longitude));
  }

  @Test
  void fixStaysRecentAtRestButNotAfterTravelWithoutSatellites() {
    runMinutes(10);
    skyVisible = false;
    runMinutes(12 * 60);
    assertThat(tracker.getRecentFix()).isNotNull();

    moving = true;
    runMinutes(8);

    assertThat(tracker.getRecentFix()).isNull();
  }

  @Test
  void phoneWithoutMotionSensorNeverTrustsOldFix() {
    hasMotionSensor = false;
    runMinutes(39);

    assertThat(receiverStartCount).isEqualTo(10);
  }

  @Test
  void receiverBacksOffIndoorsAndRequestOverridesBackoff() {
    skyVisible = false;
    runMinutes(8 * 60);
    assertThat(receiverStartCount).isBetween(15, 18);

    skyVisible = true;
    var request = tracker.requestFix();
    runMinutes(1);
    assertThat(request).isCompletedWithValue(true);
  }

  @Test
  void movementEndsLongBackoff() {
    skyVisible = false;
    runMinutes(8 * 60);
    int startCount = receiverStartCount;
    while (receiverStartCount == startCount) {
      runMinutes(1);
    }
    runMinutes(2);

    moving = true;
    skyVisible = true;
    longitude = TestValley.OTHER_LONGITUDE;
    runMinutes(9);

    assertThat(node.getStatus().currentZone()).isEqualTo(findZone(longitude));
  }

  @Test
  void phoneThatWalksIndoorsKeepsItsFixThroughAnEveningOfShortMoves() {
    moving = true;
    runMinutes(20);
    skyVisible = false;
    runMinutes(1);
    receiverStartCount = 0;
    for (int quarterHour = 0; quarterHour < 24; quarterHour++) {
      moving = false;
      runMinutes(14);
      moving = true;
      runMinutes(1);
    }

    assertThat(node.getStatus().positionNeeded()).isFalse();
    assertThat(receiverStartCount).as("at most one in 32 minutes").isLessThanOrEqualTo(13);
  }

  @Test
  void phoneThatTravelsWithoutFixNeedsOneAndRetriesAtRest() {
    runMinutes(10);
    skyVisible = false;
    moving = true;
    runMinutes(45);
    moving = false;
    runMinutes(60);
    assertThat(node.getStatus().positionNeeded()).isTrue();

    skyVisible = true;
    runMinutes(35);
    assertThat(node.getStatus().positionNeeded()).isFalse();
  }

  /** The walk ends before or after the sensor is armed again, and the next poll is late. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void delayedPollAtRestKeepsTheChosenVillage(int extraPollCount) {
    chooseVillageAndWalk();
    moving = false;
    for (int index = 0; index < extraPollCount; index++) {
      tracker.poll(node, nowMillis);
      nowMillis += STEP_MILLIS;
    }
    nowMillis += 40 * 60_000;
    runMinutes(5);

    assertThat(node.getStatus().stationary()).isTrue();
  }

  @Test
  void motionAfterAnOverdueRestDeadlineKeepsTheChosenVillage() {
    chooseVillageAndWalk();
    moving = false;
    while (!motionArmed) {
      tracker.poll(node, nowMillis);
      nowMillis += STEP_MILLIS;
    }
    nowMillis += 40 * 60_000;
    moving = true;
    runMinutes(5);

    assertThat(node.getStatus().stationary()).isTrue();
  }

  @Test
  void travelWithDelayedPollsEndsTheChosenVillage() {
    chooseVillageAndWalk();
    for (int alarm = 0; alarm < 4; alarm++) {
      // The sensor wakes the loop at once, so only the alarm that arms it is late.
      while (motionArmed) {
        tracker.poll(node, nowMillis);
      }
      nowMillis += 9 * 60_000;
      runMinutes(1);
    }

    assertThat(node.getStatus().stationary()).isFalse();
  }

  /** Without a sensor or a fix, the app's inputs are those of a phone that stays. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void travelWithoutMotionSensorEndsTheChosenVillage() {
    hasMotionSensor = false;
    chooseVillageAndWalk();
    longitude = TestValley.OTHER_LONGITUDE;
    runMinutes(6 * 60);

    assertThat(node.getStatus().stationary()).isFalse();
  }

  private void chooseVillageAndWalk() {
    node.setPosition(node.getNetwork().getProjection().toPosition(TestValley.LATITUDE, longitude));
    node.setStationary(true);
    skyVisible = false;
    moving = true;
    runMinutes(5);
  }

  private void runMinutes(int minutes) {
    for (long endMillis = nowMillis + minutes * 60_000L;
        nowMillis < endMillis;
        nowMillis += STEP_MILLIS) {
      tracker.poll(node, nowMillis);
    }
  }

  private int findZone(double zoneLongitude) {
    return node.getNetwork()
        .getZoneMap()
        .findZone(node.getNetwork().getProjection().toPosition(TestValley.LATITUDE, zoneLongitude));
  }

  @Override
  public boolean watchMotion() {
    motionArmed = hasMotionSensor;
    return hasMotionSensor;
  }

  @Override
  public boolean pollMotion() {
    boolean fired = motionArmed && moving;
    motionArmed &= !fired;
    return fired;
  }

  @Override
  public boolean startReceiver() {
    receiverStartCount++;
    receiving = true;
    return true;
  }

  @Override
  public Fix pollFix() {
    return receiving && skyVisible ? new Fix(TestValley.LATITUDE, longitude) : null;
  }

  @Override
  public void stopReceiver() {
    receiving = false;
  }

  @Override
  public void stopWatchingMotion() {
    motionArmed = false;
  }

  @Override
  public long getWallMillis() {
    return 1_801_440_000_000L + nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }
}
