package org.driftpost.host.ble;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.model.Role;
import org.driftpost.host.ble.BleTestBed.Device;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the figures of docs/protocol/ble.md. Run it with -Dtest=BleMeasurement. */
class BleMeasurement {
  private static final int TRIAL_COUNT = 200;
  private static final long MINUTE_MILLIS = 60_000;

  @TempDir Path directory;

  @Test
  void measureTimeToEncounter() throws IOException {
    for (Role role : Role.values()) {
      long[] millis = new long[TRIAL_COUNT];
      for (int seed = 0; seed < TRIAL_COUNT; seed++) {
        try (BleTestBed bed = new BleTestBed(directory, seed)) {
          bed.addDevice(role, 0).setActive(role == Role.PHONE && seed % 2 == 0);
          // The phone arrives at any phase of the other's scan.
          bed.runFor(bed.air.random.nextInt(20_000));
          long startMillis = bed.air.getMonotonicMillis();
          Device phone = bed.addDevice(Role.PHONE, 0);
          bed.runUntil(() -> phone.getEncounterCount() > 0, 10 * MINUTE_MILLIS);
          millis[seed] = bed.air.getMonotonicMillis() - startMillis;
        }
      }
      printQuantiles("active phone to " + role, millis);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, true, false",
    "2, false, false",
    "10, false, false",
    "10, true, false",
    "50, false, false",
    "1, true, true",
    "2, false, true",
    "10, false, true"
  })
  void measureIdlePhones(int phoneCount, boolean hasRelay, boolean active) throws IOException {
    try (BleTestBed bed = new BleTestBed(directory, phoneCount)) {
      if (hasRelay) {
        bed.addFilledRelay(0);
      }
      String label = phoneCount + (active ? " active" : " resting") + (hasRelay ? " at relay" : "");
      System.out.printf(
          "%s: awake %.1f%%%n", label, 100 * bed.measureAwakeShare(phoneCount, active));
      printQuantiles("visitor to " + label, measureVisitors(bed));
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 30", "5, 30", "10, 30", "10, 60"})
  void measurePassingTeam(int phoneCount, int passSeconds) throws IOException {
    try (BleTestBed bed = new BleTestBed(directory, phoneCount)) {
      System.out.printf(
          "team of %d in %d s: %.0f%% reached%n",
          phoneCount,
          passSeconds,
          100 * bed.measureReachedShare(phoneCount, 40, passSeconds * 1000L));
    }
  }

  private static long[] measureVisitors(BleTestBed bed) throws IOException {
    long[] millis = new long[TRIAL_COUNT / 4];
    for (int i = 0; i < millis.length; i++) {
      Device visitor = bed.addEnrolledPhone(0);
      long startMillis = bed.air.getMonotonicMillis();
      bed.runUntil(() -> visitor.getEncounterCount() > 0, 10 * MINUTE_MILLIS);
      millis[i] = bed.air.getMonotonicMillis() - startMillis;
      visitor.radio.moveTo(1 + i);
      bed.runFor(5 * MINUTE_MILLIS);
    }
    return millis;
  }

  private static void printQuantiles(String label, long[] millis) {
    Arrays.sort(millis);
    System.out.printf(
        "%s: percentiles 5, 25, 50, 75 and 95 in seconds: %s%n",
        label,
        IntStream.of(5, 25, 50, 75, 95)
            .mapToObj(p -> millis[millis.length * p / 100] / 1000.0)
            .toList());
  }
}
