package org.driftpost.core.channel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

class ChannelStoreTest {
  private final RecordStore records =
      RecordStore.create(new MemoryStorage(), 32_000, 0, NodeListener.NONE);

  @Test
  void freeBytesMustFitInTheStoreButNotInTheCommit() {
    int maxCommitBytes = 3000;
    long limitBytes = records.getLiveLimitBytes();
    IntPredicate reserver = recordBytes -> recordBytes <= Math.min(maxCommitBytes, limitBytes);
    ChannelStore store = new ChannelStore(records, reserver);

    assertThat(store.reserveSpace(100, maxCommitBytes)).isTrue();
    assertThat(store.reserveSpace(100, (int) limitBytes)).isFalse();
    assertThat(store.reserveSpace(maxCommitBytes, 100)).isFalse();
  }
}
