package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * What a handshake or a reset states about its sender.
 *
 * @param isSettled whether nothing that an earlier incarnation has read can still be sent again
 * @param sessionSerial counts, modulo 256, the sessions with the recipient that the sender has
 *     ended
 * @param stream the default stream of the packets under that handshake's keys
 * @param lastSequence the number of the latest message in {@code stream}
 */
public record SenderState(
    long incarnation, boolean isSettled, int sessionSerial, long stream, int lastSequence) {
  public static final int ENCODED_BYTES = Generations.ENCODED_BYTES + Fields.STREAM_BYTES + 4 + 1;
  private static final int SETTLED = 1 << 31;

  public void encode(ByteBuffer output) {
    Fields.putStream(Generations.encode(output, incarnation), stream)
        .putInt((isSettled ? SETTLED : 0) | lastSequence)
        .put((byte) sessionSerial);
  }

  public static SenderState decode(ByteBuffer input) {
    long incarnation = Generations.decode(input);
    long stream = Fields.getStream(input);
    int word = input.getInt();
    return new SenderState(
        incarnation,
        (word & SETTLED) != 0,
        Fields.getUnsignedByte(input),
        stream,
        word & MessageHeader.MAX_SEQUENCE);
  }
}
