package org.driftpost.core.testing;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.WrappedItems;
import org.driftpost.core.platform.NodeListener;

/** Keeps the plaintext records that a node receives. */
public final class RecordLog implements NodeListener {
  private final List<byte[]> records = new ArrayList<>();

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    if (!sent) {
      records.add(Arrays.copyOfRange(buffer, offset, offset + length));
    }
  }

  public void clear() {
    records.clear();
  }

  public List<Byte> listKinds() {
    return records.stream().map(record -> record[0]).toList();
  }

  /** Returns what follows the kind byte of each record of {@code kind}. */
  public List<ByteBuffer> listBodies(byte kind) {
    return records.stream()
        .filter(record -> record[0] == kind)
        .map(record -> ByteBuffer.wrap(record, 1, record.length - 1))
        .toList();
  }

  public List<byte[]> listWrappedItems() {
    List<byte[]> items = new ArrayList<>();
    for (ByteBuffer body : listBodies(RecordKind.WRAPPED_ITEMS)) {
      byte[] buffer = body.array();
      WrappedItems.forEach(
          body,
          start ->
              items.add(
                  Arrays.copyOfRange(buffer, start, start + CacheItem.getLength(buffer[start]))));
    }
    return items;
  }
}
