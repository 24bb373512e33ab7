package org.driftpost.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/**
 * Runs each option that changes a replay's result. Four villages lie in a row, in two areas. Phone
 * 0 commutes through them once a day, phone 1 moves to the last, and nobody else travels.
 */
@Execution(ExecutionMode.CONCURRENT)
class ReplayOptionsTest {
  private static final int VILLAGE_COUNT = 4;
  private static final int PHONE_COUNT = 4 * VILLAGE_COUNT;
  private static final int VILLAGE_SPACING_METRES = 6_000;
  private static final int DAY_SECONDS = 86_400;
  private static final int DURATION_SECONDS = 3 * DAY_SECONDS;

  /**
   * Phone 1's village in each of the first hours. Its trips make every zone adjoin zone 0, so the
   * commuter's code has the key of each zone on its route.
   */
  private static final List<Integer> MOVER_VILLAGES = List.of(0, 2, 0, 3);

  /** No trip joins zones 0 and 2, so the commuter's village code lacks the key of zone 2. */
  private static final List<Integer> DIRECT_MOVER_VILLAGES = List.of(0, 0, 3);

  private static final String DELIVERED = "/delivery/all/within_ttl";
  private static final String PAYLOAD_BYTES = "/counters/payload_bytes_received";
  private static final String RADIO_SECONDS = "/phone_airtime_s_per_day/radio/mean";
  private static final String WIFI_SECONDS = "/phone_airtime_s_per_day/wifi/mean";

  /** Other random draws in the nodes move the delivered share by less than this. */
  private static final double SHARE_TOLERANCE = 0.05;

  /** {@link ReplayCommandTest} and the adversary's tests run these. */
  private static final Set<String> OTHER_OPTIONS =
      Set.of(
          "--out",
          "--seed",
          "--load",
          "--no-lists",
          "--threads",
          "--memory",
          "--workers",
          "--local-workers",
          "--token-file",
          "--worker-timeout",
          "--no-checkpoints",
          "--stop-hours",
          "--save-checkpoint",
          "--resume");

  @TempDir static Path scenario;
  private static JsonNode defaultReport;

  @TempDir Path output;

  private record OptionCase(String options, Consumer<JsonNode> check) {
    @Override
    public String toString() {
      return options;
    }
  }

  @BeforeAll
  static void replayWithDefaults(@TempDir Path output) throws IOException {
    writeScenario(scenario, MOVER_VILLAGES);
    Files.writeString(scenario.resolve("english.txt"), "Please send water and food to the school.");
    String unknown = IncompressibleText.createString(230);
    Files.write(scenario.resolve("unknown.txt"), List.of(unknown, unknown + "."));
    defaultReport = runReplay(scenario, output, "--hardware=scenario");
  }

  static Stream<OptionCase> listCases() {
    return Stream.of(
        new OptionCase(
            "--hardware=scenario",
            report -> {
              assertThat(report.at(DELIVERED).asDouble()).isGreaterThan(1 - SHARE_TOLERANCE);
              assertThat(report.at("/payload_share").asDouble()).isStrictlyBetween(0.0, 1.0);
              assertThat(report.at("/reenrollments").asInt()).isOne();
              assertThat(report.at("/delivery/urgent/offered").asInt(-1)).isZero();
            }),
        new OptionCase(
            "--hardware=android",
            report -> {
              // The commuter also travels at night, half of the time without a fix.
              assertThat(report.at(DELIVERED).asDouble()).isGreaterThan(0.7);
              assertThat(report.at(WIFI_SECONDS).asDouble()).isZero();
              assertThat(report.at("/devices/phone_storage_bytes").asLong()).isEqualTo(128_000_000);
              assertThat(report.at("/devices/clock_skew_seconds").asInt()).isEqualTo(120);
            }),
        new OptionCase(
            "--hardware=android --relay-wifi --clock-skew=0",
            report -> {
              assertThat(report.at(WIFI_SECONDS).asDouble()).isPositive();
              assertThat(report.at("/links").asText()).isEqualTo("ble");
              assertThat(report.at("/devices/clock_skew_seconds").asInt(-1)).isZero();
            }),
        new OptionCase(
            "--texts=" + scenario.resolve("english.txt"),
            report -> {
              assertUnchangedDelivery(report);
              assertLower(report, PAYLOAD_BYTES, 0.8);
            }),
        new OptionCase(
            "--texts=%1$s --text-sample=%1$s".formatted(scenario.resolve("unknown.txt")),
            report -> assertLower(report, PAYLOAD_BYTES, 0.8)),
        new OptionCase(
            "--links=ble",
            report -> {
              assertUnchangedDelivery(report);
              assertThat(report.at(WIFI_SECONDS).asDouble()).isPositive();
              assertHigher(report, "/phone_bytes_per_day/mean", 1);
            }),
        new OptionCase(
            "--links=lora-default",
            report -> {
              assertLower(report, "/phone_bytes_per_day/mean", 1);
              assertHigher(report, RADIO_SECONDS, 1);
            }),
        new OptionCase(
            "--phone-storage=1MB --load=100",
            report -> assertThat(report.at("/failures/refused").asInt()).isPositive()),
        new OptionCase(
            "--phone-storage=16MB --load=100",
            report -> assertThat(report.at("/failures/refused").asInt(-1)).isZero()),
        new OptionCase("--missing-fixes=1", report -> assertLower(report, DELIVERED, 0.9)),
        new OptionCase("--fix-error=20000", report -> assertLower(report, DELIVERED, 0.9)),
        new OptionCase("--clock-skew=2", ReplayOptionsTest::assertUnchangedDelivery),
        new OptionCase("--clock-skew=120", ReplayOptionsTest::assertUnchangedDelivery),
        new OptionCase(
            "--invited-channels=1",
            report -> {
              assertUnchangedDelivery(report);
              // The handshakes are envelopes too.
              assertHigher(report, "/counters/payload_bytes_received", 1.01);
            }),
        new OptionCase(
            "--couriers=0.13",
            report -> {
              assertUnchangedDelivery(report);
              // Phone 1 is a courier, and has the key of its new zone.
              assertThat(report.at("/reenrollments").asInt(-1)).isZero();
            }),
        new OptionCase(
            "--release=200k",
            report -> {
              assertThat(report.at("/release/within_hours/0").asDouble()).isLessThan(0.5);
              assertThat(report.at("/release/complete_share").asDouble()).isOne();
              assertThat(defaultReport.has("release")).isFalse();
            }),
        new OptionCase("--private-travel=1", report -> assertLower(report, DELIVERED, 0.95)),
        new OptionCase(
            "--no-reenrollment",
            report -> assertThat(report.at("/reenrollments").asInt(-1)).isZero()),
        new OptionCase(
            "--gateways", report -> assertHigher(report, "/delivery/other_area/within_24h", 1.03)),
        new OptionCase(
            "--gateway-count=4",
            report -> assertHigher(report, "/delivery/other_area/within_24h", 1.03)),
        new OptionCase(
            "--gateway-count=1 --gateway-uptime=0 --stationary-couriers=1",
            report -> {
              assertThat(report.at("/gateway_bytes_per_day/mean").asDouble(-1)).isZero();
              assertHigher(report, "/timing/encounters", 1.03);
            }),
        new OptionCase(
            "--gateways --gateway-bytes=1MB",
            report ->
                assertThat(report.at("/gateway_bytes_per_day/mean").asDouble())
                    .isStrictlyBetween(0.0, 1.05e6)),
        new OptionCase(
            "--urgent=10%",
            report -> {
              assertThat(
                      report.at("/delivery/urgent/offered").asDouble()
                          / report.at("/delivery/all/offered").asDouble())
                  .isCloseTo(0.1, within(0.04));
              assertThat(report.at("/delivery/urgent/within_ttl").asDouble())
                  .isBetween(0.5, report.at("/flooding_bound/urgent/within_ttl").asDouble());
            }),
        new OptionCase(
            "--urgent=1",
            report -> {
              // Past three a day, a message is sent as an ordinary one.
              assertThat(report.at("/delivery/urgent/offered").asInt())
                  .isBetween(PHONE_COUNT, 6 * PHONE_COUNT);
              assertThat(report.at("/failures/refused").asInt(-1)).isZero();
            }),
        new OptionCase(
            "--design=baseline",
            report -> {
              assertThat(report.at(DELIVERED).asDouble()).isGreaterThan(0.4);
              assertThat(report.at("/counters/receipts_sent").asInt(-1)).isZero();
            }),
        new OptionCase(
            "--set=relay_stream_bytes=10000",
            report -> assertLower(report, "/relay_counters/frame_bytes_sent", 0.8)),
        new OptionCase("--restart-hours=5", ReplayOptionsTest::assertUnchangedDelivery));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void optionHasItsEffect(OptionCase optionCase) {
    optionCase.check().accept(runReplay(optionCase.options()));
  }

  @Test
  void courierCarriesOutOfAZoneThatDoesNotAdjoinItsHome(@TempDir Path directory)
      throws IOException {
    writeScenario(directory, DIRECT_MOVER_VILLAGES);
    JsonNode workerReport = runReplay(directory, output, "--couriers=0");
    JsonNode courierReport = runReplay(directory, output, "--couriers=0.13");

    assertThat(workerReport.at(DELIVERED).asDouble()).isGreaterThan(0.6);
    assertThat(courierReport.at(DELIVERED).asDouble()).isGreaterThan(1 - SHARE_TOLERANCE);
    String relayBytes = "/relay_counters/frame_bytes_received";
    assertThat(courierReport.requiredAt(relayBytes).asLong())
        .isGreaterThan(workerReport.requiredAt(relayBytes).asLong());
  }

  @Test
  @ExpectedToFail(value = "the commuter lacks a zone's key", withExceptions = AssertionError.class)
  void appDeliversWithoutTheKeyOfOneZone(@TempDir Path directory) throws IOException {
    writeScenario(directory, DIRECT_MOVER_VILLAGES);

    assertThat(runReplay(directory, output, "--hardware=android").at(DELIVERED).asDouble())
        .isGreaterThan(0.7);
  }

  @Test
  @ExpectedToFail(value = "the commuter lacks a zone's key", withExceptions = AssertionError.class)
  void handshakesFinishWithoutTheKeyOfOneZone(@TempDir Path directory) throws IOException {
    writeScenario(directory, DIRECT_MOVER_VILLAGES);
    double expectedShare =
        runReplay(directory, output, "--hardware=scenario").at(DELIVERED).asDouble();

    assertThat(runReplay(directory, output, "--invited-channels=1").at(DELIVERED).asDouble())
        .isCloseTo(expectedShare, within(SHARE_TOLERANCE));
  }

  @Test
  void skewedClocksMoveNoDeliveryOutOfItsEncounter() throws IOException {
    runReplay("--clock-skew=450");
    List<String[]> messages = readRows(scenario.resolve("messages.csv"));
    List<String[]> encounters = readRows(scenario.resolve("encounters.csv"));

    assertThat(readRows(output.resolve("deliveries.csv")))
        .filteredOn(delivery -> delivery[1].equals("delivered"))
        .isNotEmpty()
        .allMatch(
            delivery -> {
              String recipient = messages.get(Integer.parseInt(delivery[0]))[2];
              int seconds = Integer.parseInt(delivery[2]);
              return encounters.stream()
                  .filter(row -> row[2].equals(recipient) || row[3].equals(recipient))
                  .anyMatch(
                      row ->
                          Integer.parseInt(row[0]) <= seconds
                              && seconds <= Integer.parseInt(row[1]));
            });
  }

  private static List<String[]> readRows(Path file) throws IOException {
    return Files.readAllLines(file).stream().skip(1).map(line -> line.split(",", -1)).toList();
  }

  @Test
  void everyOptionHasACase() {
    List<String> coveredOptions =
        listCases()
            .flatMap(optionCase -> Arrays.stream(optionCase.options().split("[ =]")))
            .toList();

    assertThat(new CommandLine(new ReplayCommand()).getCommandSpec().optionsMap().keySet())
        .allMatch(
            name ->
                coveredOptions.contains(name)
                    || OTHER_OPTIONS.contains(name)
                    || name.startsWith("--adversary"));
  }

  private static void assertUnchangedDelivery(JsonNode report) {
    assertThat(report.at(DELIVERED).asDouble())
        .isCloseTo(defaultReport.at(DELIVERED).asDouble(), within(SHARE_TOLERANCE));
  }

  private static void assertLower(JsonNode report, String pointer, double factor) {
    assertThat(report.requiredAt(pointer).asDouble())
        .as(pointer)
        .isLessThan(factor * defaultReport.requiredAt(pointer).asDouble());
  }

  private static void assertHigher(JsonNode report, String pointer, double factor) {
    assertThat(report.requiredAt(pointer).asDouble())
        .as(pointer)
        .isGreaterThan(factor * defaultReport.requiredAt(pointer).asDouble());
  }

  private JsonNode runReplay(String options) {
    return runReplay(scenario, output, options);
  }

  /** Returns report.json of a run without a violation, in which each village is a zone. */
  private static JsonNode runReplay(Path directory, Path output, String options) {
    List<String> arguments =
        new ArrayList<>(List.of("replay", directory.toString(), "--out=" + output));
    arguments.addAll(List.of("--threads=2", "--set=min_zone_population=1"));
    arguments.addAll(List.of(options.split(" ")));
    StringWriter text = new StringWriter();
    int status =
        Main.execute(
            new PrintWriter(text), new PrintWriter(text), arguments.toArray(String[]::new));
    assertThat(status).as(text.toString()).isZero();
    try {
      return new ObjectMapper().readTree(output.resolve("report.json").toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int getVillage(int phone, int timeSeconds, List<Integer> moverVillages) {
    if (phone == 0) {
      return List.of(0, 1, 2, 3, 2, 1).get(timeSeconds / (4 * 3600) % 6);
    }
    return phone == 1
        ? moverVillages.get(Math.min(timeSeconds / 3600, moverVillages.size() - 1))
        : phone / 4;
  }

  private static void writeScenario(Path directory, List<Integer> moverVillages)
      throws IOException {
    Files.writeString(
        directory.resolve("scenario.toml"),
        """
        duration_s = %d
        message_ttl_s = %d
        measure_from_s = 43200
        measure_to_s = 129600
        links.radio = {bytes_per_s = 2700, mtu_bytes = 255, packet_overhead_bytes = 16, loss = 0.05}
        links.wifi = {bytes_per_s = 99000, mtu_bytes = 1200, packet_overhead_bytes = 60, loss = 0}
        """
            .formatted(DURATION_SECONDS, DURATION_SECONDS / 2));
    List<String> nodes = new ArrayList<>(List.of("node,role,storage_bytes,area,x_m,y_m"));
    List<String> channels = new ArrayList<>(List.of("node_a,node_b"));
    for (int node = 0; node < PHONE_COUNT + VILLAGE_COUNT; node++) {
      int village = node < PHONE_COUNT ? node / 4 : node - PHONE_COUNT;
      nodes.add(
          "%d,%s,4000000,%d,%d,0"
              .formatted(
                  node,
                  node < PHONE_COUNT ? "phone" : "relay",
                  village / 2,
                  village * VILLAGE_SPACING_METRES));
      for (int peer = node + 1; peer < PHONE_COUNT; peer++) {
        channels.add(node + "," + peer);
      }
    }
    List<String> encounters = new ArrayList<>(List.of("start_s,end_s,node_a,node_b,link,x_m,y_m"));
    List<String> messages = new ArrayList<>(List.of("time_s,sender,recipient,size_bytes"));
    Random random = new Random(1);
    for (int time = 0; time < DURATION_SECONDS; time += 50) {
      int phone = random.nextInt(PHONE_COUNT);
      int peer = (phone + 1 + random.nextInt(PHONE_COUNT - 1)) % PHONE_COUNT;
      int village = getVillage(phone, time, moverVillages);
      if (time % 200 == 0 && time < DURATION_SECONDS / 2) {
        messages.add("%d,%d,%d,60".formatted(time, phone, peer));
      }
      boolean withRelay = random.nextInt(16) == 0;
      if (withRelay || getVillage(peer, time, moverVillages) == village) {
        encounters.add(
            "%d,%d,%d,%d,%s,%d,0"
                .formatted(
                    time,
                    time + 30,
                    phone,
                    withRelay ? PHONE_COUNT + village : peer,
                    random.nextInt(4) == 0 ? "wifi" : "radio",
                    village * VILLAGE_SPACING_METRES));
      }
    }
    Files.write(directory.resolve("nodes.csv"), nodes);
    Files.write(directory.resolve("channels.csv"), channels);
    Files.write(directory.resolve("encounters.csv"), encounters);
    Files.write(directory.resolve("messages.csv"), messages);
  }
}
