package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.driftpost.cli.node.Converters;
import org.driftpost.cli.operator.BoxHealth.DatedReport;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.daemon.health.HealthReport;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code driftpost network health}. */
@Command(name = "health", description = "Print each box's latest report, the silent boxes first.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkHealthCommand extends OperatorCommand {
  private static final List<String> FIGURE_NAMES =
      List.of(
          HealthReport.HOURS,
          HealthReport.STORAGE_PERCENT,
          HealthReport.EVICTED,
          HealthReport.DECLINED,
          HealthReport.SENT_KILOBYTES,
          HealthReport.AIRTIME_PERCENT,
          HealthReport.CLOCK,
          HealthReport.DISK,
          HealthReport.NETWORK,
          HealthReport.VERSION);

  @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--silent-after",
      paramLabel = "DURATION",
      defaultValue = "4d",
      converter = Converters.DurationConverter.class,
      description = "The age of a box's last report at which it counts as silent. Default: 4d.")
  private Duration silenceThreshold;

  @Option(names = "--json", description = "Print one JSON object per box.")
  private boolean json;

  @Override
  void execute() throws IOException {
    try (NetworkDirectory directory = directoryOption.openDirectory()) {
      List<BoxHealth> boxes = assessBoxes(directory);
      if (json) {
        boxes.forEach(box -> printLine(box.toJson().toString()));
      } else {
        printTable(boxes);
        printTotals(boxes, directory.getNetwork().getSerialNumber());
      }
    }
  }

  private List<BoxHealth> assessBoxes(NetworkDirectory directory) throws IOException {
    Map<String, DatedReport> latestByContact = new HashMap<>();
    for (JsonNode message : directory.getNode().execute(Route.LIST_INBOX)) {
      HealthReport report = HealthReport.parse(message.path("text").asText());
      if (report != null) {
        // Reports overtake each other on the way.
        latestByContact.merge(
            message.path("from").asText(),
            new DatedReport(Instant.parse(message.path("created").asText()), report),
            BinaryOperator.maxBy(Comparator.comparing(DatedReport::created)));
      }
    }
    Instant now =
        Instant.parse(directory.getNode().execute(Route.GET_STATUS).path("time").asText());
    List<BoxHealth> boxes = new ArrayList<>();
    for (RelayRow row : directory.getBoxes()) {
      Provision provision = directory.getProvisions().get(row.name());
      DatedReport latest =
          provision == null ? null : latestByContact.get(provision.toContactName());
      boxes.add(BoxHealth.assess(row.name(), provision, latest, now.minus(silenceThreshold)));
    }
    boxes.sort(Comparator.comparing(BoxHealth::state));
    return boxes;
  }

  private void printTable(List<BoxHealth> boxes) {
    List<String> header = new ArrayList<>(List.of("box", "state", "reported"));
    FIGURE_NAMES.forEach(name -> header.add(name.replace("_percent", "%")));
    List<List<String>> rows = new ArrayList<>(List.of(header));
    for (BoxHealth box : boxes) {
      List<String> cells = new ArrayList<>(List.of(box.name(), box.state().getLabel()));
      DatedReport latest = box.latest();
      if (latest != null) {
        cells.add(latest.created().atOffset(ZoneOffset.UTC).toLocalDate().toString());
        FIGURE_NAMES.forEach(name -> cells.add(latest.report().getFigure(name)));
      }
      rows.add(cells);
    }
    int[] widths = new int[header.size()];
    for (List<String> cells : rows) {
      for (int column = 0; column < cells.size(); column++) {
        widths[column] = Math.max(widths[column], cells.get(column).length());
      }
    }
    for (List<String> cells : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < cells.size(); column++) {
        String cell = cells.get(column);
        line.append(cell).append(" ".repeat(widths[column] + 2 - cell.length()));
      }
      printLine(line.toString().stripTrailing());
    }
  }

  private void printTotals(List<BoxHealth> boxes, int serialNumber) {
    String totals =
        boxes.stream()
            .collect(Collectors.groupingBy(BoxHealth::state, TreeMap::new, Collectors.counting()))
            .entrySet()
            .stream()
            .map(total -> total.getValue() + " " + total.getKey().getLabel())
            .collect(Collectors.joining(", "));
    printLine(totals + ". The current network file is " + serialNumber + ".");
  }
}
