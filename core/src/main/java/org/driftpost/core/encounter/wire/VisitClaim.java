package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.crypto.Ed25519;

/**
 * A phone's first record of a round with a blind relay.
 *
 * @param download whether the phone wants the relay's announcement and stream
 * @param cursor from this relay's last stream during this stay, or 0
 * @param signature under the zone key, which permits uploads; or random bytes
 */
public record VisitClaim(boolean download, long cursor, byte[] signature) {
  public byte[] encode() {
    return ByteBuffer.allocate(2 + Long.BYTES + Ed25519.SIGNATURE_BYTES)
        .put(RecordKind.VISIT_CLAIM)
        .put((byte) (download ? 1 : 0))
        .putLong(cursor)
        .put(signature)
        .array();
  }

  /** Decodes what follows the kind byte. */
  public static VisitClaim decode(ByteBuffer body) {
    return new VisitClaim(
        (body.get() & 1) == 1, body.getLong(), RecordKind.readBytes(body, Ed25519.SIGNATURE_BYTES));
  }
}
