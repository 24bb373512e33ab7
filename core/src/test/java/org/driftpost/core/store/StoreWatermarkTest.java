package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

/** Damage to a log whose host keeps its watermark. */
class StoreWatermarkTest {
  private final MemoryStorage files = new MemoryStorage();
  private final WatermarkStorage storage = new WatermarkStorage(files, Watermark.NONE);
  private final SeededRandom random = new SeededRandom(1);
  private final RecordStore store = RecordStore.create(storage, 32_000, 7, NodeListener.NONE);

  @Test
  void anyFlippedBitIsCorrectedAndReported() throws IOException {
    commitRecord(RecordType.IDENTITY);
    store.setState(commitRecord(RecordType.INBOX), 1);
    store.remove(commitRecord(RecordType.OUTBOX));
    for (int i = 0; i < 8; i++) {
      commitRecord(RecordType.ENVELOPE);
    }
    List<String> expected = listRecords(store);
    assertThat(files.listFiles()).hasSizeGreaterThan(1);
    for (String name : files.listFiles()) {
      for (int bit = 0; bit < files.getSize(name) * Byte.SIZE; bit++) {
        MemoryStorage damaged = files.copy();
        flipBit(damaged, name, bit);
        RecordStore reopened = openStore(new WatermarkStorage(damaged, storage.readWatermark()));
        assertThat(listRecords(reopened)).isEqualTo(expected);
        assertThat(reopened.isRollbackPossible()).isFalse();
        assertThat(reopened.getDamagedRegionCount()).isEqualTo(1);
      }
    }
  }

  @Test
  void damageWithTheChecksumOfOneFlippedBitYieldsNoWrongRecord() throws IOException {
    int id = commitRecord(RecordType.INBOX);
    String name = files.listFiles().get(0);
    int bodyBit = EntryFormat.BODY_OFFSET * Byte.SIZE;
    // Adding the CRC-32 polynomial, in its reflected form, leaves the checksum unchanged.
    long errorBits = 0x1db710641L | 1L << 40;
    for (int bit : BitSet.valueOf(new long[] {errorBits}).stream().toArray()) {
      flipBit(files, name, bodyBit + bit);
    }

    assertThatThrownBy(() -> store.read(id, new byte[100], 0)).isInstanceOf(StorageException.class);
    RecordStore reopened = openStore(storage);
    assertThat(listRecords(reopened)).isEmpty();
    assertThat(reopened.isRollbackPossible()).isTrue();
  }

  @Test
  void flippedBitsInSeveralEntriesOfOneCommitAreCorrected() throws IOException {
    for (int i = 0; i < 3; i++) {
      store.insert(RecordType.INBOX, random.nextBytes(100), 0, 100, 0);
    }
    store.commit();
    List<String> expected = listRecords(store);
    flipBit(files, files.listFiles().get(0), 50 * Byte.SIZE);
    flipBit(files, files.listFiles().get(0), 300 * Byte.SIZE);

    assertThat(listRecords(openStore(storage))).isEqualTo(expected);
  }

  @Test
  void bitThatFlipsWhileOpenIsCorrectedAndItsSegmentRewritten() throws IOException {
    commitRecord(RecordType.INBOX);
    List<String> expected = listRecords(store);
    String name = files.listFiles().get(0);
    flipBit(files, name, 400);

    assertThat(listRecords(store)).isEqualTo(expected);
    commitRecord(RecordType.CLOCK);
    assertThat(files.listFiles()).doesNotContain(name);
    assertThat(openStore(storage).getDamagedRegionCount()).isZero();
  }

  @Test
  void zeroedTailIsReportedAsRollbackUntilTheNextCommit() throws IOException {
    commitRecord(RecordType.CHANNEL);
    commitRecord(RecordType.OUTBOX);
    commitRecord(RecordType.ENVELOPE);
    zeroTail(200);

    assertThat(openStore(storage).isRollbackPossible()).isTrue();
    RecordStore reopened = openStore(storage);
    assertThat(reopened.isRollbackPossible()).isTrue();
    reopened.setState(0, 1);
    reopened.commit();
    assertThat(openStore(storage).getDamagedRegionCount()).isZero();
  }

  @Test
  void zeroedTailOfEnvelopesIsDamageButNoRollback() throws IOException {
    commitRecord(RecordType.OUTBOX);
    commitRecord(RecordType.ENVELOPE);
    zeroTail(50);

    RecordStore reopened = openStore(storage);
    assertThat(reopened.getDamagedRegionCount()).isEqualTo(1);
    assertThat(reopened.isRollbackPossible()).isFalse();
  }

  private int commitRecord(RecordType type) {
    int id = store.insert(type, random.nextBytes(100), 0, 100, 0);
    store.commit();
    return id;
  }

  private void zeroTail(int length) throws IOException {
    String name = files.listFiles().get(files.listFiles().size() - 1);
    files.truncate(name, files.getSize(name) - length);
    files.append(name, new byte[length], 0, length);
  }

  private static RecordStore openStore(Storage storage) {
    return RecordStore.open(storage, NodeListener.NONE);
  }

  private static void flipBit(Storage storage, String name, int bit) throws IOException {
    byte[] content = new byte[(int) storage.getSize(name)];
    storage.read(name, 0, content, 0, content.length);
    EntryFormat.flipBit(content, 0, bit);
    storage.truncate(name, 0);
    storage.append(name, content, 0, content.length);
  }

  private static List<String> listRecords(RecordStore store) {
    List<String> records = new ArrayList<>();
    for (RecordType type : RecordType.values()) {
      store.forEach(
          type,
          (id, buffer, offset, length) ->
              records.add(
                  store.getState(id) + HexFormat.of().formatHex(buffer, offset, offset + length)));
    }
    return records;
  }
}
