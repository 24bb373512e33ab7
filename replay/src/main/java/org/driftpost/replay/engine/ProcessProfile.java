package org.driftpost.replay.engine;

import java.util.List;
import java.util.Map;

/**
 * Where the time of one process of a replay went. Durations of threads are sums over them.
 *
 * @param busyNanos the wall time for which threads had a task, pauses included
 * @param taskCpuNanos the CPU time of the tasks
 * @param idleNanos the wall time for which threads had none
 * @param networkCpuNanos the CPU time of the threads that send and receive
 * @param diskNanos the wall time of the calls that spill disks or write checkpoints
 * @param collectionNanos the pauses for garbage collection, which stop all threads
 * @param criticalPathNanos the CPU time of the longest chain of tasks that ends in this process
 * @param encounterCpu of both sides together, counted by the initiator's process
 * @param remoteEncounterWall from when both nodes were free until the end
 * @param heapBytes what the heap held after its latest collections
 * @param diskBytes the peak size of the simulated disks, in memory and spilled
 */
public record ProcessProfile(
    int threadCount,
    int nodeCount,
    long busyNanos,
    Map<Activity, Long> taskCpuNanos,
    Map<IdleCause, Long> idleNanos,
    long networkCpuNanos,
    long diskNanos,
    long collectionNanos,
    long compilationNanos,
    long criticalPathNanos,
    DurationHistogram encounterCpu,
    DurationHistogram remoteEncounterWall,
    long heapBytes,
    long diskBytes,
    List<Phase> phases) {

  /** Why a thread had no task. The first cause that applies is counted. */
  public enum IdleCause {
    /** No task was pending: the trace had not been read or sent yet. */
    EVENTS,
    /** A node waited for its peer on another worker. */
    OTHER_WORKERS,
    /** A node waited for a snapshot, or for the capacity to send one. */
    SNAPSHOTS,
    /** Every pending task depended on one that another thread was running. */
    OTHER_THREADS
  }

  /**
   * When half, 90% and all of a phase's tasks had finished, from the start of the process's part in
   * the replay. Phases overlap, since no node waits for another at their boundaries.
   */
  public record Phase(String name, long halfNanos, long p90Nanos, long endNanos, long cpuNanos) {}
}
