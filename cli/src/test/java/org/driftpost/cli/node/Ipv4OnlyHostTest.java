package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.Main;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A daemon on a host without IPv6, where the JDK refuses an IPv6 address before any I/O. */
class Ipv4OnlyHostTest {
  @Test
  void ipv6AddressesAreRetriedLikeUnreachableOnes(@TempDir Path root) throws Exception {
    TestNode node = TestNode.create(root, "gateway");
    Files.writeString(root.resolve("key"), "0123456789abcdef");
    try (ServerSocket reserved = new ServerSocket(0)) {
      String toml =
          """
          data_dir = "gateway"
          gateway_key_file = "key"
          gateway_peer = "[::1]:%1$s"
          gpsd = "[::1]:%1$s"
          exit_with_stdin = true
          """;
      Path file =
          Files.writeString(root.resolve("node.toml"), toml.formatted(reserved.getLocalPort()));
      Process daemon =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-Djava.net.preferIPv4Stack=true",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "run",
                  "--config=" + file)
              .redirectError(node.getLogFile().toFile())
              .start();
      try {
        TestNode.waitUntil(
            "the start", () -> Files.readString(node.getLogFile()).contains("API on"));
        // Each attempt counts as about 500 bytes.
        TestNode.waitUntil(
            "a second attempt",
            () -> node.runJson("status").get(0).at("/links/gateway_bytes_today").asLong() > 900);
      } finally {
        daemon.destroyForcibly().waitFor();
      }
    }
    assertThat(node.getLogFile())
        .content()
        .contains("no connection to gpsd")
        .doesNotContain("Exception");
  }
}
