package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;

/**
 * Starts a round. {@code round} counts modulo 256; {@code coarseTime} is Unix time in units of
 * {@link #TIME_UNIT_SECONDS} modulo 65,536, too coarse for clock skew to identify a device.
 *
 * @param role what the sender says that it is; only {@code proof} is evidence
 */
public record Hello(Role role, int round, int coarseTime, byte[] proof) {
  public static final int TIME_UNIT_SECONDS = 6 * 3600;
  public static final int PROOF_BYTES = 32;

  /** The {@code coarseTime} of a phone, which a wrong date would identify. */
  public static final int NO_TIME = 0;

  public static int toCoarseTime(long nowSeconds) {
    return (int) (nowSeconds / TIME_UNIT_SECONDS) & 0xffff;
  }

  public byte[] encode() {
    return ByteBuffer.allocate(5 + PROOF_BYTES)
        .put(RecordKind.HELLO)
        .put((byte) (Link.PROTOCOL_VERSION << 4 | (role == Role.RELAY ? 1 : 0)))
        .put((byte) round)
        .putShort((short) coarseTime)
        .put(proof)
        .array();
  }

  /** Decodes what follows the kind byte. A later version may append fields. */
  public static Hello decode(ByteBuffer body) {
    int header = body.get() & 0xff;
    if (header >>> 4 != Link.PROTOCOL_VERSION) {
      throw new MalformedDataException("unsupported hello version " + (header >>> 4));
    }
    return new Hello(
        (header & 1) == 1 ? Role.RELAY : Role.PHONE,
        body.get() & 0xff,
        body.getShort() & 0xffff,
        RecordKind.readBytes(body, PROOF_BYTES));
  }
}
