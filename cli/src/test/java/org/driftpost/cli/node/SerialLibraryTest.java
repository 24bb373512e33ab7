package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SerialLibraryTest {
  @Test
  void daemonTouchesNothingAtThePathsThatOtherAccountsCanWrite(@TempDir Path root)
      throws Exception {
    TestNode node = TestNode.create(root, "phone");
    Path shared = root.resolve("shared");
    Path planted = Files.createDirectories(shared.resolve("jSerialComm/planted"));
    Process daemon =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Djava.io.tmpdir=" + shared,
                "-Duser.home=" + shared,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "run",
                "--exit-with-stdin",
                "--data-dir=" + node.directory(),
                "--serial=" + Files.createFile(root.resolve("modem")),
                "--radio-bit-rate=9600",
                "--duty-cycle=100")
            .redirectErrorStream(true)
            .redirectOutput(node.getLogFile().toFile())
            .start();
    try {
      TestNode.waitUntil(
          "the library's answer",
          () -> !daemon.isAlive() || Files.readString(node.getLogFile()).contains("errno"));
      assertThat(node.getLogFile()).content().contains("not a serial port");
    } finally {
      daemon.destroyForcibly().waitFor();
    }
    assertThat(shared.resolve("jSerialComm").toFile().listFiles())
        .containsExactly(planted.toFile());
    assertThat(shared.toFile().list()).noneMatch(name -> name.matches("(driftpost|\\.jSerial).*"));
  }
}
