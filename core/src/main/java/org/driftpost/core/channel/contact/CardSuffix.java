package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.jspecify.annotations.Nullable;

/**
 * What makes an invitation a card.
 *
 * @param workerTag equal in all of one worker's cards, and odd
 */
record CardSuffix(int workerTag, String officeName) {
  byte[] encode() {
    return Fields.encode(output -> output.putInt(workerTag).put(officeName.getBytes(UTF_8)));
  }

  /** Returns null for an ordinary invitation. */
  static @Nullable CardSuffix parse(String uri) {
    ByteBuffer input = ByteBuffer.wrap(Invitation.parseSuffix(uri));
    return input.remaining() <= Integer.BYTES
        ? null
        : new CardSuffix(input.getInt() | 1, UTF_8.decode(input).toString());
  }
}
