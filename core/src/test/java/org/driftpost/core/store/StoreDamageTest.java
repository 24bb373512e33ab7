package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.model.StoreState;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

class StoreDamageTest {
  private static final int ENVELOPE_COUNT = 20;

  private final MemoryStorage storage = new MemoryStorage();
  private final SeededRandom random = new SeededRandom(1);

  @Test
  void anyDamagedByteCostsAtMostOneRecordAndIsReported() throws IOException {
    createStore(32_000);
    List<String> names = storage.listFiles();
    assertThat(names).hasSizeGreaterThan(1);
    for (String name : names) {
      // The seal at the end of the log holds no data, and its loss equals a torn tail.
      boolean isHead = name.equals(names.get(names.size() - 1));
      long sizeBytes = storage.getSize(name) - (isHead ? EntryFormat.MARKER_BYTES : 0);
      for (int position = 0; position < sizeBytes; position++) {
        MemoryStorage damaged = storage.copy();
        damaged.corruptByte(name, position);
        RecordStore store = RecordStore.open(damaged, NodeListener.NONE);
        assertThat(store.getDamagedRegionCount()).isEqualTo(1);
        assertThat(listStates(store, RecordType.IDENTITY)).hasSize(1);
        int envelopeCount = listStates(store, RecordType.ENVELOPE).size();
        assertThat(envelopeCount).isBetween(ENVELOPE_COUNT - 1, ENVELOPE_COUNT);
        if (!listStates(store, RecordType.INBOX).equals(List.of(1L))) {
          assertThat(store.isRollbackPossible()).isTrue();
        } else if (envelopeCount < ENVELOPE_COUNT) {
          assertThat(store.isRollbackPossible()).isFalse();
        }
      }
    }
  }

  @Test
  void segmentsOfAnOldCopyAreRefusedUntilAStateIsSelected() throws IOException {
    int capacityBytes = 100_000;
    RecordStore store = RecordStore.create(storage, capacityBytes, 0, NodeListener.NONE);
    int recordCount = 70;
    MemoryStorage oldCopy = storage;
    for (int index = 0; index < 5 * recordCount; index++) {
      store.put(index < recordCount ? -1 : index % recordCount, RecordType.INBOX, new byte[1000]);
      store.commit();
      oldCopy = index == recordCount ? storage.copy() : oldCopy;
    }
    // Compaction by itself may leave one of the old copy's segments.
    store.eraseDeadRecords();
    for (String name : oldCopy.listFiles()) {
      byte[] content = new byte[(int) oldCopy.getSize(name)];
      oldCopy.read(name, 0, content, 0, content.length);
      assertThat(storage.listFiles()).doesNotContain(name);
      storage.append(name, content, 0, content.length);
    }
    assertThat(storage.getTotalBytes()).isGreaterThan(capacityBytes);

    List<String> names = storage.listFiles();
    assertThatThrownBy(() -> RecordStore.open(storage, NodeListener.NONE))
        .isInstanceOf(MixedStoreException.class);
    assertThat(storage.listFiles()).isEqualTo(names);
    LogStates states = LogStates.read(storage);
    assertThat(states.listStates()).hasSize(2).allMatch(StoreState::whole);
    states.keepState(states.listStates().get(1).id());

    RecordStore merged = RecordStore.open(storage, NodeListener.NONE);
    merged.setState(0, 1);
    merged.commit();
    assertThat(storage.getTotalBytes()).isLessThanOrEqualTo(capacityBytes);
    assertThat(listStates(RecordStore.open(storage, NodeListener.NONE), RecordType.INBOX))
        .hasSize(recordCount);
  }

  @Test
  void identitySurvivesTheLossOfAnyBlock() throws IOException {
    createStore(1_000_000);
    String name = storage.listFiles().get(0);
    long sizeBytes = storage.getSize(name);
    for (int start = 0; start < sizeBytes; start += 512) {
      MemoryStorage damaged = storage.copy();
      for (int position = start; position < Math.min(sizeBytes, start + 4096); position++) {
        damaged.corruptByte(name, position);
      }
      // Without any marker, only the watermark tells the log from an interrupted creation.
      boolean hasMarker = start + 4096 <= sizeBytes - EntryFormat.MARKER_BYTES;
      Storage files =
          new WatermarkStorage(damaged, hasMarker ? Watermark.NONE : new Watermark(sizeBytes, 0));
      RecordStore.open(files, NodeListener.NONE).commitEvenIfEmpty();
      RecordStore store = RecordStore.open(files, NodeListener.NONE);
      assertThat(listStates(store, RecordType.IDENTITY)).hasSize(1);
    }
  }

  @Test
  void missingSegmentIsReportedUntilTheNextCommit() throws IOException {
    createStore(32_000);
    storage.delete(storage.listFiles().get(0));
    assertThat(RecordStore.open(storage, NodeListener.NONE).isRollbackPossible()).isTrue();
    RecordStore.open(storage, NodeListener.NONE).eraseDeadRecords();
    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    assertThat(store.isRollbackPossible()).isTrue();
    insert(store, RecordType.CHANNEL);
    store.commit();
    assertThat(RecordStore.open(storage, NodeListener.NONE).getDamagedRegionCount()).isZero();
  }

  @Test
  void rollbackReportOutlivesCompactionOfTheDamagedSegment() throws IOException {
    createStore(32_000);
    storage.corruptByte(storage.listFiles().get(0), 20);
    RecordStore.open(storage, NodeListener.NONE).eraseDeadRecords();
    assertThat(RecordStore.open(storage, NodeListener.NONE).isRollbackPossible()).isTrue();
  }

  @Test
  void lostEnvelopeEntryIsReportedUntilTheNextCommitAlsoAfterCompaction() throws IOException {
    RecordStore original = createStore(32_000);
    String head = storage.listFiles().get(storage.listFiles().size() - 1);
    int entryPosition = (int) storage.getSize(head);
    insert(original, RecordType.ENVELOPE);
    original.commit();
    insert(original, RecordType.INBOX);
    original.commit();
    assertThat(RecordStore.open(storage.copy(), NodeListener.NONE).isEntryLost()).isFalse();
    storage.corruptByte(head, entryPosition + EntryFormat.BODY_OFFSET);

    RecordStore damaged = RecordStore.open(storage, NodeListener.NONE);
    assertThat(damaged.isRollbackPossible()).isFalse();
    assertThat(damaged.isEntryLost()).isTrue();
    damaged.eraseDeadRecords();
    RecordStore compacted = RecordStore.open(storage, NodeListener.NONE);
    assertThat(compacted.isEntryLost()).isTrue();
    compacted.commitEvenIfEmpty();
    assertThat(RecordStore.open(storage, NodeListener.NONE).isEntryLost()).isFalse();
  }

  @Test
  void damageAfterOpenFailsTheReadAndTheMirrorServesTheNext() throws IOException {
    RecordStore store = createStore(32_000);
    byte[] expected = new byte[100];
    store.read(0, expected, 0);
    storage.corruptByte(storage.listFiles().get(0), 20);
    byte[] actual = new byte[100];
    assertThatThrownBy(() -> store.read(0, actual, 0)).isInstanceOf(StorageException.class);
    RecordStore.open(storage, NodeListener.NONE).read(0, actual, 0);
    assertThat(actual).isEqualTo(expected);
  }

  private RecordStore createStore(long capacityBytes) {
    RecordStore store = RecordStore.create(storage, capacityBytes, 7, NodeListener.NONE);
    insert(store, RecordType.IDENTITY);
    int inboxId = insert(store, RecordType.INBOX);
    for (int i = 0; i < ENVELOPE_COUNT; i++) {
      store.commit();
      insert(store, RecordType.ENVELOPE);
    }
    store.setState(inboxId, 1);
    store.commit();
    return store;
  }

  private int insert(RecordStore store, RecordType type) {
    return store.insert(type, random.nextBytes(100), 0, 100, 0);
  }

  private static List<Long> listStates(RecordStore store, RecordType type) {
    List<Long> states = new ArrayList<>();
    store.forEach(type, (id, buffer, offset, length) -> states.add(store.getState(id)));
    return states;
  }
}
