package org.driftpost.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Objects;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion of many messages on a full disk leaves the space for its own compaction. */
class BulkDeletionTest {
  private static final long STORAGE_BYTES = 64_000_000;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice alice = addPhone();
  private final TestDevice bob = addPhone();
  private final TestDevice carol = addPhone();

  BulkDeletionTest() {
    alice.storage.setLimitBytes(Long.MAX_VALUE - 1);
    network.connect(alice, "alice", bob, "bob");
    network.connect(alice, "alice", carol, "carol");
  }

  @ParameterizedTest
  @CsvSource({"300, false", "700, false", "3000, false", "3000, true", "5000, true", "9000, true"})
  void queuedConversationIsErased(int messageCount, boolean removesContact) {
    queueMessages(messageCount);
    long contactId = getContactId(alice, "bob");
    fillDisk(alice);

    if (removesContact) {
      alice.node.getMessenger().removeContact("bob");
      assertThat(alice.node.getMessenger().findContact("bob")).isNull();
    }
    alice.node.getMessenger().deleteConversation(contactId);

    assertThat(isOnDisk(alice, "to bob")).isFalse();
    alice.restart();
    assertThat(alice.node.getMessenger().listOutbox(null, 10_000)).hasSize(messageCount);
    alice.node.getMessenger().deleteConversation(getContactId(alice, "carol"));
    assertThat(isOnDisk(alice, "to carol")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receivedMessagesAreErased(boolean byRetention) {
    for (int round = 0; round < 50; round++) {
      for (int i = 0; i < 50; i++) {
        bob.send("alice", "from bob");
        carol.send("alice", "from carol");
      }
      network.meet(alice, bob);
      network.meet(alice, carol);
    }
    assertThat(alice.node.getMessenger().listInbox(null, 10_000)).hasSize(5000);
    network.clock.advanceSeconds(2L * Durations.DAY_SECONDS);
    alice.node.runDueTasks();
    fillDisk(alice);

    if (byRetention) {
      alice.node.getMessenger().setRetentionDays(1);
    } else {
      alice.node.getMessenger().deleteConversation(getContactId(alice, "bob"));
    }

    assertThat(isOnDisk(alice, "from bob")).isFalse();
    assertThat(isOnDisk(alice, "from carol")).isEqualTo(!byRetention);
  }

  @Test
  void interruptedDeletionCanBeRepeatedOnTheFullDisk() {
    queueMessages(300);
    long contactId = getContactId(alice, "bob");
    Throwable failure;
    int operationCount = 0;
    do {
      TestDevice device = new TestDevice(alice, operationCount);
      fillDisk(device);
      device.storage.failAfter(operationCount);
      operationCount += 1 + operationCount / 4;
      failure = catchThrowable(() -> device.node.getMessenger().deleteConversation(contactId));
      device.restartAfterPowerLoss();
      device.node.getMessenger().deleteConversation(contactId);
      assertThat(isOnDisk(device, "to bob")).isFalse();
      assertThat(device.node.getMessenger().listOutbox(null, 10_000)).hasSize(300);
    } while (failure instanceof StorageException);
    assertThat(failure).isNull();
  }

  @Test
  void deletionOnAFullDiskLeavesNoGapAtTheRecipient() {
    queueMessages(700);
    fillDisk(alice);
    alice.node.getMessenger().deleteConversation(getContactId(alice, "bob"));
    alice.storage.setLimitBytes(Long.MAX_VALUE - 1);
    alice.restart();

    alice.send("bob", "next");
    for (int hour = 0; hour < 12; hour++) {
      alice.node.runDueTasks();
      network.meet(alice, bob);
      network.clock.advanceSeconds(Durations.HOUR_SECONDS);
    }

    assertThat(
            bob.node
                .getMessenger()
                .listConversation(getContactId(bob, "alice"), null, false, 10)
                .items())
        .hasSize(1);
    assertThat(bob.receiveTexts()).containsExactly("next");
  }

  private TestDevice addPhone() {
    return network.addDevice(Role.PHONE, 0, STORAGE_BYTES, NodeListener.NONE);
  }

  private void queueMessages(int messageCount) {
    for (int i = 0; i < messageCount; i++) {
      alice.send("bob", "to bob");
      alice.send("carol", "to carol");
    }
  }

  private static void fillDisk(TestDevice device) {
    device.storage.setLimitBytes(device.storage.getTotalBytes());
  }

  private static long getContactId(TestDevice device, String name) {
    return Objects.requireNonNull(device.node.getMessenger().findContact(name)).id();
  }

  private static boolean isOnDisk(TestDevice device, String text) {
    return device.storage.containsBytes(text.getBytes(UTF_8));
  }
}
