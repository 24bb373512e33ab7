package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.driftpost.cli.demo.DaemonProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three daemon processes, of which the two phones never meet. */
class RelayedDeliveryTest {
  @TempDir Path root;

  @Test
  void messageSurvivesKilledRelayArrivesOnceAndIsConfirmed() throws Exception {
    TestNode a = TestNode.create(root, "a");
    TestNode b = TestNode.create(root, "b");
    TestNode relay = TestNode.create(root, "relay", "--role", "relay");
    a.connectTo(b);
    String text = "я".repeat(115);
    String id;

    try (DaemonProcess relayDaemon = relay.startProcess();
        DaemonProcess aDaemon = a.startProcess()) {
      aDaemon.getStatus();
      id = a.run("send", "b", text);
      assertThat(a.listField("state", "outbox")).containsExactly("queued");
      aDaemon.setPeers(relayDaemon.getListenAddress());
      a.waitForOutbox("sent");
      TestNode.waitUntil(
          "the relay holds the handshake and the message",
          () -> relayDaemon.getStatus().path("envelope_count").asInt() >= 2);
      relayDaemon.kill();
    }

    try (DaemonProcess relayDaemon = relay.startProcess();
        DaemonProcess bDaemon = b.startProcess()) {
      String relayAddress = relayDaemon.getListenAddress();
      bDaemon.setPeers(relayAddress);
      var received = b.runJson("receive", "--wait", "2m");
      assertThat(received).hasSize(1);
      assertThat(received.get(0).path("id").asText()).isEqualTo(id);
      assertThat(received.get(0).path("from").asText()).isEqualTo("a");
      assertThat(received.get(0).path("text").asText()).isEqualTo(text);

      try (DaemonProcess aDaemon = a.startProcess("--peer", relayAddress)) {
        aDaemon.getStatus();
        a.waitForOutbox("delivered");
      }
      bDaemon.kill();
    }
    assertThat(b.run("receive")).isEmpty();
    assertThat(b.listField("id", "inbox")).containsExactly(id);
  }
}
