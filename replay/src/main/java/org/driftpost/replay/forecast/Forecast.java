package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.replay.engine.DeviceOptions;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.report.ReplayResult;
import org.driftpost.replay.report.ReportWriter;
import org.driftpost.replay.scenario.RadioPreset;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Replays an operator's map with the expected travel, with less and with more, and with changes.
 */
public final class Forecast {
  private static final double LOW_TRIP_FACTOR = 0.5;
  private static final double HIGH_TRIP_FACTOR = 2;

  private final Assumptions assumptions;
  private final LocalReplay replay;
  private final Path outputDirectory;
  private int finishedRunCount;

  /**
   * {@code replay}'s listener gets the progress of all runs together, up to {@link
   * #computeTotalSeconds}.
   */
  public Forecast(Assumptions assumptions, LocalReplay replay, Path outputDirectory) {
    this.assumptions = assumptions;
    this.replay = replay;
    this.outputDirectory = outputDirectory;
  }

  public static int computeTotalSeconds(boolean withChanges) {
    return (withChanges ? 4 : 3) * MapGenerator.DURATION_SECONDS;
  }

  /**
   * Writes report.json and report.html, and returns the report. {@code changed} is the what-if
   * network.
   */
  public JsonNode writeReport(Deployment current, @Nullable Deployment changed)
      throws IOException, InterruptedException {
    Files.createDirectories(outputDirectory);
    Map<String, JsonNode> runs = new LinkedHashMap<>();
    ObjectNode expected = runReplay(current, assumptions, 1);
    runs.put("low", runReplay(current, assumptions.withDoubleLoad(), LOW_TRIP_FACTOR));
    runs.put("high", runReplay(current, assumptions, HIGH_TRIP_FACTOR));
    if (changed != null) {
      runs.put("what_if", runReplay(changed, assumptions, 1));
    }
    ObjectNode report =
        expected
            .deepCopy()
            .retain(
                "version",
                "message_ttl_s",
                "delivery",
                "flooding_bound",
                "delivery_by_village",
                "routes");
    assumptions.describe(current).forEach(report.putArray("assumptions")::add);
    long violationCount = expected.path("promise_violations").asLong();
    ArrayNode violations = report.putArray("violations").addAll(expected.withArray("violations"));
    for (Map.Entry<String, JsonNode> run : runs.entrySet()) {
      ObjectNode figures = run.getValue().deepCopy();
      violationCount += figures.path("promise_violations").asLong();
      violations.addAll(figures.withArray("violations"));
      report.set(run.getKey(), figures.retain("delivery", "flooding_bound", "delivery_by_village"));
    }
    report.put("promise_violations", violationCount);
    ReportWriter.writeFiles(report, ForecastPage.render(report), outputDirectory);
    return report;
  }

  /** Returns the opening sentences of report.html. */
  public static List<String> summarize(JsonNode report) {
    return ForecastPage.listSentences(report);
  }

  private ObjectNode runReplay(Deployment deployment, Assumptions assumed, double tripFactor)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(outputDirectory, "scenario");
    try {
      MapGenerator.generate(assumed.createMap(deployment, tripFactor), assumed.seed(), directory);
      Scenario generated = Scenario.load(directory);
      int firstRelay = generated.getNodeCount() - deployment.layout().getRows().size();
      Scenario scenario = addLinks(generated, deployment, assumed, firstRelay);
      RunSettings settings =
          RunSettings.create(scenario, deployment.createReplayNetwork(), assumed.seed())
              .withoutRestarts()
              .withDevices(
                  DeviceOptions.DEFAULT.withSampling(
                      deployment.courierShare(), assumed.computeAirtimeShares(deployment)));
      ReplayResult result =
          createReplay(finishedRunCount++ * MapGenerator.DURATION_SECONDS)
              .run(scenario, settings, EncounterHook.NONE);
      ObjectNode report = ReportWriter.createReport(scenario, result);
      for (JsonNode village : report.path("delivery_by_village")) {
        ((ObjectNode) village)
            .put(
                "workers",
                deployment
                    .layout()
                    .getRows()
                    .get(village.path("relay").asInt() - firstRelay)
                    .workers());
      }
      return report.set(
          "routes", RouteLosses.estimate(deployment.layout(), scenario, firstRelay, result));
    } finally {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }

  private static Scenario addLinks(
      Scenario scenario, Deployment deployment, Assumptions assumed, int firstRelay) {
    RadioPreset radio = assumed.radio();
    Scenario linked = radio == null ? scenario : scenario.withRadio(radio);
    List<Integer> relays =
        deployment.listGatewayVillages().stream().map(village -> firstRelay + village).toList();
    return relays.isEmpty()
        ? linked
        : linked.withGateways(
            relays,
            assumed.scaleStorage(Scenario.GATEWAY_STORAGE_BYTES, deployment),
            Scenario.GATEWAY_DAILY_BYTES);
  }

  private LocalReplay createReplay(int offsetSeconds) {
    return new LocalReplay(
        replay.threadCount(),
        replay.memoryBytes(),
        replay.spillDirectory(),
        new ProgressListener() {
          @Override
          public void onProgress(int timeSeconds) {
            replay.progress().onProgress(offsetSeconds + timeSeconds);
          }
        });
  }
}
