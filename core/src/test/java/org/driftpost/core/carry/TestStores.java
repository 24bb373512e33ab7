package org.driftpost.core.carry;

import org.driftpost.core.model.Counters;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.core.time.NodeClock;

/** Opens a {@link CopyStore} without a node. */
public final class TestStores {
  private TestStores() {}

  public static CopyStore load(TestNetwork network, MemoryStorage disk, long stayId) {
    SharedStorage storage = new SharedStorage(disk);
    RecordStore records = storage.openRecordStore(NodeListener.NONE);
    NodeClock clock = new NodeClock(network.clock, records);
    clock.update();
    CopyStore store =
        new CopyStore(
            storage,
            records,
            clock,
            network.file.getZoneMap(),
            new Platform(disk, network.clock, network.random, NodeListener.NONE),
            new Counters(),
            Long.MAX_VALUE);
    CopyLoader.load(store, stayId, false);
    return store;
  }
}
