package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.daemon.serial.RadioNode.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real software modems, each of which hears the audio that the other writes to a file. */
class DirewolfTest {
  /** 20 ms of 16-bit samples at 48 kHz. */
  private static final byte[] SILENCE = new byte[1920];

  private final List<Process> processes = new ArrayList<>();
  private final ExecutorService audioThreads = Executors.newCachedThreadPool();

  @TempDir Path directory;

  @AfterEach
  void stopModems() {
    audioThreads.shutdownNow();
    processes.forEach(Programs::stopProcess);
  }

  @Test
  void deliversFullSizeMessagesInBothDirections() throws Exception {
    Programs.assumeInstalled("socat");
    Programs.assumeInstalled("direwolf");
    startModem("a", "b");
    startModem("b", "a");
    try (RadioNode first = openNode("a");
        RadioNode second = openNode("b")) {
      first.send("a".repeat(230));
      second.send("b".repeat(230));
      waitUntil(() -> !first.listInbox().isEmpty() && !second.listInbox().isEmpty());
      assertThat(first.listInbox()).containsExactly("b".repeat(230));
      assertThat(second.listInbox()).containsExactly("a".repeat(230));
    }
  }

  private RadioNode openNode(String name) throws IOException {
    return new RadioNode(
        directory.resolve(name),
        directory.resolve(name + ".tty"),
        RadioSettings.Protocol.KISS,
        name.equals("a"));
  }

  private void startModem(String name, String peerName) throws Exception {
    Path modemPort = directory.resolve(name + ".modem");
    processes.add(
        Programs.startTerminal(
            directory.resolve(name + ".tty"), Programs.formatTerminal(modemPort)));
    waitUntil(() -> Files.exists(modemPort));
    Path audioSettings =
        Files.writeString(
            directory.resolve(name + ".alsa"),
            "pcm.recorder { type file; slave.pcm { type null }; format raw; file \"%s\" }%n"
                .formatted(directory.resolve(name + ".raw")));
    // Port 0 turns off the network listeners, which would bind every interface.
    Path settings =
        Files.writeString(
            directory.resolve(name + ".conf"),
            """
            ADEVICE stdin recorder
            ARATE 48000
            MODEM 9600
            FULLDUP ON
            TXDELAY 5
            AGWPORT 0
            KISSPORT 0
            SERIALKISS %s 115200
            """
                .formatted(directory.relativize(modemPort)));
    Path log = directory.resolve(name + ".log");
    ProcessBuilder builder =
        new ProcessBuilder("direwolf", "-t", "0", "-c", settings.getFileName().toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("ALSA_CONFIG_PATH", audioSettings.toString());
    Process modem = builder.start();
    processes.add(0, modem);
    audioThreads.execute(
        () -> copyAudio(directory.resolve(peerName + ".raw"), modem.getOutputStream()));
  }

  private static void copyAudio(Path source, OutputStream target) {
    try {
      waitUntil(() -> Files.exists(source));
      try (InputStream input = Files.newInputStream(source)) {
        int idleCount = 0;
        while (true) {
          // A pause in the writer's output must not put silence inside a frame.
          idleCount = input.transferTo(target) > 0 ? 0 : idleCount + 1;
          if (idleCount > 2) {
            target.write(SILENCE);
          }
          target.flush();
          Thread.sleep(20);
        }
      }
    } catch (Exception expected) {
      // The test has ended, and has interrupted this thread or stopped the modem.
    }
  }
}
