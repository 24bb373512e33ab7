package org.driftpost.daemon.serial;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The external programs that stand in for radio hardware. */
final class Programs {
  private Programs() {}

  /** Skips the test unless {@code name} is on the PATH, or fails it if {@code CI} is true. */
  static void assumeInstalled(String name) {
    boolean installed =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
    String message = name + " is not installed";
    assertTrue(installed || !"true".equals(System.getenv("CI")), message);
    assumeTrue(installed, message);
  }

  /** Connects a new pseudo-terminal at {@code device} to another address of socat. */
  static Process startTerminal(Path device, String otherAddress) throws IOException {
    return new ProcessBuilder("socat", formatTerminal(device), otherAddress)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  static String formatTerminal(Path device) {
    return "PTY,rawer,link=" + device;
  }

  static void stopProcess(Process process) {
    process.destroy();
    process.onExit().join();
  }
}
