package org.driftpost.core.testing;

import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.encounter.relay.BlockFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Vaccine;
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

  /** Returns the envelopes in the uploads that {@code cipher} decrypts. */
  public List<byte[]> listUploadedEnvelopes(BlockCipher cipher) {
    return listUploadedItems(cipher).stream().filter(item -> item.length > Vaccine.BYTES).toList();
  }

  public List<byte[]> listUploadedVaccines(BlockCipher cipher) {
    return listUploadedItems(cipher).stream().filter(item -> item.length == Vaccine.BYTES).toList();
  }

  /** Returns those of {@link #listUploadedEnvelopes} that their block's index lists. */
  public List<byte[]> listIndexedEnvelopes(BlockCipher cipher) {
    List<byte[]> envelopes = new ArrayList<>();
    for (ByteBuffer body : listBodies(RecordKind.UPLOAD)) {
      byte[] index = cipher.openIndex(body.array(), 1);
      for (byte[] item : listItems(cipher, body)) {
        if (item.length > Vaccine.BYTES && hasEntry(index, item)) {
          envelopes.add(item);
        }
      }
    }
    return envelopes;
  }

  private static boolean hasEntry(byte[] index, byte[] envelope) {
    IntHashSet entries = new IntHashSet();
    BlockContent.forEachEntry(index, entries::add);
    int prefix = ByteBuffer.wrap(envelope).getInt(1);
    return entries.contains(prefix) || entries.contains(prefix & ~0xff);
  }

  private List<byte[]> listUploadedItems(BlockCipher cipher) {
    return listBodies(RecordKind.UPLOAD).stream()
        .flatMap(body -> listItems(cipher, body).stream())
        .toList();
  }

  private static List<byte[]> listItems(BlockCipher cipher, ByteBuffer upload) {
    List<byte[]> items = new ArrayList<>();
    byte[] content = cipher.openBlock(upload.array(), 1 + BlockFormat.INDEX_BYTES);
    if (content != null) {
      BlockContent.forEachItem(
          content,
          (start, weight, urgent) ->
              items.add(
                  Arrays.copyOfRange(content, start, start + CacheItem.getLength(content[start]))),
          start -> items.add(Arrays.copyOfRange(content, start, start + Vaccine.BYTES)));
    }
    return items;
  }
}
