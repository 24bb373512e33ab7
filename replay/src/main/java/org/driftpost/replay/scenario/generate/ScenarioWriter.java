package org.driftpost.replay.scenario.generate;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.jspecify.annotations.Nullable;

/**
 * Writes a scenario directory. scenario.toml comes last, so an interrupted run leaves nothing that
 * loads.
 */
final class ScenarioWriter implements Closeable {
  /** LoRa SF7 at 500 kHz. */
  static final int RADIO_BYTES_PER_SECOND = 2_700;

  private static final int PHONE_STORAGE_BYTES = 32_000_000;
  private static final int RELAY_STORAGE_BYTES = 8_000_000;

  private final Path directory;
  private final Writer nodes;
  private final Writer channels;
  private final Writer encounters;
  private final Writer messages;
  private int nodeCount;

  ScenarioWriter(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Files.deleteIfExists(directory.resolve(ScenarioSettings.FILE_NAME));
    Files.deleteIfExists(directory.resolve("faults.csv"));
    nodes = openCsv(directory, "nodes.csv", "node,role,storage_bytes,area,x_m,y_m");
    channels = openCsv(directory, "channels.csv", "node_a,node_b");
    encounters = openCsv(directory, "encounters.csv", "start_s,end_s,node_a,node_b,link,x_m,y_m");
    messages = openCsv(directory, "messages.csv", "time_s,sender,recipient,size_bytes");
  }

  static Map<LinkType, LinkSettings> createLinks(int radioBytesPerSecond) {
    return Map.of(
        LinkType.RADIO,
        new LinkSettings(radioBytesPerSecond, 255, 16, 0.05),
        LinkType.WIFI,
        new LinkSettings(250_000, 1_200, 60, 0.01));
  }

  /** Writes the next node, and returns its number. */
  int writeNode(Role role, int area, @Nullable Position position) throws IOException {
    int storageBytes = role == Role.PHONE ? PHONE_STORAGE_BYTES : RELAY_STORAGE_BYTES;
    nodes.write(
        nodeCount
            + ","
            + toText(role)
            + ","
            + storageBytes
            + ","
            + area
            + ","
            + toText(position)
            + "\n");
    return nodeCount++;
  }

  void writeChannel(int nodeA, int nodeB) throws IOException {
    channels.write(nodeA + "," + nodeB + "\n");
  }

  /** Sorts and appends {@code rows}, none of which precedes a row of an earlier call. */
  void writeEncounters(List<EncounterRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(EncounterRow::startSeconds));
    for (EncounterRow row : rows) {
      encounters.write(
          row.startSeconds()
              + ","
              + row.endSeconds()
              + ","
              + row.nodeA()
              + ","
              + row.nodeB()
              + ","
              + toText(row.link())
              + ","
              + toText(row.position())
              + "\n");
    }
  }

  /** Sorts and appends {@code rows}, none of which precedes a row of an earlier call. */
  void writeMessages(List<MessageRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(MessageRow::timeSeconds));
    for (MessageRow row : rows) {
      messages.write(
          row.timeSeconds()
              + ","
              + row.sender()
              + ","
              + row.recipient()
              + ","
              + row.sizeBytes()
              + "\n");
    }
  }

  void writeFaults(List<FaultRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(FaultRow::timeSeconds));
    try (Writer faults = openCsv(directory, "faults.csv", "time_s,node,fault")) {
      for (FaultRow row : rows) {
        faults.write(row.timeSeconds() + "," + row.node() + "," + toText(row.kind()) + "\n");
      }
    }
  }

  void finish(ScenarioSettings settings) throws IOException {
    close();
    // A JSON string is also a TOML basic string.
    StringBuilder toml =
        new StringBuilder("name = " + JsonNodeFactory.instance.textNode(settings.name()) + "\n");
    toml.append(
        "duration_s = %s\nmessage_ttl_s = %s\nmeasure_from_s = %s\nmeasure_to_s = %s\n"
            .formatted(
                settings.durationSeconds(),
                settings.messageTtlSeconds(),
                settings.measureFromSeconds(),
                settings.measureToSeconds()));
    for (LinkType type : LinkType.values()) {
      LinkSettings link = settings.getLink(type);
      toml.append(
          "\n[links.%s]\nbytes_per_s = %s\nmtu_bytes = %s\npacket_overhead_bytes = %s\nloss = %s\n"
              .formatted(
                  toText(type),
                  link.bytesPerSecond(),
                  link.mtuBytes(),
                  link.packetOverheadBytes(),
                  link.loss()));
    }
    Files.writeString(directory.resolve(ScenarioSettings.FILE_NAME), toml);
  }

  @Override
  public void close() throws IOException {
    try (nodes;
        channels;
        encounters) {
      messages.close();
    }
  }

  private static Writer openCsv(Path directory, String name, String header) throws IOException {
    Writer writer = Files.newBufferedWriter(directory.resolve(name));
    writer.write(header + "\n");
    return writer;
  }

  private static String toText(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String toText(@Nullable Position position) {
    return position == null ? "," : position.xMetres() + "," + position.yMetres();
  }
}
