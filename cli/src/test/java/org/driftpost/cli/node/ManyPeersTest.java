package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyPeersTest {
  private static final int PHONE_COUNT = 45;

  @TempDir Path root;

  @Test
  void everyPhoneIsServedAlthoughNoneLeaves() throws Exception {
    TestNode hub = TestNode.create(root, "hub");
    List<TestNode> phones = new ArrayList<>();
    for (int i = 0; i < PHONE_COUNT; i++) {
      TestNode phone = TestNode.create(root, "phone" + i);
      phone.connectTo(hub);
      phone.run("send", "hub", "from " + i);
      phones.add(phone);
    }
    List<Daemon> daemons = new ArrayList<>(List.of(hub.startDaemon()));
    try {
      for (TestNode phone : phones) {
        daemons.add(phone.startDaemon(daemons.get(0)));
      }
      long startNanos = System.nanoTime();
      TestNode.waitUntil("all messages", () -> hub.runJson("inbox").size() >= PHONE_COUNT);
      System.out.printf(
          "All served %.1f s after the last start%n", (System.nanoTime() - startNanos) / 1e9);
      assertThat(hub.listField("text", "inbox")).hasSize(PHONE_COUNT).doesNotHaveDuplicates();
    } finally {
      daemons.forEach(Daemon::close);
    }
  }
}
