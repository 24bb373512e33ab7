package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/** The stream in which this incarnation numbers its messages to one device or open invitation. */
public record SendStream(long id, int lastSequence) {
  private static final int ID_BITS = 48;

  /** Returns an unused stream whose ID is the top 48 of the pseudorandom {@code bits}. */
  public static SendStream create(long bits) {
    return new SendStream(bits >>> (Long.SIZE - ID_BITS), 0);
  }

  void encode(ByteBuffer output) {
    Fields.putVarints(output, id, lastSequence);
  }

  static SendStream decode(ByteBuffer input) {
    return new SendStream(Fields.getLongVarint(input), Fields.getVarint(input));
  }
}
