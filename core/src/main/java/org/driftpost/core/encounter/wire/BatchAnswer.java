package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/**
 * Steps 2 and 3 for the oldest open batch, with bit i for item i. In an acknowledgment a bit means
 * "stored"; in a confirmation, "the giver kept a copy".
 */
public record BatchAnswer(int itemBits) {
  public boolean isSet(int item) {
    return (itemBits >>> item & 1) != 0;
  }

  public byte[] encode(byte kind) {
    return ByteBuffer.allocate(4).putInt(kind << 24 | itemBits).array();
  }

  /** Decodes what follows the kind byte. */
  public static BatchAnswer decode(ByteBuffer body) {
    return new BatchAnswer((body.get() & 0xff) << 16 | (body.getShort() & 0xffff));
  }
}
