package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.platform.RandomSource;

/**
 * A generation orders the restores of one end of a channel. It is a time in seconds, above 16
 * random bits that identify the restore. An end that was never restored has generation 0.
 */
public final class Generations {
  public static final int RANDOM_BITS = 16;
  static final int ENCODED_BYTES = 4 + 2;
  public static final long MAX = (1L << (Integer.SIZE + RANDOM_BITS)) - 1;

  private Generations() {}

  /** Returns the generation of a restore of a store that held {@code stored}. */
  public static long drawNext(long stored, long nowSeconds, RandomSource random) {
    return exceed(
        Math.max(stored, (nowSeconds - 1) << RANDOM_BITS), random.nextInt(1 << RANDOM_BITS));
  }

  /** Returns the generation one second after {@code other}, with the random bits of {@code own}. */
  public static long exceed(long other, long own) {
    return Math.min(MAX, (getSeconds(other) + 1) << RANDOM_BITS | getRandomBits(own));
  }

  public static long getSeconds(long generation) {
    return generation >>> RANDOM_BITS;
  }

  public static int getRandomBits(long generation) {
    return (int) generation & ((1 << RANDOM_BITS) - 1);
  }

  static ByteBuffer encode(ByteBuffer output, long generation) {
    return output.putInt((int) getSeconds(generation)).putShort((short) generation);
  }

  static long decode(ByteBuffer input) {
    return Fields.getSeconds(input) << RANDOM_BITS | Fields.getUnsignedShort(input);
  }
}
