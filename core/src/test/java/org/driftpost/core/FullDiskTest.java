package org.driftpost.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of state on a full disk need more space in all than the reserve has. */
class FullDiskTest {
  private static final int MESSAGE_COUNT = 10_000;

  private static final TestDevice ORIGINAL = createDeviceWithBacklog();

  private final TestDevice office = new TestDevice(ORIGINAL, 1);

  FullDiskTest() {
    office.storage.setLimitBytes(office.storage.getTotalBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500, Integer.MAX_VALUE})
  void receiveReturnsTheWholeBacklog(int maxCount) {
    int receivedCount = 0;
    for (int count; (count = office.node.getMessenger().receive(maxCount).size()) > 0; ) {
      receivedCount += count;
    }

    assertThat(receivedCount).isEqualTo(MESSAGE_COUNT);
    assertDeletionSucceeds();
  }

  @Test
  void wholeConversationCanBeMarkedRead() {
    office.node.getMessenger().markRead(getContactId(), null);

    assertThat(office.node.getMessenger().getUnreadCount()).isZero();
    assertDeletionSucceeds();
  }

  @Test
  void cursorsDoNotUseUpTheReserve() {
    office.storage.setLimitBytes(Long.MAX_VALUE - 1);
    office.node.getMessenger().setCursor("reader", 0);
    office.storage.setLimitBytes(office.storage.getTotalBytes());

    for (ReceivedMessage message : office.node.getMessenger().listInbox(null, 4000)) {
      office.node.getMessenger().setCursor("reader", message.sequenceNumber());
    }

    assertDeletionSucceeds();
  }

  private void assertDeletionSucceeds() {
    office.restart();
    office.node.getMessenger().deleteConversation(getContactId());
    assertThat(office.storage.containsBytes("report".getBytes(UTF_8))).isFalse();
  }

  private long getContactId() {
    return Objects.requireNonNull(office.node.getMessenger().findContact("worker")).id();
  }

  private static TestDevice createDeviceWithBacklog() {
    TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
    TestDevice office = network.addDevice(Role.PHONE, 0, 64_000_000, NodeListener.NONE);
    TestDevice worker = network.addDevice(Role.PHONE, 0, 64_000_000, NodeListener.NONE);
    office.storage.setLimitBytes(Long.MAX_VALUE - 1);
    network.connect(office, "office", worker, "worker");
    for (int i = 1; i <= MESSAGE_COUNT; i++) {
      worker.send("office", "report");
      if (i % 200 == 0) {
        network.meet(office, worker);
      }
    }
    office.node.close();
    return office;
  }
}
