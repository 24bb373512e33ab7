package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An alarm on a full disk, and under an untrusted clock. */
class AlarmLimitsTest {
  @TempDir Path root;

  private TestNode nurse;

  @BeforeEach
  void chooseRecipient() {
    nurse = TestNode.create(root, "nurse");
    nurse.connectTo(TestNode.create(root, "clinic"));
    nurse.run("alarm", "recipients", "clinic");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void alarmIsStoredOnAFullDiskThatRefusesAMessage() throws Exception {
    Files.createDirectory(root.resolve("disk"));
    String mount = "mount -t tmpfs -o size=16m tmpfs disk";
    assumeTrue(
        runInMountNamespace(mount + " && echo mounted").contains("mounted"),
        "needs user namespaces");

    // The store deletes its own reserve at the first failed write, and another program takes that
    // space.
    String output =
        runInMountNamespace(
            mount
                + """
                ; cp -a nurse disk/; export DRIFTPOST_DATA_DIR=disk/nurse
                "$@" clock set
                rm -f disk/nurse/store/reserve; cat /dev/zero >disk/filler
                "$@" send clinic ordinary
                "$@" alarm raise fallen
                "$@" outbox --json
                """);

    assertThat(output)
        .contains("The disk is full", "\"text\":\"fallen\"")
        .doesNotContain("NOT SENT", "\"queued_reason\":\"store_full\"");
  }

  @Test
  void reserveExistsWhileRecipientsAreChosen() {
    Path reserve = nurse.directory().resolve("alarm-reserve");
    nurse.tryRun("alarm", "raise", "fallen");
    assertThat(reserve).isNotEmptyFile();

    nurse.run("alarm", "recipients", "--clear");
    assertThat(reserve).doesNotExist();

    nurse.run("alarm", "recipients", "clinic");
    nurse.run("wipe", "--yes");
    assertThat(reserve).doesNotExist();
  }

  @Test
  void refusalForTheClockSaysThatNothingWasSentAndWhatToDo() throws Exception {
    nurse.resetClockToEpoch();

    TestNode.Result result = nurse.tryRun("alarm", "raise", "fallen");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.err()).contains("NOT SENT", "get help another way", "driftpost clock set");
  }

  /** Returns the output of {@code script}, whose arguments are the command that runs Driftpost. */
  private String runInMountNamespace(String script) throws Exception {
    Process process =
        new ProcessBuilder(
                "env",
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                script,
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName())
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }
}
