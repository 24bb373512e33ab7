package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/**
 * Answers a hello, once the peer's role is known: the age band at which a relay box should start
 * its announcement, and the routing claim, which is empty if the phone tells this box nothing.
 */
public record Claim(int ageBand, byte[] routing) {
  public static final int AGE_BAND_COUNT = 4;

  public byte[] encode() {
    return ByteBuffer.allocate(2 + routing.length)
        .put(RecordKind.CLAIM)
        .put((byte) ageBand)
        .put(routing)
        .array();
  }

  /** Decodes what follows the kind byte. */
  public static Claim decode(ByteBuffer body) {
    return new Claim((body.get() & 0xff) % AGE_BAND_COUNT, RecordKind.readRemaining(body));
  }
}
