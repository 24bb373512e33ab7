package org.driftpost.replay.engine;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.report.ReplayResult;
import org.driftpost.replay.scenario.Scenario;

/**
 * Replays scenarios in this process. The result does not depend on any of these values.
 *
 * @param memoryBytes how much of the simulated disks stays in memory
 * @param spillDirectory where the rest of the simulated disks goes, in a file that has no name
 */
public record LocalReplay(
    int threadCount, long memoryBytes, Path spillDirectory, ProgressListener progress) {
  private static final int EVENTS_PER_PROGRESS_REPORT = 1024;

  /** Returns 40% of the machine's memory; the launcher gives the Java heap as much again. */
  public static long getDefaultMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        * 2
        / 5;
  }

  public ReplayResult run(Scenario scenario, RunSettings settings, EncounterHook hook)
      throws IOException, InterruptedException {
    NativeCrypto.install();
    long startNanos = System.nanoTime();
    long startCpuNanos = ProcessCpu.getNanos();
    ReplayResult result;
    try (EventStream events = new EventStream(scenario);
        ChunkPool pool = new ChunkPool(memoryBytes, spillDirectory);
        Shard shard =
            new Shard(
                settings, NodeSpec.listAll(scenario, settings), pool, threadCount, hook, null)) {
      shard.start(0);
      long eventCount = 0;
      for (Event event; (event = events.read()) != null; ) {
        shard.submit(event);
        if (++eventCount % EVENTS_PER_PROGRESS_REPORT == 0) {
          progress.onProgress(shard.getProgressSeconds());
        }
      }
      shard.finish();
      progress.onProgress(shard.getProgressSeconds());
      result = ResultCollector.collect(settings, shard.getLogs());
    }
    result.recordTiming(
        0,
        TimeUnit.NANOSECONDS.toMillis(ProcessCpu.getNanos() - startCpuNanos),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return result;
  }
}
