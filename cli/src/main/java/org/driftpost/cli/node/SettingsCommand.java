package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "settings", description = "Change the given settings of this node, and print all.")
public final class SettingsCommand implements Runnable {
  enum Switch {
    ON,
    OFF
  }

  @Mixin private NodeSession node;

  @Option(
      names = "--retention-days",
      paramLabel = "N",
      description = "Erase each message N days after it was sent or received.")
  private @Nullable Integer retentionDays;

  @Option(
      names = "--private-travel",
      paramLabel = "on|off",
      description = "On leaving a zone, erase all that the phone carries for others.")
  private @Nullable Switch privateTravel;

  @Option(
      names = "--stationary",
      paramLabel = "on|off",
      description = "The device stays at its last position, so it needs no new fix.")
  private @Nullable Switch stationary;

  @Option(
      names = "--radio-seconds-per-day",
      paramLabel = "N",
      description = "The airtime on Bluetooth or a packet radio to spend on others' messages.")
  private @Nullable Integer radioSeconds;

  @Option(names = "--wifi-seconds-per-day", paramLabel = "N", description = "The same on Wi-Fi.")
  private @Nullable Integer wifiSeconds;

  @Option(
      names = "--flash-bytes-per-day",
      paramLabel = "N",
      description = "The bytes to write to storage for others' messages.")
  private @Nullable Long flashBytes;

  @Option(
      names = "--storage-bytes",
      paramLabel = "N",
      description = "Raise the store's capacity, of which the inbox has half.")
  private @Nullable Long storageBytes;

  @Override
  public void run() {
    ObjectNode changes =
        createObject()
            .put("retention_days", retentionDays)
            .put("private_travel", toFlag(privateTravel))
            .put("stationary", toFlag(stationary))
            .put("radio_seconds_per_day", radioSeconds)
            .put("wifi_seconds_per_day", wifiSeconds)
            .put("flash_bytes_per_day", flashBytes)
            .put("storage_bytes", storageBytes);
    // Only a GET works on a read-only disk.
    JsonNode settings =
        changes.valueStream().allMatch(JsonNode::isNull)
            ? node.execute(Route.GET_STATUS, createObject()).path("settings")
            : node.execute(Route.UPDATE_SETTINGS, changes);
    if (node.json) {
      node.printLine(settings.toString());
      return;
    }
    for (var setting : settings.properties()) {
      JsonNode value = setting.getValue();
      String text = value.isBoolean() ? (value.asBoolean() ? "on" : "off") : value.asText();
      node.printFormatted("%-24s%s", setting.getKey().replace('_', '-'), text);
    }
  }

  private static @Nullable Boolean toFlag(@Nullable Switch value) {
    return value == null ? null : value == Switch.ON;
  }
}
