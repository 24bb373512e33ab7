package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that was synced survives a power loss at any step of a compaction. */
class CompactionTest {
  private static final int CAPACITY_BYTES = 1_000_000;
  private static final int KEPT_DIVISOR = 4;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final List<byte[]> envelopes =
      network.createEnvelopes(600, Envelope.SIZE_CLASS_COUNT - 1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossKeepsSyncedCopies(boolean restarted) {
    for (int operationCount = 0; operationCount < 40; operationCount++) {
      MemoryStorage disk = new MemoryStorage();
      CopyStore store = createSyncedStore(disk);
      store = restarted ? TestStores.load(network, disk, 0) : store;
      removeMostCopies(store);
      long filledBytes = disk.getTotalBytes();

      disk.failAfter(operationCount);
      store.flush();
      // The file system may persist a deletion without being asked to.
      MemoryStorage persisted = disk.copyAfterPowerLossWithDeletions();

      assertKeptCopiesAreStored(TestStores.load(network, persisted, 0));
      if (operationCount == 39) {
        assertThat(disk.getTotalBytes()).isLessThan(filledBytes * 3 / 4);
      }
    }
  }

  @Test
  void failedSyncLeavesTheCopiesInTheirSegment() {
    MemoryStorage disk = new MemoryStorage();
    CopyStore store = createSyncedStore(disk);
    removeMostCopies(store);

    disk.failNextSync();
    store.flush();

    assertKeptCopiesAreStored(store);
    assertKeptCopiesAreStored(TestStores.load(network, disk.copyAfterPowerLossWithDeletions(), 0));
  }

  private CopyStore createSyncedStore(MemoryStorage disk) {
    RecordStore.create(disk, CAPACITY_BYTES, 0, NodeListener.NONE).commit();
    CopyStore store = TestStores.load(network, disk, 0);
    envelopes.forEach(envelope -> store.addCached(Label.PRIVATE, envelope, 0));
    assertThat(store.trySyncCache()).isTrue();
    return store;
  }

  private void removeMostCopies(CopyStore store) {
    CopyIndex index = store.getCopies(Label.PRIVATE);
    for (int i = 0; i < envelopes.size(); i++) {
      if (i % KEPT_DIVISOR != 0) {
        int slot = index.find(Envelope.getAddress(envelopes.get(i), 0));
        store.remove(index, slot, RemovalReason.EVICTED);
      }
    }
  }

  private void assertKeptCopiesAreStored(CopyStore store) {
    CopyIndex index = store.getCopies(Label.PRIVATE);
    byte[] buffer = new byte[Envelope.MAX_BYTES];
    for (int i = 0; i < envelopes.size(); i += KEPT_DIVISOR) {
      int slot = index.find(Envelope.getAddress(envelopes.get(i), 0));
      assertThat(slot).as("the slot of envelope %d", i).isNotNegative();
      store.read(index, slot, buffer, 0);
      assertThat(buffer).isEqualTo(envelopes.get(i));
    }
  }
}
