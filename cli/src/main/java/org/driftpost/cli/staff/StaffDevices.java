package org.driftpost.cli.staff;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.driftpost.cli.node.NodeSession;
import org.driftpost.cli.staff.GrantFiles.DeviceRow;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "devices",
    description = "Print whose phone lacks its village's new key, and list all for the operator.")
final class StaffDevices implements Callable<Integer> {
  private static final Map<String, String> PROBLEMS_BY_STATE =
      Map.of(
          "unknown", "Code not yet known",
          "needs_grant", "Needs a grant",
          "forwarded", "Not confirmed");

  @Mixin private NodeSession node;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write the public keys of the present workers' phones, for 'network grant'.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    JsonNode devices = node.execute(Route.LIST_STAFF_DEVICES);
    node.releaseNode();
    List<DeviceRow> rows = new ArrayList<>();
    Map<String, Integer> countsByState = new TreeMap<>();
    for (JsonNode device : devices) {
      String state = device.path("state").asText();
      countsByState.merge(state, 1, Integer::sum);
      if (device.hasNonNull("holder")) {
        rows.add(
            new DeviceRow(device.path("device_key").binaryValue(), device.path("holder").asInt()));
      }
      if (node.isJson() || PROBLEMS_BY_STATE.containsKey(state)) {
        node.printFields(
            device, PROBLEMS_BY_STATE.get(state) + ": %s (id %s, %s)", "name", "id", "village");
      }
    }
    node.printText(
        "Phones: %s current, %s needing a grant, %s not confirmed, %s unknown."
            .formatted(
                countsByState.getOrDefault("current", 0),
                countsByState.getOrDefault("needs_grant", 0),
                countsByState.getOrDefault("forwarded", 0),
                countsByState.getOrDefault("unknown", 0)));
    if (file != null) {
      GrantFiles.writeDevices(file, rows);
      node.printText("Wrote " + rows.size() + " keys to " + file + ".");
    }
    return ExitCode.OK;
  }
}
