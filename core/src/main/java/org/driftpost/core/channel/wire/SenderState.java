package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * What a handshake or a reset states about its sender.
 *
 * @param isSettled whether nothing that an earlier incarnation has read can still be sent again
 * @param stream the default stream of the packets under that handshake's keys
 * @param lastSequence the number of the latest message in {@code stream}
 */
public record SenderState(long incarnation, boolean isSettled, long stream, int lastSequence) {
  public static final int ENCODED_BYTES = Generations.ENCODED_BYTES + Fields.STREAM_BYTES + 4;
  private static final int SETTLED = 1 << 31;

  public void encode(ByteBuffer output) {
    Fields.putStream(Generations.encode(output, incarnation), stream)
        .putInt((isSettled ? SETTLED : 0) | lastSequence);
  }

  public static SenderState decode(ByteBuffer input) {
    long incarnation = Generations.decode(input);
    long stream = Fields.getStream(input);
    int word = input.getInt();
    return new SenderState(
        incarnation, (word & SETTLED) != 0, stream, word & MessageHeader.MAX_SEQUENCE);
  }
}
