package org.driftpost.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion that meets a full disk or a crash never hides a message and keeps its text. */
class ErasureFaultTest {
  private static final String TEXT = "the meeting is at the mill";

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice alice = network.addPhone(0);
  private final long messageId;

  ErasureFaultTest() {
    alice.storage.setLimitBytes(Long.MAX_VALUE - 1);
    alice.node.getMessenger().createInvitation("bob");
    alice.node.runDueTasks();
    messageId = alice.send("bob", TEXT);
    for (int i = 0; i < 50; i++) {
      alice.send("bob", IncompressibleText.createString(200));
    }
  }

  @Test
  void deletionOnAFullDiskUsesTheReserveAtOnce() {
    alice.storage.setLimitBytes(alice.storage.getTotalBytes());
    alice.node.getMessenger().deleteMessage(messageId);
    assertThat(isOnDisk(alice)).isFalse();
  }

  @Test
  void repeatedDeletionFailsUntilTheTextIsErased() throws Exception {
    alice.storage.delete("reserve");
    alice.restart();
    alice.storage.setLimitBytes(alice.storage.getTotalBytes() + 1000);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> alice.node.getMessenger().deleteMessage(messageId))
          .isInstanceOf(StorageException.class);
    }
    alice.node.runDueTasks();
    assertThat(alice.node.getMessenger().listOutbox(null, 100)).hasSize(50);

    alice.storage.setLimitBytes(Long.MAX_VALUE);
    assertThatThrownBy(() -> alice.node.getMessenger().deleteMessage(messageId))
        .isInstanceOf(RefusedException.class);
    assertThat(isOnDisk(alice)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextRunFinishesADeletionThatWasInterruptedAtAnyWrite(boolean isDaemon) {
    Throwable failure;
    int operationCount = 0;
    do {
      TestDevice device = new TestDevice(alice, operationCount);
      device.storage.failAfter(operationCount++);
      failure = catchThrowable(() -> device.node.getMessenger().deleteMessage(messageId));
      device.restartAfterPowerLoss();
      if (isDaemon) {
        device.node.runDueTasks();
      } else {
        device.node.close();
      }
      assertThat(isOnDisk(device))
          .isEqualTo(device.node.getMessenger().findSentMessage(messageId) != null);
    } while (failure instanceof StorageException);
    assertThat(failure).isNull();
    assertThat(operationCount).isGreaterThan(3);
  }

  private static boolean isOnDisk(TestDevice device) {
    return device.storage.containsBytes(TEXT.getBytes(UTF_8));
  }
}
