package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class BatchTest {
  private static final int MESSAGE_COUNT = 20;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);

  @Test
  void sendsShareOneSyncAndSurvivePowerLoss() {
    MemoryStorage storage = createStorage(1_000_000);
    Messenger messenger = openMessenger(storage);
    List<Long> ids = new ArrayList<>();
    long syncCount = storage.getSyncCount();

    messenger.runBatch(() -> sendMessages(messenger, MESSAGE_COUNT, ids));

    assertThat(storage.getSyncCount() - syncCount).isEqualTo(1);
    sendMessages(messenger, 1, ids);
    assertThat(listIdsAfterPowerLoss(storage)).isEqualTo(ids);
  }

  @Test
  void failureAtAnyWriteOrSyncIsReportedAndKeepsAPrefix() {
    MemoryStorage original = createStorage(48_000);
    boolean failed = true;
    for (int operationCount = 0; failed; operationCount++) {
      MemoryStorage storage = original.copy();
      Messenger messenger = openMessenger(storage);
      List<Long> ids = new ArrayList<>();
      storage.failAfter(operationCount);
      try {
        messenger.runBatch(() -> sendMessages(messenger, MESSAGE_COUNT, ids));
        failed = false;
      } catch (StorageException e) {
        assertThat(e).hasMessageContaining("Storage failed");
      }
      List<Long> storedIds = listIdsAfterPowerLoss(storage);
      int commonCount = failed ? Math.min(ids.size(), storedIds.size()) : MESSAGE_COUNT;
      assertThat(storedIds.subList(0, commonCount)).isEqualTo(ids.subList(0, commonCount));
    }
  }

  @Test
  void batchStoresAsManyMessagesAsSingleSendsAndCommitsThemAfterARefusal() {
    MemoryStorage storage = createStorage(100_000);
    Messenger single = openMessenger(storage.copy());
    List<Long> singleIds = new ArrayList<>();
    assertThatThrownBy(() -> sendMessages(single, 10_000, singleIds))
        .isInstanceOf(RefusedException.class);

    Messenger messenger = openMessenger(storage);
    List<Long> ids = new ArrayList<>();
    assertThatThrownBy(() -> messenger.runBatch(() -> sendMessages(messenger, 10_000, ids)))
        .isInstanceOf(RefusedException.class);

    assertThat(listIdsAfterPowerLoss(storage)).isEqualTo(ids).hasSameSizeAs(singleIds);
  }

  private MemoryStorage createStorage(int capacityBytes) {
    TestDevice alice = network.addDevice(Role.PHONE, 0, capacityBytes, NodeListener.NONE);
    network.connect(alice, "alice", network.addPhone(0), "bob");
    return alice.storage;
  }

  private Messenger openMessenger(MemoryStorage storage) {
    return Node.open(new Platform(storage, network.clock, network.random, NodeListener.NONE))
        .getMessenger();
  }

  private List<Long> listIdsAfterPowerLoss(MemoryStorage storage) {
    storage.losePower();
    return openMessenger(storage).listOutbox(null, Integer.MAX_VALUE).stream()
        .map(SentMessage::id)
        .toList();
  }

  private static void sendMessages(Messenger messenger, int messageCount, List<Long> ids) {
    for (int index = 0; index < messageCount; index++) {
      ids.add(messenger.send("bob", new byte[100], 3600, null));
    }
  }
}
