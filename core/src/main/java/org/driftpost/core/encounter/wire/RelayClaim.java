package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/**
 * A blind relay's first record of a round. Only a phone without a position fix uses the zone and
 * the site, to pick the key that unwraps.
 *
 * @param inventory whether a list of everything that the relay holds follows
 */
public record RelayClaim(boolean inventory, int zone, int site) {
  public byte[] encode() {
    return ByteBuffer.allocate(2 + Short.BYTES + Integer.BYTES)
        .put(RecordKind.RELAY_CLAIM)
        .put((byte) (inventory ? 1 : 0))
        .putShort((short) zone)
        .putInt(site)
        .array();
  }

  /** Decodes what follows the kind byte. */
  public static RelayClaim decode(ByteBuffer body) {
    return new RelayClaim((body.get() & 1) == 1, body.getShort() & 0xffff, body.getInt());
  }
}
