package org.driftpost.host.ble;

import java.util.HashSet;
import java.util.Set;

/**
 * The scan of Linux 6.1 under BlueZ. Discovery reports each address once in a cycle, and a pending
 * connect starts only at a report of its peer. Without discovery, the kernel scans for that peer
 * alone.
 */
final class SimulatedDiscovery {
  /** DISCOV_LE_TIMEOUT, after which BlueZ restarts discovery, which clears the duplicate filter. */
  private static final int CYCLE_MILLIS = 10_240;

  /** An assumed time for a call to BlueZ and its controller commands, in which nothing is heard. */
  private static final int SWITCH_MILLIS = 100;

  /**
   * An assumed time from the link's establishment, which ends the scan's pause, to its channel's.
   */
  private static final int CHANNEL_SETUP_MILLIS = 150;

  private final SimulatedAir air;
  private final SimulatedRadio radio;
  private final Set<Object> reportedAddresses = new HashSet<>();
  private boolean running;

  /** Nothing is heard before this time. */
  private long cycleStartMillis;

  SimulatedDiscovery(SimulatedAir air, SimulatedRadio radio) {
    this.air = air;
    this.radio = radio;
  }

  void restart() {
    running = false;
    setRunning(true);
  }

  void setRunning(boolean newRunning) {
    if (running != newRunning) {
      running = newRunning;
      startCycle(air.getMonotonicMillis() + SWITCH_MILLIS);
    }
  }

  /** Handles a received advertisement, and returns whether the daemon gets a report of it. */
  boolean handleAdvertisement(Object address) {
    long elapsedMillis = air.getMonotonicMillis() - cycleStartMillis;
    if (elapsedMillis >= CYCLE_MILLIS) {
      startCycle(air.getMonotonicMillis() - elapsedMillis % CYCLE_MILLIS);
    }
    if (elapsedMillis < 0 || (running && !reportedAddresses.add(address))) {
      return false;
    }
    for (SimulatedConnection connection : air.connections) {
      if (connection.isPendingOn(radio) && connection.isAwaitingReport(address)) {
        startCycle(connection.startConnect() - CHANNEL_SETUP_MILLIS);
      }
    }
    return running;
  }

  private void startCycle(long startMillis) {
    cycleStartMillis = startMillis;
    reportedAddresses.clear();
  }
}
