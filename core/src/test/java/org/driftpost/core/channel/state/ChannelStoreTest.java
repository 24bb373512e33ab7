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

  private final int limitBytes = (int) records.getLiveLimitBytes();

  @Test
  void freeBytesNeedNotFitInTheCommit() {
    ChannelStore store = createStore(2000);

    assertThat(store.reserveSpace(100, 1000)).isTrue();
    assertThat(store.reserveSpace(1000, 100)).isFalse();
  }

  @Test
  void freeBytesMustFitInTheStoreUpToAnEighthOfIt() {
    ChannelStore store = createStore(limitBytes);
    int bodyLength = limitBytes * 4 / 5;

    assertThat(store.reserveSpace(bodyLength)).isTrue();
    assertThat(store.reserveSpace(bodyLength, limitBytes)).isFalse();
    assertThat(store.reserveSpace(limitBytes / 2, limitBytes)).isTrue();
  }

  private ChannelStore createStore(int maxCommitBytes) {
    return new ChannelStore(records, (IntPredicate) recordBytes -> recordBytes <= maxCommitBytes);
  }
}
