package org.driftpost.replay.report;

import static org.driftpost.replay.report.ReportWriter.toKey;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.driftpost.replay.engine.Activity;
import org.driftpost.replay.engine.DurationHistogram;
import org.driftpost.replay.engine.ProcessProfile;
import org.driftpost.replay.engine.ProcessProfile.IdleCause;
import org.driftpost.replay.engine.ProcessProfile.Phase;
import org.driftpost.replay.engine.ReplayResult.Timing;

/** The {@code timing} object of report.json: how long a replay took, and where the time went. */
final class TimingFigures {
  private final Timing timing;
  private final long runNanos;
  private final List<ProcessProfile> profiles;

  TimingFigures(Timing timing) {
    this.timing = timing;
    profiles = timing.profiles();
    runNanos = timing.wallNanos() - timing.preparationNanos();
  }

  void addTo(ObjectNode target, long reportNanos) {
    double threadNanos =
        Math.max(1.0, (double) runNanos * sum(profiles, ProcessProfile::threadCount));
    target
        .put("encounters", timing.encounterCount())
        .put("wall_s", toSeconds(timing.wallNanos()))
        .put("busy_share", sum(profiles, ProcessProfile::busyNanos) / threadNanos)
        .put("cpu_s", toSeconds(timing.cpuNanos()))
        .put("cpu_ms_per_encounter", timing.cpuNanos() / 1e6 / Math.max(1, timing.encounterCount()))
        .put("preparation_s", toSeconds(timing.preparationNanos()))
        .put("report_s", toSeconds(reportNanos));
    long pathNanos = profiles.stream().mapToLong(ProcessProfile::criticalPathNanos).max().orElse(0);
    target.put("critical_path_s", toSeconds(pathNanos));
    addQuantiles(target.putObject("encounter_cpu_ms"), ProcessProfile::encounterCpu);
    addUsage(target, profiles);
    addPhases(target.putArray("phases"));
    if (profiles.size() > 1) {
      addQuantiles(target.putObject("remote_encounter_ms"), ProcessProfile::remoteEncounterWall);
      ArrayNode workers = target.putArray("workers");
      for (ProcessProfile profile : profiles) {
        ObjectNode worker = workers.addObject().put("nodes", profile.nodeCount());
        worker.put("encounters", profile.encounterCpu().countAll());
        worker.put("critical_path_s", toSeconds(profile.criticalPathNanos()));
        addUsage(worker, List.of(profile));
        ObjectNode phases = worker.putObject("phase_end_and_cpu_s");
        for (Phase phase : profile.phases()) {
          phases
              .putArray(phase.name())
              .add(toSeconds(timing.preparationNanos() + phase.endNanos()))
              .add(toSeconds(phase.cpuNanos()));
        }
      }
    }
  }

  /** Adds seconds per thread, which compare with the wall time, and memory. */
  private void addUsage(ObjectNode target, List<ProcessProfile> group) {
    long threadCount = Math.max(1, sum(group, ProcessProfile::threadCount));
    ObjectNode seconds = target.putObject("thread_s");
    Function<ToLongFunction<ProcessProfile>, Double> perThread =
        field -> toSeconds(sum(group, field) / threadCount);
    seconds.put("busy", perThread.apply(ProcessProfile::busyNanos));
    ObjectNode computing = seconds.putObject("computing");
    for (Activity activity : Activity.values()) {
      computing.put(
          toKey(activity), perThread.apply(each -> each.taskCpuNanos().getOrDefault(activity, 0L)));
    }
    ObjectNode waiting = seconds.putObject("waiting_for");
    for (IdleCause cause : IdleCause.values()) {
      waiting.put(toKey(cause), perThread.apply(each -> each.idleNanos().getOrDefault(cause, 0L)));
    }
    long accountedNanos =
        sum(
            group,
            each ->
                each.busyNanos() + sum(List.copyOf(each.idleNanos().values()), Long::longValue));
    waiting.put("the_end", toSeconds(Math.max(0, runNanos - accountedNanos / threadCount)));
    seconds
        .put(
            "garbage_collection",
            perThread.apply(each -> each.collectionNanos() * each.threadCount()))
        .put("compilation", perThread.apply(ProcessProfile::compilationNanos))
        .put("network", perThread.apply(ProcessProfile::networkCpuNanos))
        .put("disk", perThread.apply(ProcessProfile::diskNanos));
    target.put("heap_bytes", sum(group, ProcessProfile::heapBytes));
    target.put("simulated_disk_bytes", sum(group, ProcessProfile::diskBytes));
  }

  /** With several workers the shares are of the workers, and with one of its tasks. */
  private void addPhases(ArrayNode target) {
    Map<String, List<Phase>> phasesByName = new LinkedHashMap<>();
    profiles.stream()
        .flatMap(profile -> profile.phases().stream())
        .sorted(Comparator.comparingLong(Phase::endNanos))
        .forEach(
            phase ->
                phasesByName.computeIfAbsent(phase.name(), name -> new ArrayList<>()).add(phase));
    long offsetNanos = timing.preparationNanos();
    phasesByName.forEach(
        (name, phases) -> {
          int count = phases.size();
          Phase median = phases.get((count - 1) / 2);
          Phase p90 = phases.get((9 * count - 1) / 10);
          target
              .addObject()
              .put("name", name)
              .put(
                  "half_s",
                  toSeconds(offsetNanos + (count > 1 ? median.endNanos() : median.halfNanos())))
              .put("p90_s", toSeconds(offsetNanos + (count > 1 ? p90.endNanos() : p90.p90Nanos())))
              .put("all_s", toSeconds(offsetNanos + phases.get(count - 1).endNanos()))
              .put("cpu_s", toSeconds(sum(phases, Phase::cpuNanos)));
        });
  }

  private void addQuantiles(ObjectNode target, Function<ProcessProfile, DurationHistogram> field) {
    DurationHistogram histogram =
        profiles.stream()
            .map(field)
            .reduce(DurationHistogram.createEmpty(), DurationHistogram::merge);
    target.put("median", Math.round(histogram.computeQuantileNanos(0.5) / 1e3) / 1e3);
    target.put("p99", Math.round(histogram.computeQuantileNanos(0.99) / 1e3) / 1e3);
  }

  private static <T> long sum(List<T> values, ToLongFunction<T> field) {
    return values.stream().mapToLong(field).sum();
  }

  private static double toSeconds(long nanos) {
    return Math.round(nanos / 1e6) / 1e3;
  }
}
