package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * One side's half of a key update.
 *
 * @param firstEpoch the epoch before the one in which the sender drew the key
 * @param peerKeyCheck a nonzero hash of the recipient's share, or 0 if the sender lacks it
 */
public record KeyShare(byte[] publicKey, int firstEpoch, int peerKeyCheck) {

  static final int ENCODED_BYTES = Fields.KEY_BYTES + 2 + 2;

  /** With its tag and length. */
  public static final int OPTION_BYTES = PacketOption.getEncodedBytes(ENCODED_BYTES);

  /** Returns the value by which the contact confirms this share. */
  public int computeCheck() {
    return (int) (Fields.hash64(publicKey) >>> 48) | 1;
  }

  public static KeyShare decode(ByteBuffer input) {
    return new KeyShare(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        Fields.getUnsignedShort(input));
  }

  public void encode(ByteBuffer output) {
    output.put(publicKey).putShort((short) firstEpoch).putShort((short) peerKeyCheck);
  }
}
