package org.driftpost.replay.engine;

import java.time.Duration;

/** The CPU time of this process, garbage collection and compilation included. */
public final class ProcessCpu {
  private ProcessCpu() {}

  public static long getNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
