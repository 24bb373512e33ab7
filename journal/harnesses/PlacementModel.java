package org.driftpost.replay.distributed;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.driftpost.core.network.Design;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.engine.ScenarioEvents;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;

/** Arguments: SCENARIO PERIOD_HOURS WORKER_COUNT. Prints two lower bounds on the wall time. */
public final class PlacementModel {
  // By class: phones on radio and on Wi-Fi, then a relay on radio and on Wi-Fi.
  static final double[] CPU_MILLIS = {2.4, 18, 3.4, 30};
  static final double[] TURN_COUNTS = {30, 60, 45, 170};
  static final double ONE_WAY_MILLIS = 0.75;
  static final int CORES_PER_WORKER = 8;

  public static void main(String[] arguments) {
    Scenario scenario = Scenario.load(Path.of(arguments[0]));
    int periodSeconds = 3600 * Integer.parseInt(arguments[1]);
    double[] speeds = new double[Integer.parseInt(arguments[2])];
    Arrays.fill(speeds, 1);
    RunSettings settings =
        RunSettings.create(scenario, ScenarioNetwork.create(scenario, Design.ZONED, Map.of()), 1)
            .withPeriodHours(periodSeconds / 3600);
    Placement placement = new Placement(scenario, settings, speeds.length);
    double[] readyMillis = new double[scenario.getNodeCount()];
    double[] loadMillis = new double[speeds.length];
    long[][] counts = new long[2][4];
    int[] workers = null;
    long moveCount = 0;
    long planNanos = 0;
    int period = -1;
    var slices = ScenarioEvents.openEncounters(scenario, settings);
    for (var slice = slices.read(); slice != null; slice = slices.read()) {
      if (slice.timeSeconds() / periodSeconds > period) {
        planNanos -= System.nanoTime();
        int[] next = placement.readPeriod(++period).createPlan(speeds);
        planNanos += System.nanoTime();
        for (int node = 0; workers != null && node < next.length; node++) {
          moveCount += next[node] == workers[node] ? 0 : 1;
        }
        workers = next;
      }
      int first = slice.node();
      int second = slice.peer();
      int type = (scenario.isRelay(second) ? 2 : 0) + (slice.link() == LinkType.WIFI ? 1 : 0);
      int remote = workers[first] == workers[second] ? 0 : 1;
      counts[remote][type]++;
      loadMillis[workers[first]] += CPU_MILLIS[type] / 2;
      loadMillis[workers[second]] += CPU_MILLIS[type] / 2;
      double millis = CPU_MILLIS[type] + remote * TURN_COUNTS[type] * ONE_WAY_MILLIS;
      readyMillis[first] = Math.max(readyMillis[first], readyMillis[second]) + millis;
      readyMillis[second] = readyMillis[first];
    }
    System.out.printf(
        "%s h, %s workers: chain %.0f s, busiest worker %.0f s, remote %.1f%% of radio and %.1f%% of"
            + " relay encounters, %d moves, planned in %d s%n",
        arguments[1],
        arguments[2],
        Arrays.stream(readyMillis).max().orElseThrow() / 1000,
        Arrays.stream(loadMillis).max().orElseThrow() / 1000 / CORES_PER_WORKER,
        100.0 * counts[1][0] / (counts[0][0] + counts[1][0]),
        100.0 * counts[1][3] / (counts[0][3] + counts[1][3]),
        moveCount,
        planNanos / 1_000_000_000);
  }
}
