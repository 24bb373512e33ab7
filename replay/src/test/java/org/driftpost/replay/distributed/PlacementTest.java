package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.replay.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementTest {
  /** The village of each node. The first four nodes are the relay boxes. */
  private static final int[] VILLAGES = {0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 0, 1, 0, 0, 0};

  @TempDir Path directory;

  @Test
  void villagesThatFitStayWhole() throws IOException {
    int[] workers = createPlacement().assignNodes(2);
    for (int node = 0; node < VILLAGES.length; node++) {
      if (VILLAGES[node] != 3) {
        assertThat(workers[node]).as("node " + node).isEqualTo(workers[VILLAGES[node]]);
      }
    }
    assertThat(Arrays.stream(workers).sum()).isEqualTo(VILLAGES.length / 2);
  }

  @Test
  void everyWorkerGetsANode() throws IOException {
    Placement placement = createPlacement();
    for (int workerCount = 1; workerCount <= VILLAGES.length; workerCount++) {
      assertThat(Arrays.stream(placement.assignNodes(workerCount)).distinct()).hasSize(workerCount);
    }
  }

  private Placement createPlacement() throws IOException {
    List<String> nodes = new ArrayList<>(List.of("node,role,storage_bytes,area,x_m,y_m"));
    for (int node = 0; node < VILLAGES.length; node++) {
      nodes.add(node + (node < 4 ? ",relay" : ",phone") + ",8000000,0,0," + VILLAGES[node] * 5000);
    }
    Files.write(directory.resolve("nodes.csv"), nodes);
    Files.writeString(directory.resolve("channels.csv"), "node_a,node_b\n");
    Files.writeString(directory.resolve("encounters.csv"), "start_s,end_s,node_a,node_b,link\n");
    Files.writeString(directory.resolve("messages.csv"), "time_s,sender,recipient,size_bytes\n");
    Files.writeString(
        directory.resolve("scenario.toml"),
        "duration_s = 60\nmessage_ttl_s = 60\nmeasure_from_s = 0\nmeasure_to_s = 60\n");
    return new Placement(Scenario.load(directory));
  }
}
