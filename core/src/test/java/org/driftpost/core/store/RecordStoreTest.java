package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

class RecordStoreTest {
  private static final byte[] ENVELOPE = new SeededRandom(1).nextBytes(288);

  private final MemoryStorage storage = new MemoryStorage();
  private RecordStore store = RecordStore.create(storage, 8_000_000, 7, NodeListener.NONE);

  @Test
  void fullStoreHoldsEnoughEnvelopesAndTurnsOverUnderItsCap() {
    int envelopeCount = fillWithEnvelopes();
    assertThat(envelopeCount).isGreaterThan(23_500);
    Random random = new Random(1);
    for (int i = 1; i <= 20_000; i++) {
      store.remove(random.nextInt(envelopeCount));
      insert(RecordType.ENVELOPE, ENVELOPE);
      if (i % 100 == 0) {
        store.commit();
      }
    }
    assertThat(storage.getPeakBytes()).isLessThanOrEqualTo(8_000_000);
  }

  @Test
  void preparedSpaceSparesSmallCommitsOfAFullStoreTheCompaction() {
    int envelopeCount = fillWithEnvelopes();
    Random random = new Random(1);
    int preparationCount = 0;
    for (int i = 0; i < 3000; i++) {
      long startSyncCount = storage.getSyncCount();
      store.prepareSpace();
      long preparedSyncCount = storage.getSyncCount();
      preparationCount += preparedSyncCount > startSyncCount ? 1 : 0;
      store.prepareSpace();
      assertThat(storage.getSyncCount())
          .as("a second call writes nothing")
          .isEqualTo(preparedSyncCount);
      long diskBytes = store.getDiskBytes();
      store.remove(random.nextInt(envelopeCount));
      insert(RecordType.ENVELOPE, ENVELOPE);
      store.commit();
      assertThat(store.getDiskBytes()).as("the commit deletes no segment").isGreaterThan(diskBytes);
    }
    assertThat(preparationCount).isPositive();
    long liveBytes = store.getLiveBytes();
    reopen();
    assertThat(store.getLiveBytes()).isEqualTo(liveBytes);
    assertThat(storage.getPeakBytes()).isLessThanOrEqualTo(8_000_000);
  }

  @Test
  void everyRecordOfFullStoreChangesInOneCommit() {
    int envelopeCount = fillWithEnvelopes();
    for (int id = 0; id < envelopeCount; id++) {
      store.setState(id, id + 1);
    }
    store.commit();
    reopen();
    assertThat(store.getState(envelopeCount - 1)).isEqualTo(envelopeCount);
    for (int id = 0; id < envelopeCount; id++) {
      store.remove(id);
    }
    store.commit();
    reopen();
    assertThat(store.getLiveBytes()).isZero();
    assertThat(storage.getPeakBytes()).isLessThanOrEqualTo(8_000_000);
  }

  @Test
  void diskUseAndWritesFollowTheLiveSize() {
    Random random = new Random(1);
    Deque<Integer> ids = new ArrayDeque<>();
    for (int commit = 0; commit < 5000; commit++) {
      for (int i = 0; i < 4; i++) {
        ids.add(insert(RecordType.ENVELOPE, ENVELOPE));
        store.setState(ids.getFirst(), random.nextLong());
      }
      while (ids.size() > 2500) {
        store.remove(ids.removeFirst());
      }
      store.commit();
    }
    assertThat(store.getDiskBytes()).isLessThan(store.getLiveBytes() * 3 / 2);
    assertThat(storage.getWrittenBytes()).isLessThan(20_000L * ENVELOPE.length * 5 / 4);
    assertThat(storage.getSyncCount()).isLessThan(5500);
  }

  @Test
  void largestBodyIsStoredAndLargerIsRefused() {
    byte[] body = new SeededRandom(2).nextBytes(256 * 1024);
    int id = insert(RecordType.NETWORK, body);
    fillWithEnvelopes();
    reopen();
    byte[] actual = new byte[body.length];
    store.read(id, actual, 0);
    assertThat(actual).isEqualTo(body);
    assertThatThrownBy(() -> store.replace(id, new byte[body.length + 1]))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("262145");
  }

  @Test
  void eraseRemovesDeadSecretsWithoutRewritingOtherSegments() {
    byte[] oldKey = new SeededRandom(3).nextBytes(32);
    byte[] newKey = new SeededRandom(4).nextBytes(32);
    int id = insert(RecordType.CHANNEL, oldKey);
    fillWithEnvelopes();
    store.replace(id, newKey);
    store.commit();
    reopen();
    long writtenBytes = storage.getWrittenBytes();
    store.eraseDeadRecords();
    storage.losePower();
    assertThat(storage.containsBytes(oldKey)).isFalse();
    assertThat(storage.containsBytes(newKey)).isTrue();
    assertThat(storage.getWrittenBytes() - writtenBytes).isLessThan(130_000);
  }

  @Test
  void erasureInPartsEndsAlthoughEachCommitBetweenThemAddsADeadSecret() {
    SeededRandom random = new SeededRandom(3);
    int[] ids = new int[4000];
    Arrays.setAll(ids, index -> insert(RecordType.CHANNEL, random.nextBytes(200)));
    store.commit();
    List<byte[]> oldBodies = new ArrayList<>();
    for (int index = 0; index < ids.length; index += 100) {
      byte[] body = new byte[200];
      store.read(ids[index], body, 0);
      oldBodies.add(body);
      store.replace(ids[index], random.nextBytes(200));
    }
    Erasure erasure = store.createErasure();

    int partCount = 1;
    for (; erasure.runPart(1) == Erasure.Result.UNFINISHED; partCount++) {
      assertThat(partCount).isLessThan(40);
      for (int index = 0; index < 20; index++) {
        store.replace(ids[random.nextInt(ids.length)], random.nextBytes(200));
      }
    }

    storage.losePower();
    assertThat(partCount).isGreaterThan(5);
    assertThat(oldBodies).noneMatch(storage::containsBytes);
  }

  @Test
  void fullDiskRefusesEnvelopesAndRecoversSpaceAfterRemovals() {
    storage.setLimitBytes(1_000_000);
    int envelopeCount = fillDiskWithEnvelopes();
    reopen();
    assertThatThrownBy(() -> insert(RecordType.ENVELOPE, ENVELOPE))
        .isInstanceOf(RefusedException.class)
        .hasMessage("The disk is full");
    for (int id = 0; id < envelopeCount; id += 2) {
      store.remove(id);
    }
    store.commit();
    assertThat(fillDiskWithEnvelopes()).isGreaterThan(envelopeCount / 3);
  }

  @Test
  void diskWithoutSpaceForACompactionRefusesEnvelopes() {
    storage.setLimitBytes(1_000_000);
    int envelopeCount = fillDiskWithEnvelopes();
    for (int id = 0; id < envelopeCount; id += 6) {
      store.remove(id);
    }
    store.commit();
    storage.setLimitBytes(storage.getTotalBytes());

    assertThatThrownBy(() -> insert(RecordType.ENVELOPE, ENVELOPE))
        .isInstanceOf(RefusedException.class);
    assertThat(store.isFailed()).isFalse();
  }

  @Test
  void failedSyncLeavesNoTraceAndPoisonsTheStore() {
    insert(RecordType.ENVELOPE, ENVELOPE);
    store.commit();
    int id = insert(RecordType.OUTBOX, ENVELOPE);
    storage.failNextSync();
    assertThatThrownBy(store::commit).isInstanceOf(StorageException.class);
    assertThatThrownBy(store::commit).isInstanceOf(StorageException.class);
    assertThatThrownBy(() -> store.getState(id)).isInstanceOf(StorageException.class);
    reopen();
    assertThat(store.getLiveBytes()).isEqualTo(RecordStore.getRecordBytes(ENVELOPE.length));
  }

  @Test
  void failedSyncDuringOpenRewritesTheSegmentAtomically() {
    insert(RecordType.ENVELOPE, ENVELOPE);
    store.commit();
    storage.failNextSync();
    assertThatThrownBy(this::reopen).isInstanceOf(StorageException.class);
    for (int operationCount = 0; operationCount <= 13; operationCount++) {
      MemoryStorage interrupted = storage.copy();
      interrupted.failAfter(operationCount);
      Throwable failure = catchThrowable(() -> RecordStore.open(interrupted, NodeListener.NONE));
      if (failure == null) {
        assertThat(interrupted.getWrittenBytes()).isGreaterThan(2L * ENVELOPE.length);
      }
      assertThat(failure == null).isEqualTo(operationCount >= 12);
      interrupted.losePower();
      assertThat(RecordStore.open(interrupted, NodeListener.NONE).getLiveBytes())
          .isEqualTo(store.getLiveBytes());
      assertThat(interrupted.listFiles()).hasSize(1);
    }
  }

  @Test
  void failedSyncAfterAnInterruptedRewriteKeepsTheDurableCopy() throws IOException {
    insert(RecordType.ENVELOPE, ENVELOPE);
    store.commit();
    String segmentName = storage.listFiles().get(0);
    storage.failNextSync();
    assertThatThrownBy(this::reopen).isInstanceOf(StorageException.class);
    for (int operationCount = 0; operationCount < 12; operationCount++) {
      MemoryStorage interrupted = storage.copy();
      interrupted.failAfter(operationCount);
      assertThatThrownBy(() -> RecordStore.open(interrupted, NodeListener.NONE))
          .isInstanceOf(StorageException.class);
      interrupted.failAfter(Long.MAX_VALUE);
      interrupted.failNextSync();
      assertThatThrownBy(() -> RecordStore.open(interrupted, NodeListener.NONE))
          .isInstanceOf(StorageException.class);
      interrupted.losePower();
      assertThat(RecordStore.open(interrupted, NodeListener.NONE).getLiveBytes())
          .isEqualTo(store.getLiveBytes());
      assertThat(interrupted.listFiles()).containsExactly(segmentName);
    }
  }

  @Test
  void openRefusesEmptyStorageAndCreateRefusesExistingStore() {
    assertThatThrownBy(this::reopen).hasMessageContaining("no store");
    store.commit();
    assertThatThrownBy(() -> RecordStore.create(storage, 100_000, 0, NodeListener.NONE))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void openRefusesNewerFormat() throws IOException {
    store.commit();
    storage.append("v2-anything.log", ENVELOPE, 0, 1);
    assertThatThrownBy(this::reopen).hasMessageContaining("version 1");
  }

  private int insert(RecordType type, byte[] body) {
    return store.insert(type, body, 0, body.length, 0);
  }

  private void reopen() {
    store = RecordStore.open(storage, NodeListener.NONE);
  }

  private int fillWithEnvelopes() {
    int envelopeCount = 0;
    int recordBytes = RecordStore.getRecordBytes(ENVELOPE.length);
    for (; store.getLiveBytes() + recordBytes <= store.getLiveLimitBytes(); envelopeCount++) {
      insert(RecordType.ENVELOPE, ENVELOPE);
    }
    store.commit();
    return envelopeCount;
  }

  /** The store learns of a full disk from a failed write, so it is reopened until it refuses. */
  private int fillDiskWithEnvelopes() {
    int envelopeCount = 0;
    for (int failureCount = 0; failureCount < 5; ) {
      try {
        insert(RecordType.ENVELOPE, ENVELOPE);
        store.commit();
        envelopeCount++;
      } catch (StorageException e) {
        failureCount++;
        reopen();
      } catch (RefusedException e) {
        return envelopeCount;
      }
    }
    throw new AssertionError("5 commits failed without a refusal");
  }
}
