package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * Orders the resets of one end of a channel.
 *
 * @param generation see {@link Generations}
 * @param serial grows with each key share that this generation draws
 */
public record ResetId(long generation, long serial) {
  public static final ResetId NONE = new ResetId(0, 0);
  static final int ENCODED_BYTES = Generations.ENCODED_BYTES + 4;

  public boolean isAfter(ResetId other) {
    return generation != other.generation ? generation > other.generation : serial > other.serial;
  }

  public void encode(ByteBuffer output) {
    Generations.encode(output, generation).putInt((int) serial);
  }

  public static ResetId decode(ByteBuffer input) {
    ResetId id = new ResetId(Generations.decode(input), Integer.toUnsignedLong(input.getInt()));
    return id.equals(NONE) ? NONE : id;
  }
}
