package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.INDEX_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.NONCE_BYTES;

import java.nio.ByteBuffer;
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
  /** Added to the first byte of the inner item. */
  private static final int WRAPPED_BIT = 0x80;

  private static final int HEADER_BYTES = 11;

  /** Most phones nearby have had these envelopes already. */
  private static final float WEIGHT = 0.125f;

  private WrappedItemMigration() {}

  /** Moves the wrapped envelopes of the cache files to {@code log}, and deletes those files. */
  static void migrate(SharedStorage storage, BlockLog log) {
    for (String name : storage.listCacheFiles(SharedStorage.CACHE_PREFIX)) {
      if (name.matches(SharedStorage.CACHE_PREFIX + "[0-9]{10}\\.log")) {
        migrateFile(ByteBuffer.wrap(storage.readFile(name)), () -> storage.tryDelete(name), log);
      }
    }
    storage.tryDelete(SharedStorage.CACHE_PREFIX + "evicted");
  }

  private static void migrateFile(ByteBuffer file, Runnable deleter, BlockLog log) {
    ByteBuffer upload = ByteBuffer.allocate(0);
    int itemCount = 0;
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
        if (upload.remaining() <= length - HEADER_BYTES || ++itemCount == BlockFormat.ENTRY_COUNT) {
          itemCount = 0;
          // The blocks need the file's space.
          deleter.run();
          appendIfUsed(upload, log);
          upload =
              ByteBuffer.allocate(INDEX_BYTES + BLOCK_BYTES)
                  .put(new byte[INDEX_BYTES + NONCE_BYTES]);
        }
        upload.put(innerByte).put(item, HEADER_BYTES, length - HEADER_BYTES);
      }
    }
    appendIfUsed(upload, log);
  }

  private static void appendIfUsed(ByteBuffer upload, BlockLog log) {
    if (upload.position() > 0) {
      log.append(List.of(upload.array()), 0);
    }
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
