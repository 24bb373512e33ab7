package org.driftpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class PackagedLauncherTest {
  @ParameterizedTest
  @CsvSource({
    "replay, -XX:MaxRAMPercentage=60, -XX:+ExitOnOutOfMemoryError",
    "worker --threads=2, -XX:MaxRAMPercentage=60, -XX:+ExitOnOutOfMemoryError",
    "network forecast, -XX:MaxRAMPercentage=60, -XX:+ExitOnOutOfMemoryError",
    "staff sync, -XX:InitialRAMPercentage=25, -XX:FreqInlineSize=100",
    "staff key, -XX:MaxNewSize=400m, -Xlog:gc+ergo=off",
    "run, -XX:+UseSerialGC, -Xms16m"
  })
  void commandGetsItsJvmOptions(
      String command, String firstOption, String secondOption, @TempDir Path directory)
      throws Exception {
    Files.createSymbolicLink(directory.resolve("java"), Path.of("/bin/echo"));
    ProcessBuilder builder =
        new ProcessBuilder(("sh ../packaging/debian/driftpost " + command).split(" ", -1));
    builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains(firstOption, secondOption);
  }
}
