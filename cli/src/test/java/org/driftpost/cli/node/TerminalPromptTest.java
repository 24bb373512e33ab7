package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Commands on a pseudo-terminal, which util-linux's script provides. */
@EnabledOnOs(OS.LINUX)
class TerminalPromptTest {
  @TempDir Path root;

  @Test
  void newDirectoriesAreEncryptedByDefault() throws Exception {
    Files.writeString(
        root.resolve("relays.csv"), "name,lat,lon,workers\nwest,0,0,200\neast,0,1,200");
    assertThat(runAtTerminal(0, "network create relays.csv --out net", "first", "first"))
        .contains("Choose a passphrase");
    assertThat(root.resolve("net/operator.json")).content().contains("sealed");

    assertThat(
            runAtTerminal(
                0,
                "init --network net/network.dpn --data-dir phone",
                "first",
                "second",
                "second",
                "No"))
        .contains("Choose a passphrase", "Carry messages between villages?");
    Path passphrase = Files.writeString(root.resolve("passphrase"), "second");
    assertThat(new TestNode(root.resolve("phone")).run("status", "--passphrase-file=" + passphrase))
        .contains(", encrypted", "travel:  private");
  }

  @Test
  void wipeNeedsTheWholeWordYes() throws Exception {
    TestNode node = TestNode.create(root, "phone");
    assertThat(runAtTerminal(1, "wipe --data-dir phone", "y")).contains("nothing was erased");
    runAtTerminal(0, "wipe --data-dir phone", "YES");
    assertThat(node.directory().resolve("store")).doesNotExist();
  }

  @Test
  void newPassphraseWithAnUndecodableByteIsRefused() throws Exception {
    assertThat(runAtTerminal(1, "init --encrypt --data-dir phone", "\uFFFD", "\uFFFD"))
        .contains("not UTF-8");
    assertThat(root.resolve("phone")).doesNotExist();
  }

  private String runAtTerminal(int expectedStatus, String arguments, String... answers)
      throws Exception {
    Path outputFile = root.resolve("output");
    String command = "\"$JAVA\" " + Main.class.getName() + " " + arguments;
    ProcessBuilder builder = new ProcessBuilder("script", "-qec", command, "/dev/null");
    builder.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().remove("DRIFTPOST_PASSPHRASE");
    Process process = builder.directory(root.toFile()).redirectOutput(outputFile.toFile()).start();
    try (Writer input = process.outputWriter(UTF_8)) {
      input.append(String.join("\n", answers)).append('\n').flush();
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).as(Files.readString(outputFile)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    String output = Files.readString(outputFile);
    assertThat(process.exitValue()).as(output).isEqualTo(expectedStatus);
    return output;
  }
}
