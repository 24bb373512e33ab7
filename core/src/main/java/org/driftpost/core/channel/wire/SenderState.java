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
  public static final int ENCODED_BYTES = 2 * Generations.ENCODED_BYTES + 3;
  private static final int SETTLED = 1 << 23;

  public void encode(ByteBuffer output) {
    int word = (isSettled ? SETTLED : 0) | lastSequence;
    Generations.encode(Generations.encode(output, incarnation), stream);
    output.put((byte) (word >>> Short.SIZE)).putShort((short) word);
  }

  public static SenderState decode(ByteBuffer input) {
    long incarnation = Generations.decode(input);
    long stream = Generations.decode(input);
    int word = Fields.getUnsignedByte(input) << Short.SIZE | Fields.getUnsignedShort(input);
    return new SenderState(incarnation, (word & SETTLED) != 0, stream, word & Packet.MAX_SEQUENCE);
  }
}
