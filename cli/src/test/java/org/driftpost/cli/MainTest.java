package org.driftpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  @Test
  void nodeCommandsRunWithoutTheReplayClasses(@TempDir Path root) throws Exception {
    String classPath = createClassPathWithoutReplay(root.resolve("classes"));

    assertThat(runMain(classPath, 0, "--help")).contains("invite").doesNotContain("replay");
    runMain(classPath, 0, "init", "--data-dir=" + root.resolve("node"));
    assertThat(runMain(classPath, 1, "replay")).contains("needs the driftpost-replay package");
    assertThat(runMain(classPath, 1, "network", "forecast", "--out", "forecast"))
        .contains("needs the driftpost-replay package");
    assertThat(TestNode.execute("--help").out()).contains("invite", "replay", "scenario");
  }

  private static String createClassPathWithoutReplay(Path copy) throws Exception {
    Path classes = Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.map(classes::relativize).toList()) {
        if (!file.toString().matches(".*(/replay|ScenarioCommand|SimulateCommand).*")) {
          Files.copy(classes.resolve(file), copy.resolve(file));
        }
      }
    }
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !entry.matches(".*/replay/target/.*"))
        .map(entry -> Path.of(entry).equals(classes) ? copy.toString() : entry)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static String runMain(String classPath, int expectedStatus, String... arguments)
      throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(java, "-cp", classPath, Main.class.getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
    return output;
  }
}
