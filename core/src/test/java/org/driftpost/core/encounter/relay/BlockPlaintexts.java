package org.driftpost.core.encounter.relay;

import java.nio.ByteBuffer;
import java.util.List;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.encounter.wire.RecordKind;

/** Converts the plaintext of an index followed by its block, for the fuzzer. */
public final class BlockPlaintexts {
  private BlockPlaintexts() {}

  public static byte[] getPlaintext(BlockContent block) {
    return Arrays.concatenate(block.getIndex(), block.getContent());
  }

  /** Returns a relay's authentic index page and block, with {@code plaintext} padded or cut. */
  public static List<byte[]> sealRecords(BlockCipher cipher, byte[] plaintext) {
    BlockContent block = new BlockContent();
    ByteBuffer.wrap(Arrays.copyOf(plaintext, getPlaintext(block).length))
        .get(block.getIndex())
        .get(block.getContent());
    byte[] upload = cipher.seal(block, Arrays.hashCode(plaintext));
    int blockOffset = 1 + BlockFormat.INDEX_BYTES;
    return List.of(
        Arrays.concatenate(
            new byte[] {RecordKind.INDEXES, 0}, Arrays.copyOfRange(upload, 1, blockOffset)),
        Arrays.concatenate(
            new byte[] {RecordKind.BLOCK, 0},
            Arrays.copyOfRange(upload, blockOffset, upload.length)));
  }
}
