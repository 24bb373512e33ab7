package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.report.ReportWriter;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.jspecify.annotations.Nullable;

/** Replays an operator's map with the expected travel, with less, with more, and with changes. */
public final class Forecast {
  private static final double LOW_TRIP_FACTOR = 0.5;
  private static final double HIGH_TRIP_FACTOR = 2;

  private final Assumptions assumptions;
  private final LocalReplay replay;
  private final Path outputDirectory;
  private final ObjectNode report = JsonNodeFactory.instance.objectNode();
  private int finishedRunCount;

  /** The listener of {@code replay} gets a progress of up to {@link #computeTotalSeconds}. */
  public Forecast(Assumptions assumptions, LocalReplay replay, Path outputDirectory) {
    this.assumptions = assumptions;
    this.replay = replay;
    this.outputDirectory = outputDirectory;
  }

  public static int computeTotalSeconds(boolean withChanges) {
    return ((withChanges ? 2 : 1) * Estimate.RUN_COUNT + 2) * MapGenerator.DURATION_SECONDS;
  }

  /**
   * Writes report.json and report.html, and returns the report.
   *
   * @param changed the what-if network
   * @param changes how that differs, one phrase for each change
   */
  public JsonNode writeReport(
      Deployment current, @Nullable Deployment changed, List<String> changes)
      throws IOException, InterruptedException {
    Files.createDirectories(outputDirectory);
    PooledRuns expected = runReplicates(current);
    report.setAll(expected.toJson());
    report.set("routes", expected.poolRoutes());
    current.listCutOffVillages().forEach(report.putArray("cut_off_villages")::add);
    JsonNode low = runReplay(current, assumptions.withDoubleLoad(), LOW_TRIP_FACTOR, 0);
    report.set("low", new PooledRuns(low, expected).toJson());
    JsonNode high = runReplay(current, assumptions, HIGH_TRIP_FACTOR, 0);
    report.set("high", new PooledRuns(high, expected).toJson());
    if (changed != null) {
      PooledRuns variant = runReplicates(changed);
      ObjectNode whatIf = variant.toJson().set("gain", variant.computeGains(expected));
      changes.forEach(whatIf.putArray("changes")::add);
      changed.listCutOffVillages().forEach(whatIf.putArray("cut_off_villages")::add);
      report.set("what_if", whatIf);
    }
    assumptions
        .describe(current, report.path("delivery"))
        .forEach(report.putArray("assumptions")::add);
    ReportWriter.writeFiles(report, ForecastPage.render(report, current.layout()), outputDirectory);
    return report;
  }

  private PooledRuns runReplicates(Deployment deployment) throws IOException, InterruptedException {
    List<JsonNode> runs = new ArrayList<>();
    while (runs.size() < Estimate.RUN_COUNT) {
      runs.add(runReplay(deployment, assumptions, 1, runs.size()));
    }
    return new PooledRuns(deployment.layout().getRows(), runs);
  }

  /** Returns the run's report in the form that {@link PooledRuns} takes. */
  ObjectNode runReplay(Deployment deployment, Assumptions assumed, double tripFactor, int runIndex)
      throws IOException, InterruptedException {
    long seed = assumed.seed() * Estimate.RUN_COUNT + runIndex;
    try (TemporaryDirectory temporary = new TemporaryDirectory(outputDirectory, "scenario")) {
      Path directory = temporary.getPath();
      MapGenerator.generate(assumed.createMap(deployment, tripFactor), seed, directory);
      Scenario generated = Scenario.load(directory);
      int firstRelay = generated.getNodeCount() - deployment.layout().getRows().size();
      List<Integer> gatewayRelays =
          deployment.listGatewayVillages().stream().map(village -> firstRelay + village).toList();
      Scenario scenario = assumed.applyLinks(generated, deployment, gatewayRelays);
      // One period spans the scenario, so no node restarts.
      RunSettings settings =
          RunSettings.create(scenario, deployment.createReplayNetwork(scenario), seed)
              .withPeriodHours(MapGenerator.DURATION_SECONDS / 3600)
              .withDevices(assumed.createDeviceOptions(deployment));
      int offsetSeconds = finishedRunCount++ * MapGenerator.DURATION_SECONDS;
      ProgressListener progress = seconds -> replay.progress().onProgress(offsetSeconds + seconds);
      ReplayResult result =
          new LocalReplay(
                  replay.threadCount(), replay.memoryBytes(), replay.spillDirectory(), progress)
              .run(scenario, settings, EncounterHook.NONE);
      ObjectNode run = ReportWriter.createReport(scenario, result);
      report.setAll(run.deepCopy().retain("version", "message_ttl_s"));
      report.put(
          "promise_violations",
          report.path("promise_violations").asLong() + result.getViolationCount());
      report.withArrayProperty("violations").addAll(run.withArrayProperty("violations"));
      ObjectNode villages = run.objectNode();
      run.path("delivery_by_village")
          .forEach(row -> villages.set(row.path("village").asText(), row));
      run.set("delivery_by_village", villages);
      return run.set(
          "routes", RouteLosses.estimate(deployment.layout(), scenario, firstRelay, result));
    }
  }
}
