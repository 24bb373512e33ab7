package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Locale;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;

/** {@code driftpost status}. */
@Command(name = "status", description = "Print the node's network, zone, storage and warnings.")
public final class StatusCommand extends NodeCommand {
  @Override
  protected void execute(NodeClient client) throws IOException {
    JsonNode status = client.execute(Route.GET_STATUS);
    if (isJson()) {
      printLine(status.toString());
      return;
    }
    printField("role", status.path("role").asText());
    printField(
        "daemon",
        status.path("daemon_running").asBoolean()
            ? "running on udp://"
                + status.path("listen_address").asText()
                + ", API on "
                + client.getDirectory().readApiAddress()
            : "not running");
    printField(
        "network",
        status.path("ad_hoc_network").asBoolean()
            ? "ad hoc"
            : formatFields(
                status,
                "%s, version %s, %s zones",
                "design",
                "network_serial_number",
                "zone_count"));
    printField("zone", formatFields(status, "%s (home %s)", "current_zone", "home_zone"));
    if (status.hasNonNull("current_village") || status.hasNonNull("home_village")) {
      printField(
          "village", formatFields(status, "%s (home %s)", "current_village", "home_village"));
    }
    if (status.hasNonNull("trip")) {
      printField("trip", formatTrip(status.path("trip")));
    }
    JsonNode enrollment = status.path("enrollment");
    if (enrollment.path("state").asText().equals("enrolled")) {
      printField(
          "keys",
          "enrolled"
              + (enrollment.path("courier").asBoolean() ? " as a courier" : "")
              + (enrollment.hasNonNull("village")
                  ? " in " + enrollment.path("village").asText()
                  : ""));
    }
    printField(
        "storage",
        formatFields(
                status,
                "%s of %s bytes, %s envelopes",
                "used_bytes",
                "capacity_bytes",
                "envelope_count")
            + (status.path("encrypted").asBoolean() ? ", encrypted" : ""));
    printField(
        "clock",
        status.path("time").asText()
            + (status.path("clock_trusted").asBoolean() ? "" : ", untrusted"));
    if (status.at("/settings/private_travel").asBoolean()) {
      printField("travel", "private");
    }
    if (status.hasNonNull("last_encounter")) {
      printField("link", "last encounter at " + status.path("last_encounter").asText());
    }
    for (var gauge : status.path("links").properties()) {
      printField("link", gauge.getKey() + " " + gauge.getValue().asText());
    }
    for (JsonNode warning : status.path("warnings")) {
      printField("warning", warning.path("message").asText());
    }
  }

  static String formatZone(JsonNode zone, JsonNode villages) {
    return zone.asText() + (villages.isTextual() ? " (" + villages.asText() + ")" : "");
  }

  static String formatTrip(JsonNode trip) {
    return "zone "
        + formatZone(trip.path("zone"), trip.path("village"))
        + " until "
        + trip.path("until").asText();
  }

  private void printField(String label, String value) {
    printLine(String.format(Locale.ROOT, "%-9s%s", label + ":", value));
  }

  private static String formatFields(JsonNode status, String format, String... names) {
    Object[] values = new Object[names.length];
    for (int i = 0; i < names.length; i++) {
      values[i] = status.path(names[i]).asText("unknown");
    }
    return String.format(Locale.ROOT, format, values);
  }
}
