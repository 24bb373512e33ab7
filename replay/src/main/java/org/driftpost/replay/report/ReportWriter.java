package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;

/** Writes deliveries.csv, report.json and report.html. */
public final class ReportWriter {
  private static final int VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private ReportWriter() {}

  /**
   * Writes the files into {@code outputDirectory}, and returns a short summary for the terminal.
   *
   * @param extraFields top-level fields for report.json, such as "design", "seed" and "privacy";
   *     values are anything that Jackson serializes
   */
  public static String write(
      ScenarioAnalysis analysis,
      ReplayResult result,
      Map<String, ?> extraFields,
      Path outputDirectory)
      throws IOException {
    Files.createDirectories(outputDirectory);
    ObjectNode report;
    try (Writer deliveries = Files.newBufferedWriter(outputDirectory.resolve("deliveries.csv"))) {
      report = createReport(analysis, result, extraFields, deliveries);
    }
    writeFiles(report, HtmlReport.render(report), outputDirectory);
    return TextSummary.format(report);
  }

  /** Returns the content of report.json. */
  public static ObjectNode createReport(Scenario scenario, ReplayResult result) throws IOException {
    return createReport(new ScenarioAnalysis(scenario), result, Map.of(), Writer.nullWriter());
  }

  public static void writeFiles(JsonNode report, String html, Path outputDirectory)
      throws IOException {
    MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(outputDirectory.resolve("report.json").toFile(), report);
    Files.writeString(outputDirectory.resolve("report.html"), html);
  }

  private static ObjectNode createReport(
      ScenarioAnalysis analysis, ReplayResult result, Map<String, ?> extraFields, Writer output)
      throws IOException {
    long startNanos = System.nanoTime();
    Scenario scenario = analysis.scenario;
    DeliveryFigures delivery = new DeliveryFigures(analysis, result);
    try (RowReader<MessageRow> messages = scenario.openMessages()) {
      output.write("message,status,delivered_s\n");
      for (MessageRow message; (message = messages.read()) != null; ) {
        int outcome = result.getOutcome(message.index());
        String failure = outcome == ReplayResult.REFUSED ? ",refused," : ",undelivered,";
        output.write(message.index() + (outcome >= 0 ? ",delivered," + outcome : failure) + "\n");
        if (scenario.getSettings().isMeasured(message.timeSeconds())) {
          delivery.add(message, outcome);
        }
      }
    }
    ObjectNode report = MAPPER.createObjectNode().put("version", VERSION);
    report.put("scenario", scenario.getSettings().name()).put("nodes", scenario.getNodeCount());
    report.put("message_ttl_s", scenario.getSettings().messageTtlSeconds());
    new TreeMap<>(extraFields).forEach((key, value) -> report.set(key, MAPPER.valueToTree(value)));
    report.put("promise_violations", result.getViolationCount());
    result.getViolationTexts().forEach(report.putArray("violations")::add);
    delivery.addTo(report);
    ReleaseFigures.addTo(report, scenario, result);
    new ResourceFigures(report, scenario, result).addAll();
    new TimingFigures(result.getTiming())
        .addTo(report.putObject("timing"), System.nanoTime() - startNanos);
    return report;
  }

  static String toKey(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
