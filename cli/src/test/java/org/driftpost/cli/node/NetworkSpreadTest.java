package org.driftpost.cli.node;

import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkSpreadTest {
  @TempDir Path root;

  @Test
  @SuppressWarnings("try") // The daemons only have to run.
  void nodeThatGetsNoCallPassesAnUpdateToAPeerInRange() throws Exception {
    NetworkFile original =
        new NetworkBuilder(new byte[32], new byte[32])
            .set(Setting.PRIVACY_DELAY_SECONDS, 0)
            .build();
    String networkPath = Files.write(root.resolve("network.dpn"), original.encode()).toString();
    TestNode source = TestNode.create(root, "source", "--network", networkPath);
    TestNode middle = TestNode.create(root, "middle", "--network", networkPath);
    TestNode last = TestNode.create(root, "last", "--network", networkPath);
    Position position = original.getProjection().toPosition(0, 0);
    NetworkFile update =
        NetworkBuilder.startUpdate(new byte[32], original)
            .addRelay(new RelaySite("west", position, 200), 0)
            .build();
    source.run(
        "network", "install", Files.write(root.resolve("update.dpn"), update.encode()).toString());

    try (Daemon lastDaemon = last.startDaemon();
        Daemon middleDaemon = middle.startDaemon(lastDaemon)) {
      TestNode.waitUntil(
          "the first encounter",
          () -> last.runJson("status").get(0).at("/counters/encounters").asInt() > 0);
      try (Daemon sourceDaemon = source.startDaemon(middleDaemon)) {
        TestNode.waitUntil(
            "the update", () -> last.listField("network_serial_number", "status").contains("2"));
      }
    }
  }
}
