package org.driftpost.replay.engine;

/** Waits for another thread that answers within microseconds, sooner than a parked thread wakes. */
final class BusyWait {
  /** About 50 microseconds, after which the other thread may be waiting for this core. */
  private static final int MAX_SPIN_COUNT = 2_000;

  private BusyWait() {}

  @SuppressWarnings("ThreadPriorityCheck")
  static void pause(int attempt) {
    if (attempt < MAX_SPIN_COUNT) {
      Thread.onSpinWait();
    } else {
      Thread.yield();
    }
  }
}
