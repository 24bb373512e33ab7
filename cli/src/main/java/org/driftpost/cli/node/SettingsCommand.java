package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost settings}. */
@Command(name = "settings", description = "Change the given settings of this node, and print all.")
public final class SettingsCommand extends NodeCommand {
  @Option(
      names = "--retention-days",
      paramLabel = "N",
      description = "Erase each message N days after it was sent or received.")
  private @Nullable Integer retentionDays;

  @Override
  protected void execute(NodeClient client) throws IOException {
    ObjectNode changes = Json.createObject().put("retention_days", retentionDays);
    JsonNode settings = client.execute(Route.UPDATE_SETTINGS, changes);
    if (isJson()) {
      printLine(settings.toString());
      return;
    }
    for (var setting : settings.properties()) {
      printLine(
          String.format(
              Locale.ROOT,
              "%-24s%s",
              setting.getKey().replace('_', '-'),
              setting.getValue().asText()));
    }
  }
}
