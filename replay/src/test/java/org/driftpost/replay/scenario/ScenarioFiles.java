package org.driftpost.replay.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a small scenario: phones 0 and 1 near relay 4, phone 2 near relay 5, and phone 3 near
 * relay 6 in another area.
 */
public final class ScenarioFiles {
  private ScenarioFiles() {}

  /** {@code replacements} holds pairs of a file name and its content. */
  public static Scenario create(Path directory, String... replacements) throws IOException {
    Map<String, String> files = new HashMap<>();
    files.put(
        "scenario.toml",
        """
        name = "<b>small</b>"
        duration_s = 400000
        message_ttl_s = 259200
        measure_from_s = 100
        measure_to_s = 1000
        [links.radio]
        bytes_per_s = 2700
        mtu_bytes = 255
        packet_overhead_bytes = 16
        loss = 0.05
        """);
    files.put(
        "nodes.csv",
        """
        node,role,storage_bytes,area,x_m,y_m
        0,phone,1000000,0,0,0
        1,phone,1000000,0,900,0
        2,phone,1000000,0,1100,0
        3,phone,1000000,1,0,9000
        4,relay,1000000,0,0,0
        5,relay,1000000,0,2000,0
        6,relay,1000000,1,0,9000
        """);
    files.put("channels.csv", "node_a,node_b\n0,1\n0,2\n3,0\n1,0\n");
    files.put("encounters.csv", "start_s,end_s,node_a,node_b,link\n");
    files.put("messages.csv", "time_s,sender,recipient,size_bytes\n");
    for (int i = 0; i < replacements.length; i += 2) {
      files.put(replacements[i], replacements[i + 1]);
    }
    for (Map.Entry<String, String> file : files.entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
    return Scenario.load(directory);
  }

  public static <T> List<T> readAll(RowReader<T> reader) {
    List<T> rows = new ArrayList<>();
    reader.readAll(rows::add);
    return rows;
  }
}
