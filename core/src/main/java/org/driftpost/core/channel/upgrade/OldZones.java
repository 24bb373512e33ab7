package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;

/**
 * What the two ends of an {@link OldChannel} know of each other's packed zones.
 *
 * @param peerSeconds when the contact sealed the packet that {@code peer} came from
 * @param extension the flags, timers and superseded zones that version 4 adds
 * @param formerSpaces for each zone that this node has left, the last space that may be in use
 */
record OldZones(
    int peer,
    long peerSeconds,
    int announced,
    long updateDueSeconds,
    int updateCount,
    byte[] extension,
    int[] formerSpaces) {
  private static final int UNLIMITED_EPOCH = 0xffff;
  private static final int HOME_UNCONFIRMED = 1;

  /** Release 0.3.0 gave up after this many updates. */
  private static final int MAX_UPDATE_COUNT = 3;

  /** Reads the fields that each version has. */
  static OldZones decode(ByteBuffer input) {
    return new OldZones(
        input.getInt(),
        Fields.getSeconds(input),
        input.getInt(),
        Fields.getSeconds(input),
        input.get(),
        new byte[0],
        new int[0]);
  }

  /** Returns the zones of a device that only others have named. */
  static OldZones createUnconnected(int homeZone) {
    return new OldZones(
            Zones.pack(homeZone, -1), 0, Zones.UNKNOWN, Epochs.NEVER, 0, new byte[0], new int[0])
        .withDefaultExtension(new int[0]);
  }

  OldZones withExtension(ByteBuffer input, int[] spaces) {
    byte[] fields =
        OldFields.copyFields(
            input,
            () -> {
              OldFields.skipVarints(input, 5);
              Fields.getIntList(input);
            });
    return new OldZones(
        peer, peerSeconds, announced, updateDueSeconds, updateCount, fields, spaces);
  }

  /** Versions 1 to 3 do not say whether a former zone ended by a confirmation or by a timeout. */
  OldZones withDefaultExtension(int[] spaces) {
    boolean restartsUpdate = updateCount >= MAX_UPDATE_COUNT && updateDueSeconds == Epochs.NEVER;
    long dueSeconds = restartsUpdate ? 0 : updateDueSeconds;
    int[] zones = Arrays.stream(spaces).map(AddressSpace::getZone).toArray();
    int flags = dueSeconds != Epochs.NEVER && zones.length > 0 ? HOME_UNCONFIRMED : 0;
    byte[] fields =
        Fields.encode(
            output -> {
              Fields.putVarints(output, flags, 0, 0, 0, zones.length > 0 ? UNLIMITED_EPOCH : 0);
              Fields.putIntList(
                  output, Arrays.stream(zones).map(zone -> Zones.pack(zone, -1)).toArray());
            });
    return new OldZones(
        peer,
        peerSeconds,
        announced,
        dueSeconds,
        restartsUpdate ? 0 : updateCount,
        fields,
        Arrays.stream(zones).map(zone -> AddressSpace.pack(UNLIMITED_EPOCH, zone)).toArray());
  }

  /** Writes the layout of a {@code DEVICE} record of version 1. */
  void encode(ByteBuffer output) {
    output.putInt(peer).putInt((int) peerSeconds).putInt(announced);
    output.putInt((int) updateDueSeconds).put((byte) updateCount).put(extension);
    Fields.putIntList(output, formerSpaces);
  }
}
