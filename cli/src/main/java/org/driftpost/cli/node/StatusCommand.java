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
    for (var gauge : status.path("links").properties()) {
      printField("link", gauge.getKey() + " " + gauge.getValue().asText());
    }
    for (JsonNode warning : status.path("warnings")) {
      printField("warning", warning.path("message").asText());
    }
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
