package org.driftpost.replay.engine;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.driftpost.replay.engine.ProcessProfile.IdleCause;
import org.driftpost.replay.engine.TaskScheduler.NodeTask;

/** Measures the tasks of a {@link TaskScheduler}, whose lock guards it. */
final class TaskProfiler {
  /** The progress of a phase is recorded after this many tasks. */
  private static final int TASKS_PER_SAMPLE = 64;

  /** The tasks that were submitted under one name. */
  static final class Phase {
    private final String name;
    private final LongArrayList sampleNanos = new LongArrayList();
    private long finishedCount;
    private long endNanos;
    private long cpuNanos;

    Phase(String name) {
      this.name = name;
    }

    private long getNanosAt(double share) {
      int index = (int) (share * finishedCount / TASKS_PER_SAMPLE);
      return index < sampleNanos.size() ? sampleNanos.get(index) : endNanos;
    }
  }

  final Map<Activity, Long> cpuNanos = new EnumMap<>(Activity.class);
  final Map<IdleCause, Long> idleNanos = new EnumMap<>(IdleCause.class);
  final DurationHistogram encounterCpu = DurationHistogram.createEmpty();
  final DurationHistogram remoteEncounterWall = DurationHistogram.createEmpty();
  long criticalPathNanos;

  private final long startNanos = System.nanoTime();
  private final List<Phase> phases = new ArrayList<>();

  /** By node, the CPU time of the longest chain of tasks that ends with its latest task. */
  private final long[] pathNanos;

  /** By activity, the tasks that wait for {@link TaskScheduler#resume}. */
  private final int[] suspendedCounts = new int[Activity.values().length];

  private long[] nodeCpuNanos;
  private int idleThreadCount;
  private IdleCause idleCause = IdleCause.EVENTS;
  private long idleUpdateNanos = startNanos;

  TaskProfiler(int nodeCount) {
    pathNanos = new long[nodeCount + VisitBatches.SLOT_COUNT];
    nodeCpuNanos = new long[nodeCount];
  }

  long[] takeNodeCpuNanos() {
    long[] taken = nodeCpuNanos;
    nodeCpuNanos = new long[taken.length];
    return taken;
  }

  void recordReady(NodeTask task) {
    for (int node : task.nodes) {
      task.startPathNanos = Math.max(task.startPathNanos, pathNanos[node]);
    }
  }

  void recordRun(NodeTask task, long taskCpuNanos, boolean finished) {
    cpuNanos.merge(task.activity, taskCpuNanos, Long::sum);
    task.phase.cpuNanos += taskCpuNanos;
    task.cpuNanos += taskCpuNanos;
    // A visit holds a slot in place of its relay, so the visitor is charged for both sides.
    boolean shared = task.nodes[task.nodes.length - 1] < nodeCpuNanos.length;
    for (int node : task.nodes) {
      if (node < nodeCpuNanos.length) {
        nodeCpuNanos[node] += shared ? taskCpuNanos / task.nodes.length : taskCpuNanos;
      }
    }
    if (finished) {
      recordFinish(task);
    } else {
      suspendedCounts[task.activity.ordinal()]++;
    }
  }

  void recordResume(NodeTask task) {
    suspendedCounts[task.activity.ordinal()]--;
  }

  private void recordFinish(NodeTask task) {
    long totalNanos = task.cpuNanos + task.peerCpuNanos;
    for (int node : task.nodes) {
      pathNanos[node] = task.startPathNanos + totalNanos;
    }
    criticalPathNanos = Math.max(criticalPathNanos, task.startPathNanos + totalNanos);
    long nowNanos = System.nanoTime();
    if (task.activity == Activity.ENCOUNTER || task.initiatedNanos != 0) {
      encounterCpu.add(totalNanos);
    }
    if (task.initiatedNanos != 0) {
      remoteEncounterWall.add(nowNanos - task.initiatedNanos);
    }
    Phase phase = task.phase;
    phase.endNanos = nowNanos - startNanos;
    if (++phase.finishedCount == 1) {
      phases.add(phase);
    } else if (phase.finishedCount % TASKS_PER_SAMPLE == 0) {
      phase.sampleNanos.add(phase.endNanos);
    }
  }

  /** Charges the idle time so far to its cause, and finds the cause from now on. */
  void updateIdleTime(int idleThreadChange, int pendingCount) {
    long nowNanos = System.nanoTime();
    if (idleThreadCount > 0) {
      idleNanos.merge(idleCause, idleThreadCount * (nowNanos - idleUpdateNanos), Long::sum);
    }
    idleUpdateNanos = nowNanos;
    idleThreadCount += idleThreadChange;
    if (pendingCount == 0) {
      idleCause = IdleCause.EVENTS;
    } else if (isSuspended(Activity.REMOTE_ENCOUNTER)) {
      idleCause = IdleCause.OTHER_WORKERS;
    } else if (isSuspended(Activity.CHECKPOINT) || isSuspended(Activity.MOVE)) {
      idleCause = IdleCause.SNAPSHOTS;
    } else {
      idleCause = IdleCause.OTHER_THREADS;
    }
  }

  private boolean isSuspended(Activity activity) {
    return suspendedCounts[activity.ordinal()] > 0;
  }

  List<ProcessProfile.Phase> listPhases() {
    return phases.stream()
        .map(
            phase ->
                new ProcessProfile.Phase(
                    phase.name,
                    phase.getNanosAt(0.5),
                    phase.getNanosAt(0.9),
                    phase.endNanos,
                    phase.cpuNanos))
        .toList();
  }
}
