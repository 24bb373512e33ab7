package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** The first send of a resent message. With the author's device, its ID identifies the message. */
public record Origin(long messageId, long createdSeconds) {
  /** How long after its first send a message can be sent again. */
  public static final int MAX_RESEND_AGE_SECONDS = Messenger.MAX_RESEND_DAYS * Epochs.EPOCH_SECONDS;

  /** The age at which the last resend of a message has expired. */
  public static final int MAX_AGE_SECONDS = MAX_RESEND_AGE_SECONDS + Envelope.MAX_TTL_SECONDS;

  static final int OPTION_BYTES = 1 + 8 + 4;

  void encode(ByteBuffer output) {
    output.putLong(messageId).putInt((int) createdSeconds);
  }

  static Origin decode(ByteBuffer input) {
    return new Origin(input.getLong(), Fields.getSeconds(input));
  }

  public static void encodeOptional(@Nullable Origin origin, ByteBuffer output) {
    output.put((byte) (origin == null ? 0 : 1));
    if (origin != null) {
      origin.encode(output);
    }
  }

  public static @Nullable Origin decodeOptional(ByteBuffer input) {
    return input.get() == 0 ? null : decode(input);
  }
}
