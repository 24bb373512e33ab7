package org.driftpost.core.channel.list;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;

/**
 * The envelopes of one message to a list, one for each zone. The state of its record is 1 once any
 * of them has left.
 */
record SharedEnvelopes(
    int recordId,
    long itemId,
    int revision,
    long version,
    int epoch,
    long sealedSeconds,
    long endSeconds,
    int[] zones,
    long[] addresses) {
  SharedEnvelopes withRecordId(int id) {
    return new SharedEnvelopes(
        id, itemId, revision, version, epoch, sealedSeconds, endSeconds, zones, addresses);
  }

  /** Returns the zone of the envelope at {@code address}, which is one of these. */
  int getZone(long address) {
    return zones[LongArrayList.from(addresses).indexOf(address)];
  }

  void encode(ByteBuffer output) {
    output.putLong(itemId).putInt(revision).putLong(version);
    Fields.putVarints(output, epoch, sealedSeconds, endSeconds, zones.length);
    for (int index = 0; index < zones.length; index++) {
      output.putShort((short) zones[index]).putLong(addresses[index]);
    }
  }

  static SharedEnvelopes decode(int recordId, ByteBuffer input) {
    long itemId = input.getLong();
    int revision = input.getInt();
    long version = input.getLong();
    int epoch = Fields.getVarint(input);
    long sealedSeconds = Fields.getLongVarint(input);
    long endSeconds = Fields.getLongVarint(input);
    int[] zones = new int[Fields.getVarint(input) & Zones.NONE];
    long[] addresses = new long[zones.length];
    for (int index = 0; index < zones.length; index++) {
      zones[index] = Fields.getUnsignedShort(input);
      addresses[index] = input.getLong();
    }
    return new SharedEnvelopes(
        recordId, itemId, revision, version, epoch, sealedSeconds, endSeconds, zones, addresses);
  }
}
