package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.INDEX_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.NONCE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;
import org.jspecify.annotations.Nullable;

/** Encrypts blocks and their indexes for one site. A block is useless at every other site. */
public final class BlockCipher {
  private static final byte[] NO_ASSOCIATED_DATA = {};

  private final List<byte[]> indexKeys;
  private final List<byte[]> blockKeys;

  /** The first of {@code zoneKeys} and of {@code siteIds} encrypt, and all of them decrypt. */
  public BlockCipher(List<ZoneKey> zoneKeys, int... siteIds) {
    indexKeys = deriveKeys(zoneKeys, "driftpost/3/relay/index", siteIds);
    blockKeys = deriveKeys(zoneKeys, "driftpost/3/relay/block", siteIds);
  }

  /** Returns the upload record of {@code block}. {@code nonce} must be random. */
  public byte[] seal(BlockContent block, long nonce) {
    return ByteBuffer.allocate(1 + INDEX_BYTES + BLOCK_BYTES)
        .put(RecordKind.UPLOAD)
        .putLong(nonce)
        .put(seal(indexKeys.get(0), nonce, block.getIndex()))
        .putLong(nonce)
        .put(seal(blockKeys.get(0), nonce, block.getContent()))
        .array();
  }

  /** Returns the entries of the index at {@code offset}, or null if it is not authentic. */
  public byte @Nullable [] openIndex(byte[] buffer, int offset) {
    return open(indexKeys, buffer, offset, INDEX_BYTES);
  }

  /** Returns the content of the block at {@code offset}, or null if it is not authentic. */
  public byte @Nullable [] openBlock(byte[] buffer, int offset) {
    return open(blockKeys, buffer, offset, BLOCK_BYTES);
  }

  private static byte[] seal(byte[] key, long nonce, byte[] plaintext) {
    return ChaChaPoly.seal(key, nonce, NO_ASSOCIATED_DATA, plaintext, plaintext.length);
  }

  private static byte @Nullable [] open(List<byte[]> keys, byte[] buffer, int offset, int length) {
    long nonce = Pack.bigEndianToLong(buffer, offset);
    int start = offset + NONCE_BYTES;
    byte[] plaintext = null;
    for (int i = 0; plaintext == null && i < keys.size(); i++) {
      plaintext =
          ChaChaPoly.open(
              keys.get(i), nonce, NO_ASSOCIATED_DATA, buffer, start, length - NONCE_BYTES);
    }
    return plaintext;
  }

  private static List<byte[]> deriveKeys(List<ZoneKey> zoneKeys, String label, int[] siteIds) {
    List<byte[]> keys = new ArrayList<>();
    for (int siteId : siteIds) {
      zoneKeys.forEach(key -> keys.add(key.deriveKey(label, Pack.intToBigEndian(siteId))));
    }
    return keys;
  }
}
