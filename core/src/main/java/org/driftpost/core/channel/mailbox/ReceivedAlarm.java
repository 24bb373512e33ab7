package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.wire.AlarmFields;

/**
 * The end of an {@link InboxEntry}'s record that only an alarm has.
 *
 * @param informedIncarnation the author's incarnation that has the acknowledgment, or {@link #NONE}
 */
record ReceivedAlarm(Alarm alarm, long informedIncarnation) {
  static final long NONE = -1;

  void encode(ByteBuffer output) {
    AlarmFields.putAlarm(output, alarm);
    output.putLong(informedIncarnation);
  }

  static ReceivedAlarm decode(ByteBuffer input) {
    return new ReceivedAlarm(AlarmFields.getAlarm(input), input.getLong());
  }
}
