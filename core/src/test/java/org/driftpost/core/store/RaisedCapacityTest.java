package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.junit.jupiter.api.Test;

class RaisedCapacityTest {
  private static final int OLD_BYTES = 32_000;
  private static final int NEW_BYTES = 200_000;

  private final MemoryStorage storage = new MemoryStorage();

  @Test
  void fullStoreTakesMoreRecordsThanItsOldCapacityHadIds() {
    RecordStore store = RecordStore.create(storage, OLD_BYTES, 1, NodeListener.NONE);
    fillStore(store);
    store.raiseCapacity(NEW_BYTES);
    storage.losePower();

    int recordCount = fillStore(openStore());

    assertThat(recordCount).isGreaterThan(OLD_BYTES / EntryFormat.PUT_OVERHEAD_BYTES);
    assertThat(openStore().listIds(RecordType.INBOX)).hasSize(recordCount);
    assertThat(openStore().getDamagedRegionCount()).isZero();
    assertThat(storage.getTotalBytes()).isLessThanOrEqualTo(NEW_BYTES);
  }

  @Test
  void interruptedChangeKeepsTheOldCapacity() throws IOException {
    RecordStore store = RecordStore.create(storage, OLD_BYTES, 1, NodeListener.NONE);
    int recordCount = fillStore(store);
    store.raiseCapacity(NEW_BYTES);
    String head =
        Collections.max(
            storage.listFiles().stream().filter(name -> name.contains("-" + NEW_BYTES)).toList());
    storage.truncate(head, 1);

    RecordStore reopened = openStore();

    assertThat(reopened.getCapacityBytes()).isEqualTo(OLD_BYTES);
    assertThat(reopened.getDamagedRegionCount()).isZero();
    assertThat(reopened.listIds(RecordType.INBOX)).hasSize(recordCount);
  }

  @Test
  void nodeKeepsItsMessagesAndRefusesALowerCapacity() {
    TestDevice device =
        new TestDevice(
            NetworkFile.getAdHoc(),
            Role.PHONE,
            NEW_BYTES,
            new SettableClock(),
            1,
            NodeListener.NONE);
    device.node.getMessenger().importChannel("peer", new byte[32], true, 0);
    device.send("peer", "before");

    device.node.raiseStorageBytes(8_000_000);

    assertThat(device.node.getStatus().capacityBytes()).isEqualTo(8_000_000);
    assertThatThrownBy(() -> device.node.raiseStorageBytes(NEW_BYTES))
        .isInstanceOf(RefusedException.class);
    device.send("peer", "after");
    device.restartAfterPowerLoss();
    assertThat(device.node.getStatus().capacityBytes()).isEqualTo(8_000_000);
    assertThat(device.node.getMessenger().listOutbox(null, 10)).hasSize(2);
  }

  private RecordStore openStore() {
    return RecordStore.open(storage, NodeListener.NONE);
  }

  /** Returns the number of records. */
  private static int fillStore(RecordStore store) {
    while (store.tryPut(-1, RecordType.INBOX, new byte[1]) >= 0) {
      store.commit();
    }
    return store.listIds(RecordType.INBOX).length;
  }
}
