package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/**
 * A command of the owner that a restore must not undo, or that undoes such a one.
 *
 * @param position the owner's incarnation above a number from 1, as for a fact
 */
record Decision(long position, Kind kind, long contactId, long deviceId) {
  static final int ENCODED_BYTES = 1 + 2 * Long.BYTES;

  /** The ordinal is the code in a page. */
  enum Kind {
    BLOCK,
    UNBLOCK,
    /** The contact no longer uses the device. */
    REPLACE,
    /** The contact uses a replaced device again. */
    REBIND,
    /** Any higher code, which has no effect. */
    UNKNOWN
  }

  boolean isSupersededBy(Decision other) {
    return other.position > position
        // A contact that facts have added again after a restore has another ID.
        && (other.contactId == contactId
            || (isBlockOf(other.deviceId) && other.kind == Kind.UNBLOCK))
        && (kind != Kind.REPLACE || (other.kind == Kind.REBIND && other.deviceId == deviceId));
  }

  boolean isBlockOf(long otherDeviceId) {
    return kind == Kind.BLOCK && deviceId != 0 && deviceId == otherDeviceId;
  }

  void encode(ByteBuffer output) {
    output.put((byte) kind.ordinal()).putLong(contactId).putLong(deviceId);
  }

  static Decision decode(long position, ByteBuffer input) {
    Kind kind = Kind.values()[Math.min(Fields.getUnsignedByte(input), Kind.UNKNOWN.ordinal())];
    return new Decision(position, kind, input.getLong(), input.getLong());
  }
}
