package org.driftpost.core.channel.fact;

import org.driftpost.core.channel.wire.Generations;

/**
 * The position of a fact in its log: the issuer's incarnation (48 bits) above the fact's number
 * (15), so that positions compare as numbers. Numbers start at 1 in each incarnation.
 */
public final class Position {
  /** Of a local fact that no issuer has sent. It precedes all others, and is never replicated. */
  public static final long PROVISIONAL = 0;

  private static final int NUMBER_BITS = 15;
  public static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;

  private Position() {}

  public static long pack(long incarnation, int number) {
    if (incarnation < 0 || incarnation > Generations.MAX || number < 0 || number > MAX_NUMBER) {
      throw new IllegalArgumentException(
          "incarnation " + incarnation + " or number " + number + " is out of range");
    }
    return incarnation << NUMBER_BITS | number;
  }

  public static long getIncarnation(long position) {
    return position >>> NUMBER_BITS;
  }

  public static int getNumber(long position) {
    return (int) position & MAX_NUMBER;
  }
}
