package org.driftpost.replay.scenario;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** Writes a scenario directory. scenario.toml comes last, so a partial directory never loads. */
public final class ScenarioWriter implements Closeable {
  private static final int PHONE_STORAGE_BYTES = 32_000_000;
  private static final int RELAY_STORAGE_BYTES = 8_000_000;

  /** The columns that only some scenarios have. */
  public enum OptionalColumn {
    BROADCAST,
    NAME
  }

  /** The required columns of each table. */
  private static final Map<String, String> HEADERS_BY_FILE_NAME =
      Map.of(
          "nodes.csv",
          "node,role,storage_bytes,area,x_m,y_m",
          "channels.csv",
          "node_a,node_b",
          "encounters.csv",
          "start_s,end_s,node_a,node_b,link,x_m,y_m",
          "messages.csv",
          "time_s,sender,recipient,size_bytes",
          "faults.csv",
          "time_s,node,fault");

  private final List<OptionalColumn> optionalColumns;
  private final Path directory;
  private final Writer nodes;
  private final Writer channels;
  private final Writer encounters;
  private final Writer messages;
  private int nodeCount;

  /** LoRa SF7 at 500 kHz. */
  private int radioBytesPerSecond = 2_700;

  private double radioLoss = 0.05;

  public ScenarioWriter(Path directory, OptionalColumn... columns) throws IOException {
    optionalColumns = List.of(columns);
    this.directory = Files.createDirectories(directory);
    if (!Files.deleteIfExists(directory.resolve(ScenarioSettings.FILE_NAME))) {
      checkNoForeignFiles(directory);
    }
    Files.deleteIfExists(directory.resolve("faults.csv"));
    String name = formatOptional(OptionalColumn.NAME, "name");
    nodes = openCsv("nodes.csv", name);
    channels = openCsv("channels.csv", "");
    encounters = openCsv("encounters.csv", "");
    String broadcast = formatOptional(OptionalColumn.BROADCAST, "broadcast");
    messages = openCsv("messages.csv", broadcast);
  }

  /** Returns whether writing a scenario to {@code directory} would replace {@code file}. */
  public static boolean wouldReplace(Path directory, Path file) throws IOException {
    for (String name : HEADERS_BY_FILE_NAME.keySet()) {
      Path output = directory.resolve(name);
      if (Files.exists(output) && Files.isSameFile(output, file)) {
        return true;
      }
    }
    return false;
  }

  /** An interrupted run leaves no settings either, but only empty files or its own headers. */
  private static void checkNoForeignFiles(Path directory) throws IOException {
    for (Map.Entry<String, String> entry : HEADERS_BY_FILE_NAME.entrySet()) {
      Path file = directory.resolve(entry.getKey());
      if (Files.exists(file)) {
        try (InputStream input = Files.newInputStream(file)) {
          byte[] start = input.readNBytes(entry.getValue().length());
          if (!entry.getValue().startsWith(new String(start, StandardCharsets.ISO_8859_1))) {
            throw new RefusedException(
                file + " is not part of a scenario, and would be replaced; choose another --out");
          }
        }
      }
    }
  }

  /** Writes the next node, with the default storage, and returns its number. */
  public int writeNode(DeviceKind kind, int area, @Nullable Position position) throws IOException {
    int storageBytes = kind == DeviceKind.PHONE ? PHONE_STORAGE_BYTES : RELAY_STORAGE_BYTES;
    return writeNode(new NodeRow(kind, storageBytes, area, position, ""));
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
    try (Writer faults = openCsv("faults.csv", "")) {
      for (FaultRow row : rows) {
        faults.write(row.timeSeconds() + "," + row.node() + "," + toText(row.kind()) + "\n");
      }
    }
  }

  public void setRadio(int bytesPerSecond, double loss) {
    radioBytesPerSecond = bytesPerSecond;
    radioLoss = loss;
  }

  public void finish(String name, int durationSeconds, int measureFromSeconds, int measureToSeconds)
      throws IOException {
    close();
    // A JSON string is also a TOML basic string.
    String toml =
        "name = %s\nduration_s = %s\n".formatted(TextNode.valueOf(name), durationSeconds)
            + "message_ttl_s = %s\n".formatted(Envelope.MAX_TTL_SECONDS)
            + "measure_from_s = %s\nmeasure_to_s = %s\n"
                .formatted(measureFromSeconds, measureToSeconds)
            + formatLink("radio", radioBytesPerSecond, 255, 16, radioLoss)
            + formatLink("wifi", 250_000, 1_200, 60, 0.01);
    Files.writeString(directory.resolve(ScenarioSettings.FILE_NAME), toml);
  }

  private static String formatLink(
      String name, int bytesPerSecond, int mtuBytes, int overheadBytes, double loss) {
    return "\n[links.%s]\nbytes_per_s = %s\nmtu_bytes = %s\npacket_overhead_bytes = %s\nloss = %s\n"
        .formatted(name, bytesPerSecond, mtuBytes, overheadBytes, loss);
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

  private Writer openCsv(String name, String optionalHeader) throws IOException {
    Writer writer = Files.newBufferedWriter(directory.resolve(name));
    writer.write(HEADERS_BY_FILE_NAME.get(name) + optionalHeader + "\n");
    return writer;
  }

  private static String toText(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String toText(@Nullable Position position) {
    return position == null ? "," : position.xMetres() + "," + position.yMetres();
  }
}
