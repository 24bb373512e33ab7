package org.driftpost.replay.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.checkpoint.ArchiveWriter;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.driftpost.replay.scenario.Scenario;

/**
 * Saves and resumes a replay in one process. Unlike a worker's checkpoint, this one is not bound to
 * a build, so that two builds can be compared from the same state.
 */
final class LocalCheckpoints {
  private final Scenario scenario;
  private final RunSettings settings;
  private final Shard shard;

  LocalCheckpoints(Scenario scenario, RunSettings settings, Shard shard) {
    this.scenario = scenario;
    this.settings = settings;
    this.shard = shard;
  }

  /**
   * Starts {@code nodes} from the newest complete checkpoint in {@code directory} that precedes
   * {@code stopSeconds}, and returns its time in seconds.
   */
  int resume(Path directory, List<NodeSpec> nodes, int stopSeconds)
      throws IOException, InterruptedException {
    if (!Files.isDirectory(directory)) {
      throw new RefusedException("the checkpoint directory " + directory + " does not exist");
    }
    SnapshotStore store = new SnapshotStore(directory);
    List<SnapshotStore.NodeSet> sets =
        store.listSnapshots(Checksums.computeInputId(scenario, settings)).stream()
            .filter(set -> (long) set.period() * settings.periodSeconds() < stopSeconds)
            .toList();
    int period = SnapshotStore.findNewestPeriod(sets, nodes.size());
    if (period == 0) {
      throw new RefusedException(
          "%s has no complete checkpoint before %d s of this scenario, with these options and this build's counters"
              .formatted(directory, stopSeconds));
    }
    shard.start(nodes, period);
    for (ReplayDevice device : shard.devices.values()) {
      SnapshotStore.Key key = new SnapshotStore.Key(period, device.index);
      shard.submitLocal(device, Activity.CHECKPOINT, () -> device.restore(store.read(key)));
    }
    return period * settings.periodSeconds();
  }

  /** Saves the nodes, which {@link Shard#finish} has stopped at the restart {@code seconds}. */
  void save(Path directory, int seconds) throws IOException, InterruptedException {
    SnapshotStore store = new SnapshotStore(directory);
    long inputId = Checksums.computeInputId(scenario, settings);
    int period = seconds / settings.periodSeconds();
    // Another build's snapshots differ, and must not be mixed with these.
    store.deleteSnapshots(inputId, saved -> saved == period);
    shard.scheduler.beginSnapshotPhase("checkpoint " + period);
    ArchiveWriter writer = new ArchiveWriter(store, shard.pool.getItems(), inputId, period);
    for (ReplayDevice device : shard.devices.values()) {
      Runnable action = () -> writer.writeSnapshot(device.index, device::writeSnapshot);
      shard.submitLocal(device, Activity.CHECKPOINT, action);
    }
    shard.scheduler.waitUntilDrained();
    String error = store.getWriteErrors().get(period);
    if (error != null) {
      throw new IOException("cannot save the checkpoint in " + directory + ": " + error);
    }
  }
}
