package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * What the owner has decided, or has yet to decide, about a contact's device.
 *
 * @param sourceId the team that named an unconfirmed device, the session ID of a request, or the
 *     time of the latest restore before a block
 * @param staticKey the device to connect to if the owner changes the restriction; may be empty
 * @param zone that device's home zone
 */
public record DeviceRestriction(Kind kind, long sourceId, byte[] staticKey, int zone) {
  /** The ordinal is stored. */
  public enum Kind {
    /** The contact is removed, and no group or introduction brings it back. */
    BLOCKED,
    /** A team's creator has named a new device, which gets only the team's packets. */
    UNCONFIRMED,
    /** The device has lost its channel, and asks for a new one. */
    RECONNECT_REQUESTED,
    RECONNECT_DECLINED
  }

  public DeviceRestriction copyWithZone(int newZone) {
    return new DeviceRestriction(kind, sourceId, staticKey, newZone);
  }

  static void encode(@Nullable DeviceRestriction restriction, ByteBuffer output) {
    output.put((byte) (restriction == null ? -1 : restriction.kind.ordinal()));
    if (restriction != null) {
      Fields.putVariable(output.putLong(restriction.sourceId), restriction.staticKey);
      output.putShort((short) restriction.zone);
    }
  }

  static @Nullable DeviceRestriction decode(ByteBuffer input) {
    int code = input.get();
    return code < 0
        ? null
        : new DeviceRestriction(
            Kind.values()[code],
            input.getLong(),
            Fields.getVariable(input),
            Fields.getUnsignedShort(input));
  }
}
