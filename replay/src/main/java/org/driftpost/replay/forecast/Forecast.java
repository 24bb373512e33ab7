package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.LocalReplay;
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

  /** Concurrent runs have at most this many phones together, which one full sample has too. */
  private static final int MAX_CONCURRENT_PHONE_COUNT = 1_500;

  private final Assumptions assumptions;
  private final LocalReplay replay;
  private final Path outputDirectory;

  /** One replay. Runs with the same {@code seedIndex} have the same messages. */
  private record Run(
      Deployment deployment, Assumptions assumed, double tripFactor, int seedIndex) {}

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
    List<Run> runs = new ArrayList<>();
    runs.add(new Run(current, assumptions.withDoubleLoad(), LOW_TRIP_FACTOR, 0));
    runs.add(new Run(current, assumptions, HIGH_TRIP_FACTOR, 0));
    for (Deployment deployment : changed == null ? List.of(current) : List.of(current, changed)) {
      for (int seedIndex = 0; seedIndex < Estimate.RUN_COUNT; seedIndex++) {
        runs.add(new Run(deployment, assumptions, 1, seedIndex));
      }
    }
    List<JsonNode> results = runReplays(runs);
    ObjectNode report = summarizeViolations(results);
    int variantIndex = 2 + Estimate.RUN_COUNT;
    PooledRuns expected =
        new PooledRuns(current.layout().getRows(), results.subList(2, variantIndex));
    report.setAll(expected.toJson());
    report.set("routes", expected.poolRoutes());
    current.listCutOffVillages().forEach(report.putArray("cut_off_villages")::add);
    report.set("low", new PooledRuns(results.get(0), expected).toJson());
    report.set("high", new PooledRuns(results.get(1), expected).toJson());
    if (changed != null) {
      PooledRuns variant =
          new PooledRuns(changed.layout().getRows(), results.subList(variantIndex, results.size()));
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

  private static ObjectNode summarizeViolations(List<JsonNode> results) {
    ObjectNode report = results.get(0).<ObjectNode>deepCopy().retain("version", "message_ttl_s");
    report.put(
        "promise_violations",
        results.stream().mapToLong(run -> run.path("promise_violations").asLong()).sum());
    ArrayNode violations = report.putArray("violations");
    results.forEach(run -> run.path("violations").forEach(violations::add));
    return report;
  }

  /** A small map's encounters depend on each other, so only concurrent runs use many threads. */
  private List<JsonNode> runReplays(List<Run> runs) throws IOException, InterruptedException {
    int phoneCount =
        runs.stream()
            .mapToInt(run -> run.assumed().countPhones(run.deployment()))
            .max()
            .orElseThrow();
    int maxCount = Math.min(runs.size(), replay.threadCount());
    int concurrentCount = Math.max(1, Math.min(maxCount, MAX_CONCURRENT_PHONE_COUNT / phoneCount));
    int[] progressSeconds = new int[runs.size()];
    ExecutorService executor = Executors.newFixedThreadPool(concurrentCount);
    try {
      List<Future<JsonNode>> futures = new ArrayList<>();
      for (Run run : runs) {
        int runIndex = futures.size();
        LocalReplay share =
            new LocalReplay(
                (replay.threadCount() + concurrentCount - 1) / concurrentCount,
                replay.memoryBytes() / concurrentCount,
                replay.spillDirectory(),
                seconds -> reportProgress(progressSeconds, runIndex, seconds));
        futures.add(executor.submit(() -> runReplay(run, share)));
      }
      List<JsonNode> results = new ArrayList<>();
      for (Future<JsonNode> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      executor.shutdownNow();
      executor.awaitTermination(1, TimeUnit.MINUTES);
    }
  }

  private synchronized void reportProgress(int[] progressSeconds, int runIndex, int seconds) {
    progressSeconds[runIndex] = seconds;
    replay.progress().onProgress(Arrays.stream(progressSeconds).sum());
  }

  /** Returns the run's report in the form that {@link PooledRuns} takes. */
  private JsonNode runReplay(Run run, LocalReplay share) throws IOException, InterruptedException {
    Deployment deployment = run.deployment();
    Assumptions assumed = run.assumed();
    long seed = assumed.seed() * Estimate.RUN_COUNT + run.seedIndex();
    try (TemporaryDirectory temporary = new TemporaryDirectory(outputDirectory, "scenario")) {
      Path directory = temporary.getPath();
      MapGenerator.generate(assumed.createMap(deployment, run.tripFactor()), seed, directory);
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
      ReplayResult result = share.run(scenario, settings, EncounterHook.NONE);
      ObjectNode report = ReportWriter.createReport(scenario, result);
      ObjectNode villages = report.objectNode();
      report
          .path("delivery_by_village")
          .forEach(row -> villages.set(row.path("village").asText(), row));
      report.set("delivery_by_village", villages);
      return report.set(
          "routes", RouteLosses.estimate(deployment.layout(), scenario, firstRelay, result));
    }
  }
}
