package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.demo.DaemonProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three daemon processes, of which the two phones never run at the same time. */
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
      aDaemon.meetPeer(relayDaemon.getListenAddress());
      TestNode.waitUntil("handoff", () -> a.listField("state", "outbox").equals(List.of("sent")));
      relayDaemon.kill();
    }

    try (DaemonProcess relayDaemon = relay.startProcess()) {
      String relayAddress = relayDaemon.getListenAddress();
      try (DaemonProcess bDaemon = b.startProcess("--peer", relayAddress)) {
        var received = b.runJson("receive", "--wait", "2m");
        assertThat(received).hasSize(1);
        assertThat(received.get(0).path("id").asText()).isEqualTo(id);
        assertThat(received.get(0).path("from").asText()).isEqualTo("a");
        assertThat(received.get(0).path("text").asText()).isEqualTo(text);
        TestNode.waitUntil(
            "the receipt leaves",
            () -> bDaemon.getStatus().path("counters").path("receipts_sent").asInt() > 0);
        bDaemon.meetPeer(relayAddress);
        bDaemon.meetPeer(relayAddress);
        bDaemon.kill();
      }
      assertThat(b.run("receive")).isEmpty();
      assertThat(b.listField("id", "inbox")).containsExactly(id);

      try (DaemonProcess aDaemon = a.startProcess("--peer", relayAddress)) {
        aDaemon.getStatus();
        TestNode.waitUntil(
            "receipt", () -> a.listField("state", "outbox").equals(List.of("delivered")));
      }
    }
  }
}
