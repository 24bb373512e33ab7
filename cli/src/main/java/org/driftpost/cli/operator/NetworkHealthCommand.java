package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.driftpost.cli.node.Converters;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.health.HealthTable;
import org.driftpost.operator.health.RelayHealth;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost network health}. */
@Command(
    name = "health",
    description =
        "Print each relay's latest report and write a map. Exit with 1 if a relay needs attention.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkHealthCommand extends DirectoryCommand {
  private static final String MAP_NAME = "health.html";

  @Option(
      names = "--silent-after",
      paramLabel = "DURATION",
      defaultValue = "4d",
      converter = Converters.DurationConverter.class,
      description = "The age of a relay's last report at which it counts as silent. Default: 4d.")
  private Duration silenceThreshold;

  @Option(names = "--json", description = "Print one JSON object per relay.")
  private boolean json;

  @Override
  void execute(NetworkDirectory directory) throws IOException {
    List<RelayHealth> relays = RelayHealth.assessRelays(directory, silenceThreshold);
    HealthTable table = new HealthTable(relays, directory.getState().network());
    Path mapFile = directory.getPath().resolve(MAP_NAME);
    if (json) {
      relays.forEach(relay -> printLine(relay.toJson().toString()));
    } else {
      table.formatLines().forEach(this::printLine);
      printLine(table.formatTotals());
      printLine("Map: " + mapFile);
    }
    String html = table.renderHtml(directory.getState().createLayout(), Instant.now());
    PrivateFiles.replaceFile(mapFile, html.getBytes(UTF_8));
    if (relays.stream().anyMatch(RelayHealth::needsAttention)) {
      markFailed();
    }
  }
}
