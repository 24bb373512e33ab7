package org.driftpost.core.channel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import java.util.function.IntPredicate;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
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

  @Test
  void commandThatFailsAfterAChangeLeavesNothingToCommit() {
    for (Runnable failure : List.<Runnable>of(ChannelStoreTest::refuse, () -> fail("an Error"))) {
      RecordStore failed = RecordStore.create(new MemoryStorage(), 32_000, 0, NodeListener.NONE);
      ChannelStore store = new ChannelStore(failed, (IntPredicate) recordBytes -> true);

      assertThatThrownBy(
              () ->
                  store.callAtomically(
                      () -> {
                        store.put(-1, RecordType.DRAFT, new byte[1], 0);
                        failure.run();
                        return true;
                      }))
          .isInstanceOfAny(RefusedException.class, AssertionError.class);

      assertThatThrownBy(store::commit).isInstanceOf(StorageException.class);
    }
  }

  @Test
  void refusalBeforeAnyChangeKeepsTheEarlierOnes() {
    ChannelStore store = createStore(limitBytes);
    store.put(-1, RecordType.DRAFT, new byte[1], 0);

    assertThatThrownBy(() -> store.callAtomically(ChannelStoreTest::refuse))
        .isInstanceOf(RefusedException.class);

    store.commit();
    assertThat(records.listIds(RecordType.DRAFT)).hasSize(1);
  }

  private static boolean refuse() {
    throw new RefusedException("refused");
  }

  private ChannelStore createStore(int maxCommitBytes) {
    return new ChannelStore(records, (IntPredicate) recordBytes -> recordBytes <= maxCommitBytes);
  }
}
