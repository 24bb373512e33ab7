package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * A notice that introduces a device, reports replaced ones, or does both.
 *
 * @param staticKey null in a report
 */
record OldIntroduction(
    byte @Nullable [] staticKey, int zone, String name, long[] replacedKeyHashes) {
  private static final int REPORT_CODE = 2;

  /** Returns null for a notice of another kind. */
  static @Nullable OldIntroduction decode(byte[] body) {
    ByteBuffer input = ByteBuffer.wrap(body);
    int code = input.hasRemaining() ? Fields.getUnsignedByte(input) : Integer.MAX_VALUE;
    if (code >= REPORT_CODE) {
      return code > REPORT_CODE ? null : new OldIntroduction(null, 0, "", decodeHashes(input));
    }
    int invitationVersion = input.get();
    byte[] staticKey = Fields.getBytes(input, Fields.KEY_BYTES);
    Fields.getBytes(input, Fields.KEY_BYTES);
    int zone = Fields.getUnsignedShort(input);
    // The first epoch, and from version 2 the network's ID.
    Fields.getBytes(input, invitationVersion == 1 ? 2 : 6);
    return new OldIntroduction(staticKey, zone, Fields.getString(input), decodeHashes(input));
  }

  /** An introduction of release 0.1.0 ends after the name. */
  private static long[] decodeHashes(ByteBuffer input) {
    return input.hasRemaining() ? Fields.getLongList(input) : Fields.NO_LONGS;
  }
}
