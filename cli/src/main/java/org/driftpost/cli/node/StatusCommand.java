package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Print the node's network, zone, storage and warnings.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private NodeSession node;

  @Override
  public Integer call() throws IOException {
    JsonNode status = node.execute(Route.GET_STATUS);
    if (node.json) {
      node.printLine(status.toString());
    } else {
      printStatus(status);
    }
    return ExitCode.OK;
  }

  private void printStatus(JsonNode status) throws IOException {
    printField("role", status.path("role").asText());
    String daemon = "not running";
    if (status.path("daemon_running").asBoolean()) {
      String api = node.getClient().getDirectory().readApiAddress();
      daemon = "running on udp://" + status.path("listen_address").asText() + ", API on " + api;
    }
    printField("daemon", daemon);
    String network =
        OutputLines.formatFields(
            status,
            "%s, version %s, %s zones",
            "design",
            "network_serial_number",
            "active_zone_count");
    printField("network", status.path("ad_hoc_network").asBoolean() ? "ad hoc" : network);
    printLocation("zone", status.path("current_zone"), status.path("home_zone"));
    if (status.hasNonNull("current_village") || status.hasNonNull("home_village")) {
      printLocation("village", status.path("current_village"), status.path("home_village"));
    }
    if (status.hasNonNull("trip")) {
      printField("trip", formatTrip(status.path("trip")));
    }
    if (status.at("/enrollment/state").asText().equals("enrolled")) {
      String kind = status.at("/enrollment/courier").asBoolean() ? " as a courier" : "";
      JsonNode home = status.at("/enrollment/village");
      printField("keys", "enrolled" + kind + (home.isTextual() ? " in " + home.asText() : ""));
    }
    if (status.hasNonNull("release")) {
      String format = "%s, %s of %s segments here";
      printField(
          "app",
          OutputLines.formatFields(
              status.path("release"), format, "version", "held_segment_count", "segment_count"));
    }
    String usage =
        OutputLines.formatFields(
            status,
            "%s of %s bytes, %s envelopes",
            "used_bytes",
            "capacity_bytes",
            "envelope_count");
    printField("storage", usage + (status.path("encrypted").asBoolean() ? ", encrypted" : ""));
    String time = status.path("time").asText();
    printField("clock", time + (status.path("clock_trusted").asBoolean() ? "" : ", untrusted"));
    if (status.at("/settings/private_travel").asBoolean()) {
      printField("travel", "private");
    }
    if (status.hasNonNull("last_encounter")) {
      printField("link", "last encounter at " + status.path("last_encounter").asText());
    }
    status.path("links").forEachEntry((name, value) -> printField("link", name + " " + value));
    for (JsonNode warning : status.path("warnings")) {
      printField("warning", warning.path("message").asText());
    }
  }

  static String formatZone(JsonNode zone, JsonNode villages) {
    return zone.asText() + (villages.isTextual() ? " (" + villages.asText() + ")" : "");
  }

  static String formatTrip(JsonNode trip) {
    String zone = formatZone(trip.path("zone"), trip.path("village"));
    return "zone " + zone + " until " + trip.path("until").asText();
  }

  private void printLocation(String label, JsonNode current, JsonNode home) {
    printField(label, current.asText("unknown") + " (home " + home.asText("unknown") + ")");
  }

  private void printField(String label, String value) {
    node.printFormatted("%-9s%s", label + ":", value);
  }
}
