package org.driftpost.replay.engine;

import java.util.List;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.jspecify.annotations.Nullable;

/**
 * What every process of a replay needs to know about the run.
 *
 * @param network the encoded {@link NetworkFile}
 * @param periodSeconds the interval at which every node restarts; a whole number of hours
 * @param texts the lines from which messages are cut; without any, a message is random bytes
 * @param release null unless a release of the app spreads during the run
 */
public record RunSettings(
    ScenarioSettings scenario,
    int nodeCount,
    byte[] network,
    long seed,
    int periodSeconds,
    DeviceOptions devices,
    List<String> texts,
    @Nullable ReleaseSeeds release) {
  public static final int DEFAULT_PERIOD_HOURS = 24;

  /** Returns the settings for the scenario as it is, with the default period. */
  public static RunSettings create(Scenario scenario, NetworkFile network, long seed) {
    int nodeCount = scenario.getNodeCount();
    return new RunSettings(
            scenario.getSettings(),
            nodeCount,
            network.encode(),
            seed,
            0,
            DeviceOptions.DEFAULT,
            List.of(),
            null)
        .withPeriodHours(DEFAULT_PERIOD_HOURS);
  }

  public RunSettings withPeriodHours(int hours) {
    return new RunSettings(
        scenario,
        nodeCount,
        network,
        seed,
        Math.multiplyExact(hours, 3600),
        devices,
        texts,
        release);
  }

  public RunSettings withDevices(DeviceOptions options) {
    return new RunSettings(
        scenario, nodeCount, network, seed, periodSeconds, options, texts, release);
  }

  public RunSettings withTexts(List<String> lines) {
    return new RunSettings(
        scenario, nodeCount, network, seed, periodSeconds, devices, lines, release);
  }

  public RunSettings withRelease(ReleaseSeeds seeds) {
    return new RunSettings(
        scenario, nodeCount, network, seed, periodSeconds, devices, texts, seeds);
  }

  int durationSeconds() {
    return scenario.durationSeconds();
  }
}
