package org.driftpost.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent visits to a relay whose log exceeds one Bluetooth stream must commute. */
class RelayVisitDeterminismTest {
  private static final int DURATION_SECONDS = 50_000;

  @TempDir Path directory;

  @Test
  void threadCountDoesNotChangeTheDeliveries() throws IOException {
    Path scenario = directory.resolve("scenario");
    runCommand(
        "scenario",
        "generate",
        "--profile=highlands",
        "--scale=0.02",
        "--seed=7",
        "--out=" + scenario);
    Path settings = scenario.resolve("scenario.toml");
    Files.writeString(
        settings,
        Files.readString(settings)
            .replaceAll("(?m)^(duration_s|measure_to_s) = .*", "$1 = " + DURATION_SECONDS)
            .replaceAll("(?m)^measure_from_s = .*", "measure_from_s = 0"));

    Path expected = replayScenario(scenario, 2);

    assertThat(expected).content().contains(",delivered,");
    assertThat(replayScenario(scenario, 16)).hasSameBinaryContentAs(expected);
  }

  private Path replayScenario(Path scenario, int threadCount) {
    Path output = directory.resolve("output-" + threadCount);
    runCommand(
        "replay",
        scenario.toString(),
        "--seed=7",
        "--hardware=android",
        "--threads=" + threadCount,
        "--out=" + output);
    return output.resolve("deliveries.csv");
  }

  private static void runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitStatus = Main.execute(writer, writer, arguments);
    assertThat(exitStatus).as(output.toString()).isZero();
  }
}
