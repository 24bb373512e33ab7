package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.network.Design;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Phone p belongs to team p modulo {@link #TEAM_COUNT}, and meets only its team. */
class PlacementTest {
  private static final int TEAM_COUNT = 12;
  private static final int PHONE_COUNT = 4 * TEAM_COUNT;
  private static final int WEST_RELAY = PHONE_COUNT;
  private static final int EAST_RELAY = PHONE_COUNT + 1;
  private static final double[] EQUAL_SPEEDS = {1, 1};

  private final long[] storedBytes = new long[EAST_RELAY + 1];

  private final LoadEstimator loads = new LoadEstimator(storedBytes);

  @TempDir Path directory;

  @Test
  void teamsStayWholeAndSharesFollowTheSpeeds() throws IOException {
    try (Placement placement = createPlacement()) {
      int[] workers = createPlan(placement, 0, new double[] {1, 3});

      for (int phone = 0; phone < PHONE_COUNT; phone++) {
        assertThat(workers[phone]).as("phone " + phone).isEqualTo(workers[phone % TEAM_COUNT]);
      }
      assertThat(Arrays.stream(workers, 0, TEAM_COUNT).sum()).isEqualTo(TEAM_COUNT * 3 / 4);
    }
  }

  @Test
  void onlyAsManyNodesMoveAsTheSpeedsRequire() throws IOException {
    try (Placement placement = createPlacement()) {
      int[] first = createPlan(placement, 0, EQUAL_SPEEDS);
      int[] second = createPlan(placement, 1, EQUAL_SPEEDS);
      int[] third = createPlan(placement, 2, new double[] {1, 2});

      assertThat(second).isEqualTo(first);
      assertThat(IntStream.range(0, PHONE_COUNT).filter(phone -> third[phone] != second[phone]))
          .hasSize(PHONE_COUNT / 6)
          .allMatch(phone -> third[phone] == 1);
    }
  }

  @Test
  void teamsWithLargeStoresAreSpreadOverTheWorkers() throws IOException {
    try (Placement placement = createPlacement()) {
      int[] first = createPlan(placement, 0, EQUAL_SPEEDS);
      int[] largeStorePhones =
          IntStream.range(0, PHONE_COUNT).filter(phone -> first[phone] == 0).toArray();
      Arrays.stream(largeStorePhones).forEach(phone -> storedBytes[phone] = 1_000_000);

      int[] second = createPlan(placement, 1, EQUAL_SPEEDS);

      assertThat(Arrays.stream(largeStorePhones).filter(phone -> second[phone] == 1))
          .hasSizeGreaterThanOrEqualTo(largeStorePhones.length / 3);
    }
  }

  @Test
  void workerWithABacklogOrExpensiveNodesLosesNodes() throws IOException {
    try (Placement placement = createPlacement()) {
      int[] first = createPlan(placement, 0, EQUAL_SPEEDS);
      // A phone costs about 120 in a period, so this is two thirds of a period, and half counts.
      int phone =
          IntStream.range(0, PHONE_COUNT).filter(node -> first[node] == 0).min().orElseThrow();
      loads.addPendingCost(phone, 250 * PHONE_COUNT / 3);
      int[] second = createPlan(placement, 1, EQUAL_SPEEDS);
      assertThat(Arrays.stream(second, 0, PHONE_COUNT).sum()).isEqualTo(PHONE_COUNT * 2 / 3);

      loads.addPendingCost(phone, -250 * PHONE_COUNT / 3);
      List<Messages.NodeLoad> expensive =
          IntStream.range(0, PHONE_COUNT)
              .filter(node -> second[node] == 1)
              .peek(node -> loads.addPendingCost(node, 100))
              .mapToObj(node -> new Messages.NodeLoad(node, 100, 400_000_000, 0))
              .toList();
      loads.update(new Messages.LoadReport(expensive.size() * 400_000_000L, expensive));
      int[] third = createPlan(placement, 2, EQUAL_SPEEDS);
      long[] micros = new long[2];
      IntStream.range(0, PHONE_COUNT)
          .forEach(node -> micros[third[node]] += loads.estimateMicros(node, 1));
      assertThat(micros[0]).isCloseTo(micros[1], withinPercentage(15));
    }
  }

  private int[] createPlan(Placement placement, int period, double[] speeds) {
    placement.readPeriod(period);
    return placement.createPlan(speeds, loads);
  }

  /** Even teams live in the west. */
  private Placement createPlacement() throws IOException {
    List<String> nodes = new ArrayList<>(List.of("node,role,storage_bytes,area,x_m,y_m"));
    for (int node = 0; node <= EAST_RELAY; node++) {
      String role = node < WEST_RELAY ? "phone" : "relay";
      nodes.add("%d,%s,8000000,0,%d,0".formatted(node, role, node % 2 * 5000));
    }
    List<String> encounters = new ArrayList<>(List.of("start_s,end_s,node_a,node_b,link,x_m,y_m"));
    for (int time = 0; time < 4 * 3600; time += 60) {

      for (int phone = 0; phone < PHONE_COUNT; phone++) {
        int peer = (phone + TEAM_COUNT) % PHONE_COUNT;

        encounters.add(
            "%d,%d,%d,%d,radio,%d,0".formatted(time, time + 9, phone, peer, peer % 2 * 5000));
      }
    }
    Files.write(directory.resolve("nodes.csv"), nodes);
    Files.write(directory.resolve("encounters.csv"), encounters);
    Files.writeString(directory.resolve("channels.csv"), "node_a,node_b\n");
    Files.writeString(directory.resolve("messages.csv"), "time_s,sender,recipient,size_bytes\n");
    Files.writeString(
        directory.resolve("scenario.toml"),
        """
        duration_s = 14400
        message_ttl_s = 60
        measure_from_s = 0
        measure_to_s = 60
        links.radio = {bytes_per_s = 680, mtu_bytes = 255, packet_overhead_bytes = 16, loss = 0}
        """);
    Scenario scenario = Scenario.load(directory);
    RunSettings settings =
        RunSettings.create(scenario, ScenarioNetwork.create(scenario, Design.ZONED, Map.of()), 1);
    return new Placement(scenario, settings.withPeriodHours(1), 2);
  }
}
