package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Alarm.Coordinates;
import org.jspecify.annotations.Nullable;

/** An alarm's position, in packets and in records. */
public final class AlarmFields {
  static final int POSITION_BYTES = 2 * Integer.BYTES;

  private AlarmFields() {}

  static void putPosition(ByteBuffer output, Coordinates position) {
    output.putInt(position.latitudeMicrodegrees()).putInt(position.longitudeMicrodegrees());
  }

  /** Returns null for coordinates that are out of range, so that the alarm still arrives. */
  static @Nullable Coordinates getPosition(ByteBuffer input) {
    Coordinates position = new Coordinates(input.getInt(), input.getInt());
    return position.isValid() ? position : null;
  }

  public static void putAlarm(ByteBuffer output, Alarm alarm) {
    Coordinates position = alarm.position();
    output.put((byte) (position == null ? 0 : 1));
    if (position != null) {
      putPosition(output, position);
    }
  }

  public static Alarm getAlarm(ByteBuffer input) {
    return new Alarm(input.get() == 0 ? null : getPosition(input));
  }
}
