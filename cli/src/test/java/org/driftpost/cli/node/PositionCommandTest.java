package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.demo.DaemonProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PositionCommandTest {
  @TempDir Path root;

  @Test
  void positionMustBeNearARelayAndSurvivesAKill() throws IOException {
    TestNode phone =
        TestNode.create(
            root,
            "phone",
            "--network",
            TestNode.writeNetwork(root, "--set=privacy_delay_seconds=0"));
    phone.checkFailure(1, "km from the nearest relay", "position", "set", "36.68,-3.37");

    try (DaemonProcess daemon = phone.startProcess()) {
      daemon.getStatus();
      phone.run("position", "set", "0,1");
      daemon.kill();
    }

    phone.checkFailure(1, "km from the nearest relay", "position", "set", "36.68,-3.37");
    assertThat(phone.runJson("status").get(0).path("home_zone").isInt()).isTrue();
  }
}
