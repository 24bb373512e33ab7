package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/**
 * A part of an announcement: a Golomb-Rice page of the top {@code valueBits} bits of each salted
 * hash, or in the baseline design a chunk of one binary fuse filter.
 */
public record Page(boolean last, int valueBits, byte[] content) {
  private static final int LAST_FLAG = 0x80;

  /** Returns the value by which an announcement and a request name {@code hash}. */
  public static int getValue(long hash, int valueBits) {
    return (int) (hash >>> (Long.SIZE - valueBits));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(2 + content.length)
        .put(RecordKind.PAGE)
        .put((byte) (valueBits | (last ? LAST_FLAG : 0)))
        .put(content)
        .array();
  }

  /** Decodes what follows the kind byte. */
  public static Page decode(ByteBuffer body) {
    int header = body.get() & 0xff;
    int valueBits = header & ~LAST_FLAG;
    if (valueBits < 1 || valueBits >= Integer.SIZE) {
      throw new MalformedDataException("page valueBits " + valueBits + " is outside 1 to 31");
    }
    return new Page((header & LAST_FLAG) != 0, valueBits, RecordKind.readRemaining(body));
  }
}
