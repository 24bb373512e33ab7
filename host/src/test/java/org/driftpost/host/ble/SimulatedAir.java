package org.driftpost.host.ble;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.driftpost.core.platform.Clock;

/**
 * Bluetooth LE between simulated radios, in virtual time, with the figures that docs/android.md
 * lists. Radios at the same site are in range. Thread-safe: its radios and channels lock it.
 */
public final class SimulatedAir implements Clock {
  /** About one connection interval. */
  public static final int STEP_MILLIS = 50;

  private static final long START_WALL_MILLIS = 1_801_440_000_000L;

  final Random random;
  final List<SimulatedConnection> connections = new ArrayList<>();
  double connectFailureShare = 0.05;
  private final List<SimulatedRadio> radios = new ArrayList<>();
  private volatile long nowMillis;

  public SimulatedAir(long seed) {
    random = new Random(seed);
  }

  /** Adds a phone's radio, which scans with Android's low-power duty cycle. */
  public synchronized SimulatedRadio addPhoneRadio(int site, Runnable wakeUp) {
    return addRadio(new SimulatedRadio(this, site, false, wakeUp));
  }

  public synchronized SimulatedRadio addRelayRadio(int site, Runnable wakeUp) {
    return addRadio(new SimulatedRadio(this, site, true, wakeUp));
  }

  @Override
  public long getWallMillis() {
    return START_WALL_MILLIS + nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  public synchronized boolean hasConnections() {
    return !connections.isEmpty();
  }

  /** Advances the clock by {@link #STEP_MILLIS}, and moves what is on air meanwhile. */
  public synchronized void advanceStep() {
    nowMillis = nowMillis + STEP_MILLIS;
    for (SimulatedRadio advertiser : radios) {
      BleRadio.ScanReport report = advertiser.pollAdvertisement();
      if (report != null) {
        radios.stream()
            .filter(scanner -> scanner != advertiser && scanner.isInRange(advertiser))
            .forEach(scanner -> scanner.offerReport(report));
      }
    }
    connections.removeIf(SimulatedConnection::isClosed);
    connections.forEach(SimulatedConnection::advanceStep);
  }

  /** Returns the radio that advertises from {@code address} now, or null. */
  SimulatedRadio findAdvertiser(Object address) {
    return radios.stream().filter(radio -> radio.hasAddress(address)).findAny().orElse(null);
  }

  private SimulatedRadio addRadio(SimulatedRadio radio) {
    radios.add(radio);
    return radio;
  }
}
