package org.driftpost.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way to run one scenario must give the deliveries.csv of a run on one thread. */
@Execution(ExecutionMode.CONCURRENT)
class ReplayCommandTest {
  private static final int PHONE_COUNT = 14;
  private static final int DURATION_SECONDS = 10 * 3600;

  @TempDir static Path scenario;
  private static String expectedDeliveries;
  private static long expectedEncounterCount;

  @TempDir Path output;
  private final List<String> notices = new ArrayList<>();

  @BeforeAll
  static void replayOnOneThread(@TempDir Path output) throws IOException {
    writeScenario();
    assertThat(runReplay(output, line -> {}, "--threads=1")).isZero();
    expectedDeliveries = Files.readString(output.resolve("deliveries.csv"));
    expectedEncounterCount = readReport(output).at("/timing/encounters").asLong();
    assertThat(expectedDeliveries).contains(",delivered,", ",undelivered,", ",refused,");
  }

  @Test
  void threadsAndSpillingDoNotChangeTheResult() {
    assertThat(runReplay(output, notices::add, "--threads=4", "--memory=0")).isZero();
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
  }

  @Test
  void broadcastRowsArriveAsListMessagesAndWithoutLists() throws IOException {
    assertThat(runReplay(output, notices::add, "--no-lists")).isZero();
    String withoutLists = Files.readString(output.resolve("deliveries.csv"));
    assertThat(withoutLists).isNotEqualTo(expectedDeliveries);
    List<String> messages = Files.readAllLines(scenario.resolve("messages.csv"));
    for (List<String> rows :
        List.of(withoutLists.lines().toList(), expectedDeliveries.lines().toList())) {
      assertThat(
              IntStream.range(0, rows.size())
                  .filter(
                      row ->
                          messages.get(row).contains(",200,")
                              && rows.get(row).contains(",delivered,")))
          .hasSizeGreaterThan(5);
    }
  }

  @Test
  void anotherSeedChangesTheResult() {
    assertThat(runReplay(output, notices::add, "--seed=2")).isZero();
    assertThat(output.resolve("deliveries.csv")).content().isNotEqualTo(expectedDeliveries);
  }

  @Test
  void killedWorkerDoesNotChangeTheResult() {
    Consumer<String> killer =
        line -> {
          if (line.contains("is complete") && !String.join("", notices).contains("is complete")) {
            killWorker();
          }
          notices.add(line);
        };
    assertThat(runReplay(output, killer, "--local-workers=3", "--threads=3")).isZero();
    assertThat(notices).anyMatch(line -> line.contains("running on 2 workers from checkpoint"));
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
  }

  @Test
  void conditionsGiveOneResultInOneProcessAndOnWorkers() throws IOException {
    List<String> conditions =
        List.of(
            "--links=lora-default",
            "--phone-storage=2MB",
            "--missing-fixes=10%",
            "--fix-error=500",
            "--clock-skew=120",
            "--invited-channels=0.5",
            "--couriers=0.2",
            "--private-travel=0.3");
    assertThat(runReplay(output, notices::add, conditions.toArray(String[]::new))).isZero();
    String expected = Files.readString(output.resolve("deliveries.csv"));
    assertThat(expected).contains(",delivered,").isNotEqualTo(expectedDeliveries);

    String[] distributed =
        Stream.concat(conditions.stream(), Stream.of("--local-workers=2", "--threads=4"))
            .toArray(String[]::new);
    assertThat(runReplay(output, notices::add, distributed)).isZero();
    assertThat(output.resolve("deliveries.csv")).hasContent(expected);
  }

  @Test
  void concurrentConnectionsToTheHubGiveOneResultInOneProcessAndOnWorkers() throws IOException {
    String gateways = "--gateway-count=2";
    String zones = "--set=min_zone_population=1";
    assertThat(runReplay(output, notices::add, gateways, zones, "--threads=1")).isZero();
    String expected = Files.readString(output.resolve("deliveries.csv"));
    JsonNode expectedBytes = readReport(output).at("/gateway_bytes_per_day/mean");
    assertThat(expectedBytes.asDouble()).isPositive();

    assertThat(runReplay(output, notices::add, gateways, zones, "--local-workers=2", "--threads=4"))
        .isZero();

    assertThat(output.resolve("deliveries.csv")).hasContent(expected);
    assertThat(readReport(output).at("/gateway_bytes_per_day/mean")).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--couriers=0.5", "--gateway-count=2"})
  void releaseGivesOneResultInOneProcessAndOnWorkers(String equipment) throws IOException {
    String release = "--release=100KB";
    String zones = "--set=min_zone_population=1";
    assertThat(runReplay(output, notices::add, equipment, release, zones, "--threads=1")).isZero();
    String expected = Files.readString(output.resolve("deliveries.csv"));
    JsonNode expectedCounters = readReport(output).path("counters");

    assertThat(
            runReplay(
                output,
                notices::add,
                equipment,
                release,
                zones,
                "--local-workers=2",
                "--threads=4"))
        .isZero();

    assertThat(output.resolve("deliveries.csv")).hasContent(expected);
    assertThat(readReport(output).path("counters")).isEqualTo(expectedCounters);
  }

  @Test
  void restartedCoordinatorResumesFromTheCheckpoint() {
    Consumer<String> canceller =
        line -> {
          if (line.contains("is complete")) {
            throw new AssertionError(new CancellationException());
          }
        };
    assertThatThrownBy(() -> runReplay(output, canceller, "--local-workers=2", "--threads=2"))
        .hasCauseInstanceOf(CancellationException.class);

    assertThat(runReplay(output, notices::add, "--local-workers=2", "--threads=2")).isZero();
    assertThat(notices).anyMatch(line -> line.contains("running on 2 workers from checkpoint"));
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
  }

  @Test
  void workerThatCannotWriteCheckpointsFinishesWithoutThem() {
    Consumer<String> directoryRemover =
        line -> {
          if (line.contains("running on")) {
            // The worker has opened its files, which have no names, and listed its snapshots.
            assertThat(output.resolve("workers/worker-1").toFile().delete()).isTrue();
          }
          notices.add(line);
        };
    assertThat(runReplay(output, directoryRemover, "--local-workers=2", "--threads=2")).isZero();
    assertThat(notices)
        .anyMatch(line -> line.contains("skipping checkpoint 1"))
        .noneMatch(line -> line.contains("is complete"))
        .filteredOn(line -> line.contains("running on"))
        .hasSize(1);
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
  }

  @Test
  void resumedReplayGivesTheSameResultAndRefusesOtherOptions() throws IOException {
    String checkpoint = output.resolve("checkpoint").toString();
    assertThat(runReplay(output, notices::add, "--stop-hours=4", "--save-checkpoint", checkpoint))
        .isZero();
    assertThat(output.resolve("deliveries.csv")).content().isNotEqualTo(expectedDeliveries);
    assertThat(readReport(output).path("stopped_at_s").asInt()).isEqualTo(4 * 3600);
    long firstCount = readReport(output).at("/timing/encounters").asLong();

    assertThat(runReplay(output, notices::add, "--resume", checkpoint)).isZero();
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
    assertThat(firstCount + readReport(output).at("/timing/encounters").asLong())
        .isEqualTo(expectedEncounterCount);

    assertThat(runReplay(output, notices::add, "--resume", checkpoint, "--seed=2")).isEqualTo(1);
    assertThat(notices).anyMatch(line -> line.contains("has no complete checkpoint"));
  }

  @Test
  void timingOfWorkersHasEveryEncounterAndPhase() throws IOException {
    assertThat(runReplay(output, notices::add, "--local-workers=2", "--threads=4")).isZero();
    JsonNode timing = readReport(output).path("timing");
    assertThat(
            timing
                .path("workers")
                .valueStream()
                .mapToLong(w -> w.path("encounters").asLong())
                .sum())
        .isEqualTo(expectedEncounterCount);
    assertThat(timing.path("phases").findValuesAsText("name"))
        .contains("set-up", "period 1", "checkpoint 1", "period 2");
    assertThat(timing.path("critical_path_s").asDouble())
        .isPositive()
        .isLessThan(timing.path("wall_s").asDouble());
    assertThat(timing.at("/remote_encounter_ms/median").asDouble()).isPositive();
  }

  @Test
  void passiveAdversaryAddsEveryMetricAndChangesNoDelivery() throws IOException {
    assertThat(runReplay(output, notices::add, "--adversary-keys=one_phone")).isZero();
    assertThat(output.resolve("deliveries.csv")).hasContent(expectedDeliveries);
    assertThat(output.resolve("report.json"))
        .content()
        .contains(
            "one_phone",
            "relay_tracking",
            "active_tracking",
            "targeted_tracking",
            "marker_tracing",
            "sender_recipient",
            "same_zone");
  }

  @Test
  void loadMultipliesTheMessages() throws IOException {
    assertThat(runReplay(output, notices::add, "--load=3")).isZero();
    assertThat(Files.readAllLines(output.resolve("deliveries.csv")))
        .hasSize(3 * ((int) expectedDeliveries.lines().count() - 1) + 1);
  }

  @Test
  void badOptionsAreUsageErrors() {
    for (String option :
        List.of(
            "--threads=0",
            "--memory=much",
            "--load=0",
            "--save-checkpoint=" + output,
            "--set=unknown=1",
            "--phone-storage=5",
            "--missing-fixes=2",
            "--clock-skew=-1",
            "--adversary-keys=all",
            "--adversary-fit=" + scenario,
            "--links=wire")) {
      assertThat(runReplay(output, notices::add, option)).as(option).isEqualTo(2);
    }
  }

  private static JsonNode readReport(Path directory) throws IOException {
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }

  /** Kills one of the worker processes that this test's replay has started. */
  private void killWorker() {
    List<ProcessHandle> workers =
        ProcessHandle.current().children().filter(this::isWorker).toList();
    assertThat(workers).hasSize(3);
    workers.get(0).destroyForcibly();
    workers.get(0).onExit().join();
  }

  /** Reads /proc, because {@link ProcessHandle#info} truncates a long class path. */
  private boolean isWorker(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid(), "cmdline"))
          .contains("--work-dir=" + output.resolve("workers"));
    } catch (IOException processExited) {
      return false;
    }
  }

  private static int runReplay(Path output, Consumer<String> noticeListener, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        0, List.of("replay", scenario.toString(), "--out=" + output, "--restart-hours=1"));
    PrintWriter err =
        new PrintWriter(new StringWriter()) {
          @Override
          public void println(String line) {
            noticeListener.accept(line);
          }
        };
    return Main.execute(new PrintWriter(new StringWriter()), err, arguments.toArray(String[]::new));
  }

  /** Writes two villages with a relay each, overlapping encounters on both links, and faults. */
  private static void writeScenario() throws IOException {
    Files.writeString(
        scenario.resolve("scenario.toml"),
        """
        duration_s = %1$d
        message_ttl_s = 21600
        measure_from_s = 7200
        measure_to_s = %1$d
        links.radio = {bytes_per_s = 680, mtu_bytes = 255, packet_overhead_bytes = 16, loss = 0.1}
        links.wifi = {bytes_per_s = 99000, mtu_bytes = 1200, packet_overhead_bytes = 60, loss = 0.02}
        """
            .formatted(DURATION_SECONDS));
    List<String> nodes = new ArrayList<>(List.of("node,role,storage_bytes,area,x_m,y_m"));
    List<String> channels = new ArrayList<>(List.of("node_a,node_b"));
    for (int node = 0; node < PHONE_COUNT + 2; node++) {
      String role = node < PHONE_COUNT ? "phone" : "relay";
      nodes.add(node + "," + role + ",8000000,0," + node % 2 * 5000 + ",0");
      if (node < PHONE_COUNT) {
        channels.add(node + "," + (node + 5) % PHONE_COUNT);
      }
    }
    List<String> encounters = new ArrayList<>(List.of("start_s,end_s,node_a,node_b,link,x_m,y_m"));
    List<String> messages =
        new ArrayList<>(List.of("time_s,sender,recipient,size_bytes,broadcast"));
    List<String> faults = new ArrayList<>(List.of("time_s,node,fault"));
    Random random = new Random(1);
    for (int time = 0; time < DURATION_SECONDS; time += 80) {
      int phone = random.nextInt(PHONE_COUNT);
      int peer = (phone + 1 + random.nextInt(PHONE_COUNT + 1)) % (PHONE_COUNT + 2);
      String link = random.nextInt(5) == 0 ? "wifi" : "radio";
      encounters.add(
          "%d,%d,%d,%d,%s,%d,0"
              .formatted(time, time + 5 + random.nextInt(150), phone, peer, link, peer % 2 * 5000));
      // These visits of a relay run at once.
      for (int visitor = time % 3; time % 1600 == 0 && visitor < PHONE_COUNT; visitor += 2) {
        encounters.add("%d,%d,%d,%d,%s,0,0".formatted(time, time + 50, visitor, PHONE_COUNT, link));
      }
      if (time % 160 == 0) {
        messages.add(time + "," + phone + "," + (phone + 5) % PHONE_COUNT + "," + (1 + time % 229));
      }
      if (time % 2400 == 0) {
        messages.add(time + ",0,5,200," + time);
        messages.add((time + 1) + ",0," + (PHONE_COUNT - 5) + ",200," + time);
      }
      if (time % 4000 == 0) {
        faults.add((time + 2) + "," + phone + (time == 20_000 ? ",destroy" : ",crash"));
      }
    }
    Files.write(scenario.resolve("nodes.csv"), nodes);
    Files.write(scenario.resolve("channels.csv"), channels);
    Files.write(scenario.resolve("encounters.csv"), encounters);
    Files.write(scenario.resolve("messages.csv"), messages);
    Files.write(scenario.resolve("faults.csv"), faults);
  }
}
