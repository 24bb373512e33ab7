package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.driftpost.core.channel.wire.Fields;

/**
 * The state of one send to a group, by each member's index in its {@link OldGroup}.
 *
 * @param recipientCount nonzero if release 0.2.0 stored only that and {@code delivered}
 * @param orderKey the position in a team; 0 in a list, and with a {@code recipientCount}
 * @param awaitsRoster whether further recipients may have become known
 * @param refused also those that lost the message after they acknowledged it
 * @param sent those for which a copy has left
 * @param covered those that can open a list's shared envelope
 * @param dropped those that left the group before they answered
 * @param laterDeviceHashes the devices that acknowledged, and became members after the writing
 * @param sentEarlier those that an earlier send may have reached
 */
record OldGroupProgress(
    int recipientCount,
    long orderKey,
    boolean awaitsRoster,
    BitSet recipients,
    BitSet delivered,
    BitSet refused,
    BitSet sent,
    BitSet covered,
    BitSet dropped,
    long[] excludedContactIds,
    long[] laterDeviceHashes,
    BitSet sentEarlier) {
  private static final int AWAITS_ROSTER = 1;
  private static final int HAS_EXTENSION = 2;
  private static final int HAS_LATER_DEVICES = 4;
  private static final int HAS_EARLIER_SENDS = 8;

  static OldGroupProgress decode(ByteBuffer input) {
    long orderKey = input.getLong();
    int flags = input.get();
    return new OldGroupProgress(
        0,
        orderKey,
        (flags & AWAITS_ROSTER) != 0,
        decodeSet(input),
        decodeSet(input),
        decodeSet(input),
        decodeSet(input),
        decodeSet(input),
        (flags & HAS_EXTENSION) != 0 ? decodeSet(input) : new BitSet(),
        (flags & HAS_EXTENSION) != 0 ? Fields.getLongList(input) : Fields.NO_LONGS,
        (flags & HAS_LATER_DEVICES) != 0 ? Fields.getLongList(input) : Fields.NO_LONGS,
        (flags & HAS_EARLIER_SENDS) != 0 ? decodeSet(input) : new BitSet());
  }

  static OldGroupProgress decodeVersion2(ByteBuffer input, int recipientCount) {
    BitSet delivered = decodeSet(input);
    return createVersion2(recipientCount, delivered, delivered, new BitSet(), new BitSet());
  }

  static OldGroupProgress createVersion2(
      int recipientCount, BitSet recipients, BitSet delivered, BitSet refused, BitSet sent) {
    BitSet none = new BitSet();
    long[] noIds = Fields.NO_LONGS;
    return new OldGroupProgress(
        recipientCount,
        0,
        false,
        recipients,
        delivered,
        refused,
        sent,
        none,
        none,
        noIds,
        noIds,
        none);
  }

  private static BitSet decodeSet(ByteBuffer input) {
    return BitSet.valueOf(Fields.getBytes(input, Fields.getVarint(input)));
  }
}
