package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;

/**
 * Delivers what a relay of 0.2.0 held: envelopes that were encrypted one by one, behind a header.
 * The relay has no key, so it packs them unchanged into blocks with a nonce of 0 and no index.
 */
final class WrappedItemMigration {
  /**
   * Starts the name of a converted file: its period's number, and the items. Stored with their
   * padding and indexes, the blocks of a full relay would not fit.
   */
  static final String FILE_PREFIX = SharedStorage.CACHE_PREFIX + "wrapped-";

  /** Added to the first byte of the inner item. */
  private static final int WRAPPED_BIT = 0x80;

  private static final int HEADER_BYTES = 11;

  /** Most phones nearby have had these envelopes already. */
  private static final float WEIGHT = 0.125f;

  private WrappedItemMigration() {}

  /** Converts each cache file with wrapped envelopes to a file of blocks from that period. */
  static void migrate(SharedStorage storage, int periodNumber) {
    for (String name : storage.listCacheFiles(SharedStorage.CACHE_PREFIX)) {
      if (name.matches(SharedStorage.CACHE_PREFIX + "[0-9]{10}\\.log")) {
        byte[] packed = packItems(ByteBuffer.wrap(storage.readFile(name)), periodNumber);
        if (packed.length > Integer.BYTES) {
          // The new file needs the old one's space.
          storage.tryDelete(name);
          String newName = FILE_PREFIX + name.replaceAll("[^0-9]", "");
          try {
            storage.append(newName, packed, 0, packed.length);
          } catch (IOException ignored) {
            // The part that was written is still served.
          }
        }
      }
    }
    storage.tryDelete(SharedStorage.CACHE_PREFIX + "evicted");
  }

  private static byte[] packItems(ByteBuffer file, int periodNumber) {
    ByteBuffer packed = ByteBuffer.allocate(Integer.BYTES + file.remaining()).putInt(periodNumber);
    while (file.hasRemaining()) {
      byte innerByte = (byte) (file.get(file.position()) & ~WRAPPED_BIT);
      boolean wrapped = file.get(file.position()) != innerByte;
      int overheadBytes = wrapped ? HEADER_BYTES + Siv.OVERHEAD_BYTES : 0;
      int length = CacheItem.getLength(innerByte) + overheadBytes;
      if (length == overheadBytes || length > file.remaining()) {
        break;
      }
      byte[] item = RecordKind.readBytes(file, length);
      if (wrapped && CacheItem.isEnvelope(innerByte)) {
        packed.put(innerByte).put(item, HEADER_BYTES, length - HEADER_BYTES);
      }
    }
    return Arrays.copyOf(packed.array(), packed.position());
  }

  /** Returns the offsets at which the blocks of a converted file start, and then the last's end. */
  static int[] findBlockOffsets(byte[] packed) {
    IntArrayList offsets = IntArrayList.from(Integer.BYTES);
    int end = Integer.BYTES;
    int itemCount = 0;
    while (end < packed.length && CacheItem.isEnvelope(packed[end])) {
      int itemEnd = end + 1 + CacheItem.getLength(packed[end]) + Siv.OVERHEAD_BYTES;
      if (itemEnd > packed.length) {
        break;
      }
      if (itemEnd - offsets.get(offsets.size() - 1) > BlockFormat.CONTENT_BYTES
          || itemCount == BlockFormat.ENTRY_COUNT) {
        offsets.add(end);
        itemCount = 0;
      }
      itemCount++;
      end = itemEnd;
    }
    offsets.add(end);
    return offsets.toArray();
  }

  /** Returns the ordinary content for the rest of a migrated block, which follows its nonce. */
  static byte[] unwrap(ByteBuffer block, List<ZoneKey> zoneKeys, int site) {
    BlockContent content = new BlockContent();
    while (block.hasRemaining()) {
      byte innerByte = block.get();
      int length = CacheItem.getLength(innerByte);
      if (!CacheItem.isEnvelope(innerByte) || length + Siv.OVERHEAD_BYTES > block.remaining()) {
        break;
      }
      byte[] sealed = RecordKind.readBytes(block, length + Siv.OVERHEAD_BYTES);
      for (ZoneKey zoneKey : zoneKeys) {
        byte[] key = zoneKey.deriveKey("driftpost/2/relay/wrap", Pack.intToBigEndian(site));
        byte[] envelope = Siv.open(key, new byte[0], sealed);
        if (envelope != null && envelope[0] == innerByte && content.canAddEnvelope(length)) {
          content.addEnvelope(envelope, Weight.encodeCoarse(WEIGHT), false);
        }
      }
    }
    return content.getContent();
  }
}
