package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.wire.AlarmFields;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link OutboxEntry} that only an alarm has.
 *
 * @param acknowledgedSlots the indexes in the {@link RecipientTable} at which a person has
 *     acknowledged it
 */
record SentAlarm(Alarm alarm, BitSet acknowledgedSlots) {
  static void encode(@Nullable SentAlarm sent, ByteBuffer output) {
    output.put((byte) (sent == null ? 0 : 1));
    if (sent != null) {
      byte[] slots = sent.acknowledgedSlots.toByteArray();
      AlarmFields.putAlarm(output, sent.alarm);
      Fields.putVarint(output, slots.length);
      output.put(slots);
    }
  }

  static @Nullable SentAlarm decode(ByteBuffer input) {
    return input.get() == 0
        ? null
        : new SentAlarm(
            AlarmFields.getAlarm(input),
            BitSet.valueOf(Fields.getBytes(input, Fields.getVarint(input))));
  }
}
