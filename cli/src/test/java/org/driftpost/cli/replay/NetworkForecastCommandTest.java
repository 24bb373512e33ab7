package org.driftpost.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class NetworkForecastCommandTest {
  /** Halves the CPU time of a forecast whose links do not matter to the test. */
  private static final String CHEAP_LINKS = "--links=lora-default";

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @BeforeEach
  void createNetwork() throws IOException {
    Path spreadsheet =
        Files.writeString(
            directory.resolve("relays.csv"),
            """
        name,latitude,longitude,workers,adjoining
        Market,-3.370,36.680,6,Ford (12)
        Ford,-3.350,36.700,6,
        <Ridge>,-3.370,36.900,6,Ford (1)
        """);
    assertThat(
            execute(
                "network",
                "create",
                spreadsheet.toString(),
                "--out=" + directory.resolve("net"),
                "--no-encrypt",
                "--set=min_zone_population=1"))
        .isZero();
  }

  @Test
  void forecastCoversEveryVillageAndAVariantWithTheSameMessages() throws IOException {
    assertThat(
            runForecast(
                "--daily-messages=4",
                "--add-courier=market;<ridge>",
                "--add-gateway=Market",
                "--add-gateway=<Ridge>"))
        .as(output::toString)
        .isZero();

    JsonNode report = new ObjectMapper().readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.path("delivery_by_village").findValuesAsText("village"))
        .containsExactlyInAnyOrder("Market", "Ford", "<Ridge>");
    assertThat(report.at("/delivery/all/within_ttl").asDouble()).isGreaterThan(0.5);
    assertThat(report.at("/what_if/delivery/all/offered"))
        .isEqualTo(report.at("/delivery/all/offered"));

    assertThat(report.at("/what_if/gain/all/within_ttl_interval")).hasSize(2);
    assertThat(output.toString())
        .contains("a courier through market, <ridge>; a gateway at Market");
    assertThat(directory.resolve("out/report.html"))
        .content()
        .contains("&lt;Ridge&gt;", "With changes", "synthetic", "ble, also at relays")
        .doesNotContain("<Ridge>");
    assertThat(directory.resolve("out").toFile().list())
        .containsExactlyInAnyOrder("report.html", "report.json");
  }

  @Test
  void orderOfTheRowsGainsNothing() throws IOException {
    List<String> lines = Files.readAllLines(directory.resolve("relays.csv"));
    Collections.reverse(lines.subList(1, lines.size()));
    Path reversed = Files.write(directory.resolve("reversed.csv"), lines);

    assertThat(runForecast(CHEAP_LINKS, "--daily-messages=2", "--relays=" + reversed)).isZero();

    assertThat(output.toString())
        .contains("reversed.csv", "0.0 (0.0 to 0.0) points, which may be chance");
  }

  @Test
  void badVariantIsRefusedBeforeAnyReplay() {
    assertThat(runForecast("--add-courier=Market;Mill")).isEqualTo(1);
    assertThat(output.toString()).contains("no village called \"Mill\"");
    assertThat(runForecast("--add-courier=Market")).isEqualTo(2);
    assertThat(runForecast("--add-gateway=Market")).isEqualTo(2);
    assertThat(runForecast("--add-gateway=Market", "--add-gateway=market")).isEqualTo(2);
    assertThat(directory.resolve("out")).doesNotExist();
  }

  @Test
  void spreadsheetMayRemoveAndRenameTheStopsOfACourier() throws IOException {
    assertThat(
            execute(
                "network",
                "enroll",
                "--courier=bus",
                "--network-dir=" + directory.resolve("net"),
                "--out=" + directory.resolve("bus.code"),
                "--route",
                "Market",
                "<Ridge>",
                "Ford"))
        .as(output::toString)
        .isZero();
    Path variant =
        Files.writeString(
            directory.resolve("variant.csv"),
            """
        name,latitude,longitude,workers,adjoining
        Market,-3.370,36.680,6,Bridge (12)
        Bridge,-3.350,36.700,6,
        """);

    assertThat(runForecast(CHEAP_LINKS, "--daily-messages=1", "--relays=" + variant))
        .as(output::toString)
        .isZero();

    JsonNode report = new ObjectMapper().readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.at("/what_if/delivery_by_village").findValuesAsText("village"))
        .containsExactlyInAnyOrder("Market", "Bridge");
  }

  @Test
  void cutOffVillageIsNamedAndOneWithoutWorkersHasNoMessages() throws IOException {
    Path spreadsheet = directory.resolve("relays.csv");
    Files.writeString(spreadsheet, "Pass,-3.45,36.68,0,Market (0)\n", StandardOpenOption.APPEND);
    execute(
        "network",
        "update",
        spreadsheet.toString(),
        "--yes",
        "--network-dir=" + directory.resolve("net"));

    assertThat(runForecast(CHEAP_LINKS, "--daily-messages=2")).as(output::toString).isZero();

    JsonNode report = new ObjectMapper().readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.at("/delivery_by_village/3/village").asText()).isEqualTo("Pass");
    assertThat(report.at("/delivery_by_village/3/offered").asInt(-1)).isZero();
    assertThat(report.path("assumptions").toString()).contains("and 0% beyond it");
    assertThat(output.toString()).contains("Cut off from the rest of the network: Pass.");
  }

  @Test
  void summaryNamesAVillageThatTheChangesCutOff() throws IOException {
    String rows = Files.readString(directory.resolve("relays.csv"));
    Path variant =
        Files.writeString(directory.resolve("variant.csv"), rows.replace("Ford (1)", "Ford (0)"));

    assertThat(runForecast(CHEAP_LINKS, "--daily-messages=2", "--relays=" + variant)).isZero();

    assertThat(output.toString())
        .contains("Your changes cut off: <Ridge>.")
        .doesNotContain("No village");
  }

  @Test
  void closedRouteIsBlamedAndNoRoadThatIsNotListed() throws IOException {
    Path spreadsheet = directory.resolve("relays.csv");
    Files.writeString(spreadsheet, Files.readString(spreadsheet).replace("Ford (1)", "Market (0)"));
    execute(
        "network",
        "update",
        "" + spreadsheet,
        "--yes",
        "--network-dir=" + directory.resolve("net"));

    assertThat(runForecast(CHEAP_LINKS, "--daily-messages=4")).isZero();

    assertThat(output.toString())
        .contains(
            "1 listed, 0 added from positions, 1 closed",
            "The closed route <Ridge> – Market holds");
    assertThat(directory.resolve("out/report.html"))
        .content()
        .contains("<td>closed")
        .doesNotContain("not listed");
  }

  @Test
  void interruptedForecastLeavesNoScenario() throws Exception {
    File out = directory.resolve("out").toFile();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "network",
                "forecast",
                "--network-dir=" + directory.resolve("net"),
                "--out=" + out,
                "--threads=1",
                "--daily-messages=1000")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      TestNode.waitUntil(
          "a scenario",
          () ->
              out.exists()
                  && Stream.of(out.listFiles())
                      .anyMatch(file -> new File(file, "scenario.toml").exists()));
    } finally {
      process.destroy();
      process.waitFor();
    }

    assertThat(out).isEmptyDirectory();
  }

  @Test
  void mapShowsEnrolledGateways() {
    String networkOption = "--network-dir=" + directory.resolve("net");
    execute(
        "network",
        "enroll",
        "--courier=mast",
        "--gateway",
        networkOption,
        "--out=" + directory.resolve("mast.code"),
        "--route",
        "Ford");

    assertThat(directory.resolve("net/zones.html")).content().contains("Gateway at Ford");
  }

  private int runForecast(String... options) {
    return execute(
        Stream.concat(
                Stream.of(
                    "network",
                    "forecast",
                    "--network-dir=" + directory.resolve("net"),
                    "--out=" + directory.resolve("out")),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private int execute(String... arguments) {
    return Main.execute(new PrintWriter(output, true), new PrintWriter(output, true), arguments);
  }
}
