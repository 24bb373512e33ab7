package org.driftpost.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.cli.Main;
import org.driftpost.replay.distributed.Worker;
import org.driftpost.replay.distributed.WorkerAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replays on a worker that outlives its coordinators. */
@Timeout(120)
class DistributedReplayTest {
  private static final String TOKEN = "the token of this test";

  @TempDir Path directory;
  private Worker worker;
  private final List<String> notices = new ArrayList<>();

  @BeforeEach
  void startWorker() throws IOException {
    worker = new Worker(TOKEN, directory.resolve("worker"), 64 << 20, 2);
    WorkerAddress address = worker.listen(new WorkerAddress("127.0.0.1", 0));
    Files.writeString(directory.resolve("workers.txt"), address.toString());
    Files.writeString(directory.resolve("token"), TOKEN);
  }

  @AfterEach
  void stopWorker() throws IOException {
    worker.close();
  }

  @Test
  void encountersBetweenStationaryNodesDoNotStallThePlanner() throws IOException {
    // Their estimated cost exceeds the backlog that the planner leaves unfinished.
    writeScenario(2, 500);

    assertThat(runReplay("output", notices::add)).as(notices.toString()).isZero();
  }

  @Test
  void checkpointSurvivesAFailedReport() throws IOException {
    writeScenario(3, 4);
    Path blocker = Files.createDirectories(directory.resolve("output/deliveries.csv"));
    assertThat(runReplay("output", notices::add)).isNotZero();
    Files.delete(blocker);

    assertThat(runReplay("output", notices::add)).isZero();

    assertThat(notices).anyMatch(line -> line.contains("from checkpoint"));
    assertThat(directory.resolve("worker")).isEmptyDirectory();
  }

  @Test
  void replacedCoordinatorStops() throws IOException {
    writeScenario(3, 4);
    List<Integer> newerExitStatuses = new ArrayList<>();
    Consumer<String> replacer =
        line -> {
          if (line.contains("running on") && newerExitStatuses.isEmpty()) {
            newerExitStatuses.add(runReplay("newer", ignored -> {}));
          }
          notices.add(line);
        };

    assertThat(runReplay("older", replacer)).isOne();

    assertThat(newerExitStatuses).containsExactly(0);
    assertThat(notices).anyMatch(line -> line.contains("a newer coordinator has taken over"));
  }

  private int runReplay(String outputName, Consumer<String> noticeListener) {
    PrintWriter err =
        new PrintWriter(new StringWriter()) {
          @Override
          public void println(String line) {
            noticeListener.accept(line);
          }
        };
    return Main.execute(
        new PrintWriter(new StringWriter()),
        err,
        "replay",
        directory.toString(),
        "--out=" + directory.resolve(outputName),
        "--restart-hours=1",
        "--workers=" + directory.resolve("workers.txt"),
        "--token-file=" + directory.resolve("token"));
  }

  /** Writes two phones that exchange a message, and two relays that meet each other. */
  private void writeScenario(int durationHours, int hourlyEncounterCount) throws IOException {
    int durationSeconds = durationHours * 3600;
    Files.writeString(
        directory.resolve("scenario.toml"),
        """
        duration_s = %d
        message_ttl_s = 3600
        measure_from_s = 0
        measure_to_s = 3600
        links.radio = {bytes_per_s = 2700, mtu_bytes = 255, packet_overhead_bytes = 16, loss = 0}
        links.wifi = {bytes_per_s = 99000, mtu_bytes = 1200, packet_overhead_bytes = 60, loss = 0}
        """
            .formatted(durationSeconds));
    Files.writeString(
        directory.resolve("nodes.csv"),
        """
        node,role,storage_bytes,area,x_m,y_m
        0,phone,4000000,0,0,0
        1,phone,4000000,0,0,0
        2,relay,4000000,0,0,0
        3,relay,4000000,0,100,0
        """);
    Files.writeString(directory.resolve("channels.csv"), "node_a,node_b\n0,1\n");
    Files.writeString(
        directory.resolve("messages.csv"), "time_s,sender,recipient,size_bytes\n0,0,1,60\n");
    List<String> encounters =
        new ArrayList<>(List.of("start_s,end_s,node_a,node_b,link,x_m,y_m", "1,30,0,1,wifi,0,0"));
    for (int time = 1; time < durationSeconds; time += 3600 / hourlyEncounterCount) {
      encounters.add("%d,%d,2,3,wifi,0,0".formatted(time, time + 2));
    }
    Files.write(directory.resolve("encounters.csv"), encounters);
  }
}
