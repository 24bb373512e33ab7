package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;

/**
 * Recovers a log whose entries are the chunks, with valid checksums. An empty chunk starts the next
 * segment. Whatever recovery keeps must be readable, and unchanged after a commit and a restart.
 */
public final class StoreFuzzTarget implements FuzzTarget {
  private static final long CAPACITY_BYTES = 1_000_000;

  @Override
  public List<byte[]> createSeeds() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    RecordStore store = RecordStore.create(storage, CAPACITY_BYTES, 0, NodeListener.NONE);
    List<byte[]> seeds = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      int id = store.insert(RecordType.CHANNEL, new byte[9], 0, 9, i);
      int envelopeId = store.insert(RecordType.ENVELOPE, new byte[5], 0, 5, i);
      store.commit();
      store.setState(envelopeId, 7);
      store.remove(id);
      store.commit();
      seeds.add(readEntries(storage));
      store.eraseDeadRecords();
      seeds.add(readEntries(storage));
    }
    return seeds;
  }

  private static byte[] readEntries(MemoryStorage storage) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    for (Segment segment : Recovery.listSegments(storage)) {
      byte[] bytes = new byte[segment.sizeBytes];
      storage.read(segment.name, 0, bytes, 0, bytes.length);
      for (EntryScanner scanner = new EntryScanner(segment, bytes, 0); scanner.moveToNext(); ) {
        entries.add(Arrays.copyOfRange(bytes, scanner.getStart(), scanner.getEnd()));
      }
      entries.add(new byte[0]);
    }
    return FuzzTarget.joinChunks(entries);
  }

  @Override
  public void runInput(byte[] input) throws IOException {
    MemoryStorage storage = new MemoryStorage();
    Segment segment = Segment.create(CAPACITY_BYTES, 0, 1);
    for (byte[] entry : FuzzTarget.splitChunks(input)) {
      if (entry.length == 0) {
        segment = Segment.create(CAPACITY_BYTES, 0, segment.sequence + 1);
        continue;
      }
      if (entry.length > EntryFormat.CHECKSUM_BYTES) {
        EntryFormat.writeChecksum(
            new CRC32(), entry, 0, entry.length, segment.getChecksumMask(segment.sizeBytes));
      }
      storage.append(segment.name, entry, 0, entry.length);
      segment.sizeBytes += entry.length;
    }
    RecordStore store;
    try {
      store = RecordStore.open(storage, NodeListener.NONE);
    } catch (StorageException expected) {
      return;
    }
    try {
      store.insert(RecordType.INBOX, new byte[3], 0, 3, 1);
    } catch (RefusedException expected) {
      // The log is full.
    }
    store.commit();
    List<String> expected = listRecords(store);
    assertThat(listRecords(RecordStore.open(storage.copy(), NodeListener.NONE)))
        .isEqualTo(expected);
    store.eraseDeadRecords();
    assertThat(listRecords(RecordStore.open(storage, NodeListener.NONE))).isEqualTo(expected);
  }

  private static List<String> listRecords(RecordStore store) {
    List<String> records = new ArrayList<>();
    for (RecordType type : RecordType.values()) {
      store.forEach(
          type,
          (id, buffer, offset, length) ->
              records.add(
                  type
                      + " "
                      + id
                      + " "
                      + store.getState(id)
                      + Arrays.toString(Arrays.copyOfRange(buffer, offset, offset + length))));
    }
    return records.stream().sorted().toList();
  }
}
