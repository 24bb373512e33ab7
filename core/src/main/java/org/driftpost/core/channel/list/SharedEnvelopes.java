package org.driftpost.core.channel.list;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;

/** The envelopes of one message to a list. */
record SharedEnvelopes(
    int recordId,
    long itemId,
    int revision,
    long version,
    int epoch,
    long endSeconds,
    List<ZoneEnvelope> envelopes) {
  /** The envelope to one zone. At {@code timeoutSeconds}, the silent members there get copies. */
  record ZoneEnvelope(int zone, long address, long timeoutSeconds) {}

  SharedEnvelopes withRecordId(int id) {
    return new SharedEnvelopes(id, itemId, revision, version, epoch, endSeconds, envelopes);
  }

  void encode(ByteBuffer output) {
    output.putLong(itemId).putInt(revision).putLong(version);
    Fields.putVarints(output, epoch, endSeconds, envelopes.size());
    for (ZoneEnvelope envelope : envelopes) {
      output
          .putShort((short) envelope.zone())
          .putLong(envelope.address())
          .putInt((int) envelope.timeoutSeconds());
    }
  }

  static SharedEnvelopes decode(int recordId, ByteBuffer input) {
    SharedEnvelopes decoded =
        new SharedEnvelopes(
            recordId,
            input.getLong(),
            input.getInt(),
            input.getLong(),
            Fields.getVarint(input),
            Fields.getLongVarint(input),
            new ArrayList<>());
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      decoded.envelopes.add(
          new ZoneEnvelope(
              Fields.getUnsignedShort(input), input.getLong(), Fields.getSeconds(input)));
    }
    return decoded;
  }
}
