package org.driftpost.cli.staff;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.driftpost.cli.node.NodeSession;
import org.driftpost.cli.staff.GrantFiles.GrantRow;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "staff",
    description = "Manage an office's workers from a spreadsheet.",
    subcommands = {StaffSync.class, StaffDevices.class})
public final class StaffCommand {
  private static final String COLUMNS = "%-24s %7s %12s %8s %9s %7s %8s %8s";

  @Command(
      name = "key",
      description = "Print this node's public key, for the operator's 'network add-office'.")
  void printKey(@Mixin NodeSession node) {
    node.printFields(node.execute(Route.GET_OFFICE), "%s", "key");
  }

  @Command(
      name = "forward",
      description = "Send each of this office's workers their grant from the operator's file.")
  void forwardGrants(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "FILE", description = "From 'network grant'.") Path file) {
    List<GrantRow> rows = GrantFiles.readGrants(file);
    int forwardedCount = 0;
    for (List<GrantRow> batch : NodeSession.splitIntoBatches(rows)) {
      ObjectNode request = Json.createObject();
      ArrayNode grants = request.putArray("grants");
      batch.forEach(
          row -> grants.addObject().put("device_key", row.deviceKey()).put("grant", row.sealed()));
      forwardedCount += node.execute(Route.FORWARD_GRANTS, request).path("forwarded_count").asInt();
    }
    node.printRecord(
        Json.createObject().put("forwarded_count", forwardedCount),
        "Forwarding %s of the %s grants; any other is for another office, a removed worker or an earlier code. 'staff devices' shows who has not confirmed."
            .formatted(forwardedCount, rows.size()));
  }

  @Command(
      name = "status",
      description =
          "Print, for each village, how this office's messages of the last 30 days were confirmed, and who is silent.")
  void printStatus(@Mixin NodeSession node) throws IOException {
    String state = node.execute(Route.GET_OFFICE).path("state").asText();
    JsonNode villages = node.execute(Route.GET_STAFF_STATUS);
    node.releaseNode();
    if (villages.isEmpty()) {
      node.printText("This node has no staff; 'driftpost staff sync' adds them.");
      return;
    }
    if (state.equals("awaiting_sync")) {
      node.printDiagnostic(
          "warning: this office has restored a backup, and issues nothing before the next 'staff sync'");
    } else if (state.equals("revoked")) {
      node.printDiagnostic("warning: the operator has revoked this office");
    }
    node.printText(
        COLUMNS.formatted(
            "Village",
            "Workers",
            "Unused cards",
            "Messages",
            "Confirmed",
            "Pending",
            "Median",
            "90%"));
    villages.forEach(village -> node.printRecord(village, formatVillage(village)));
    for (JsonNode village : villages) {
      for (JsonNode worker : village.path("silent")) {
        node.printText(
            "Silent: "
                + formatWorker(village, worker)
                + ", last heard "
                + worker.path("last_heard").asText("never"));
      }
      for (JsonNode worker : village.path("reused_cards")) {
        node.printText(
            "Card tried by a second phone: "
                + formatWorker(village, worker)
                + "; unless the worker has the first one, run 'contact replace'");
      }
      for (JsonNode worker : village.path("needs_decision")) {
        node.printText(
            "Needs a decision: " + formatWorker(village, worker) + "; see 'contact list'");
      }
    }
  }

  private static String formatVillage(JsonNode village) {
    long messageCount = village.path("message_count").asLong();
    return COLUMNS.formatted(
        village.path("village").asText(),
        village.path("worker_count"),
        village.path("unused_card_count"),
        village.path("message_count"),
        messageCount > 0
            ? 100 * village.path("confirmed_count").asLong() / messageCount + "%"
            : "-",
        village.path("pending_count"),
        formatDelay(village.path("median_delay_seconds")),
        formatDelay(village.path("p90_delay_seconds")));
  }

  private static String formatDelay(JsonNode seconds) {
    if (!seconds.isNumber()) {
      return "-";
    }
    long minutes = (seconds.asLong() + 59) / 60;
    return minutes < 100 ? minutes + " min" : String.format(Locale.ROOT, "%.1f h", minutes / 60.0);
  }

  private static String formatWorker(JsonNode village, JsonNode worker) {
    return "%s (id %s, %s)"
        .formatted(
            worker.path("name").asText(),
            worker.path("id").asText(),
            village.path("village").asText());
  }
}
