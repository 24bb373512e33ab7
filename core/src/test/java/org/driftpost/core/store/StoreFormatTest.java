package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** Opens a log that is written from docs/protocol/store.md alone. Version 1 must always open. */
class StoreFormatTest {
  private static final int SALT = 0x8a2b3c4d;

  private final MemoryStorage storage = new MemoryStorage();
  private int sequence;
  private int position;

  @Test
  void opensVersion1() throws IOException {
    startSegment(6);
    appendEntry("d1 000000 12 000002 0000000000000001 aabb");
    appendEntry("51 000001 04 000001 0000000000000002 cc");
    appendEntry("51 000002 04 000001 0000000000000003 dd");
    appendEntry("57 000000 0001 0001");
    int syncedBytes = position;
    appendEntry("53 000001 0000000000000009");
    appendEntry(String.format("58 %06x 0001 0000", syncedBytes));
    startSegment(7);
    appendEntry("54 000002");
    appendEntry("57 000000 0000 0002");
    appendEntry("54 000001");

    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    List<String> records = new ArrayList<>();
    for (RecordType type : List.of(RecordType.CHANNEL, RecordType.ENVELOPE)) {
      store.forEach(
          type,
          (id, buffer, offset, length) ->
              records.add(
                  HexFormat.of().formatHex(buffer, offset, offset + length)
                      + " "
                      + store.getState(id)));
    }
    assertThat(records).containsExactly("aabb 1", "cc 9");
    assertThat(store.getCapacityBytes()).isEqualTo(8_000_000);
    assertThat(store.getDamagedRegionCount()).isZero();
  }

  private void startSegment(int newSequence) {
    sequence = newSequence;
    position = 0;
  }

  private void appendEntry(String hex) throws IOException {
    byte[] fields = HexFormat.of().parseHex(hex.replace(" ", ""));
    CRC32 crc = new CRC32();
    crc.update(fields);
    int mask = SALT + sequence * 0x9e3779b1 + position * 0x85ebca6b;
    byte[] entry =
        ByteBuffer.allocate(fields.length + 4)
            .put(fields)
            .putInt((int) crc.getValue() ^ mask)
            .array();
    storage.append("v1-8000000-8a2b3c4d-000000000" + sequence + ".log", entry, 0, entry.length);
    position += entry.length;
  }
}
