package org.driftpost.host.ble;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.driftpost.core.model.Role;
import org.driftpost.host.ble.BleTestBed.Device;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
          Device phone = bed.addDevice(Role.PHONE, 0);
          bed.addDevice(role, 0);
          bed.runUntil(() -> phone.getEncounterCount() > 0, 10 * MINUTE_MILLIS);
          millis[seed] = bed.air.getMonotonicMillis();
        }
      }
      printQuantiles("phone to " + role, millis);
    }
  }

  @Test
  void measureSettledCrowd() throws IOException {
    for (int phoneCount : new int[] {2, 10, 50}) {
      try (BleTestBed bed = new BleTestBed(directory, phoneCount)) {
        for (int i = 0; i < phoneCount; i++) {
          bed.addDevice(Role.PHONE, 0);
        }
        bed.runFor(30 * MINUTE_MILLIS);
        bed.devices.forEach(device -> device.busyMillis = 0);
        bed.runFor(30 * MINUTE_MILLIS);
        double busyMillis = bed.devices.stream().mapToLong(device -> device.busyMillis).sum();
        System.out.printf(
            "%d idle phones: awake for %.0f%% of the time%n",
            phoneCount, 100 * busyMillis / phoneCount / (30 * MINUTE_MILLIS));
        printQuantiles("visitor to " + phoneCount + " phones", measureVisitors(bed));
      }
    }
  }

  private static long[] measureVisitors(BleTestBed bed) throws IOException {
    long[] millis = new long[TRIAL_COUNT / 4];
    for (int i = 0; i < millis.length; i++) {
      Device visitor = bed.addDevice(Role.PHONE, 0);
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
        "%s: median %.1f s, 95th percentile %.1f s%n",
        label, millis[millis.length / 2] / 1000.0, millis[millis.length * 95 / 100] / 1000.0);
  }
}
