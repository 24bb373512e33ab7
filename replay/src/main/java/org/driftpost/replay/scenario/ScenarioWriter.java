package org.driftpost.replay.scenario;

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
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/**
 * Writes a scenario directory. scenario.toml comes last, so an interrupted run leaves nothing that
 * loads.
 */
public final class ScenarioWriter implements Closeable {
  /** LoRa SF7 at 500 kHz. */
  private static final int RADIO_BYTES_PER_SECOND = 2_700;

  private static final int PHONE_STORAGE_BYTES = 32_000_000;
  private static final int RELAY_STORAGE_BYTES = 8_000_000;

  /** The columns that only some scenarios have. */
  public enum OptionalColumn {
    BROADCAST,
    NAME
  }

  private final List<OptionalColumn> optionalColumns;
  private final Path directory;
  private final Writer nodes;
  private final Writer channels;
  private final Writer encounters;
  private final Writer messages;
  private int nodeCount;

  public ScenarioWriter(Path directory, OptionalColumn... columns) throws IOException {
    optionalColumns = List.of(columns);
    this.directory = Files.createDirectories(directory);
    Files.deleteIfExists(directory.resolve(ScenarioSettings.FILE_NAME));
    Files.deleteIfExists(directory.resolve("faults.csv"));
    nodes =
        openCsv(
            "nodes.csv",
            "node,role,storage_bytes,area,x_m,y_m" + formatOptional(OptionalColumn.NAME, "name"));
    channels = openCsv("channels.csv", "node_a,node_b");
    encounters = openCsv("encounters.csv", "start_s,end_s,node_a,node_b,link,x_m,y_m");
    messages =
        openCsv(
            "messages.csv",
            "time_s,sender,recipient,size_bytes"
                + formatOptional(OptionalColumn.BROADCAST, "broadcast"));
  }

  public static Map<LinkType, LinkSettings> createLinks() {
    return createLinks(RADIO_BYTES_PER_SECOND, 0.05);
  }

  public static Map<LinkType, LinkSettings> createLinks(int radioBytesPerSecond, double radioLoss) {
    return Map.of(
        LinkType.RADIO,
        new LinkSettings(LinkKind.RADIO, radioBytesPerSecond, 255, 16, radioLoss),
        LinkType.WIFI,
        new LinkSettings(LinkKind.WIFI, 250_000, 1_200, 60, 0.01));
  }

  /** Writes the next node, with the default storage, and returns its number. */
  public int writeNode(Role role, int area, @Nullable Position position) throws IOException {
    return writeNode(
        new NodeRow(
            DeviceKind.valueOf(role.name()),
            role == Role.PHONE ? PHONE_STORAGE_BYTES : RELAY_STORAGE_BYTES,
            area,
            position,
            ""));
  }

  public int writeNode(NodeRow row) throws IOException {
    nodes.write(nodeCount + "," + toText(row.kind()) + "," + row.storageBytes() + "," + row.area());
    String name = '"' + row.name().replace("\"", "\"\"") + '"';
    nodes.write("," + toText(row.position()) + formatOptional(OptionalColumn.NAME, name) + "\n");
    return nodeCount++;
  }

  public void writeChannel(int nodeA, int nodeB) throws IOException {
    channels.write(nodeA + "," + nodeB + "\n");
  }

  /** Sorts and appends {@code rows}, none of which precedes a row of an earlier call. */
  public void writeEncounters(List<EncounterRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(EncounterRow::startSeconds));
    for (EncounterRow row : rows) {
      encounters.write(row.startSeconds() + "," + row.endSeconds() + ",");
      encounters.write(row.nodeA() + "," + row.nodeB() + ",");
      encounters.write(toText(row.link()) + "," + toText(row.position()) + "\n");
    }
  }

  /** Sorts and appends {@code rows}, none of which precedes a row of an earlier call. */
  public void writeMessages(List<MessageRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(MessageRow::timeSeconds));
    for (MessageRow row : rows) {
      writeMessage(row);
    }
  }

  public void writeMessage(MessageRow row) throws IOException {
    Object broadcast = row.broadcast() == MessageRow.NO_BROADCAST ? "" : row.broadcast();
    messages.write(row.timeSeconds() + "," + row.sender() + "," + row.recipient() + ",");
    messages.write(row.sizeBytes() + formatOptional(OptionalColumn.BROADCAST, broadcast) + "\n");
  }

  public void writeFaults(List<FaultRow> rows) throws IOException {
    rows.sort(Comparator.comparingInt(FaultRow::timeSeconds));
    try (Writer faults = openCsv("faults.csv", "time_s,node,fault")) {
      for (FaultRow row : rows) {
        faults.write(row.timeSeconds() + "," + row.node() + "," + toText(row.kind()) + "\n");
      }
    }
  }

  public void finish(ScenarioSettings settings) throws IOException {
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
    for (LinkType type : LinkType.LOCAL_TYPES) {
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

  private String formatOptional(OptionalColumn column, Object value) {
    return optionalColumns.contains(column) ? "," + value : "";
  }

  private Writer openCsv(String name, String header) throws IOException {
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
