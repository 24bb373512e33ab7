package org.driftpost.core.channel.wire;

/**
 * The order key of a private or a list's message: a logical second above the low bits of its
 * sequence number. It has 53 bits, so JSON represents it exactly.
 */
public final class OrderKeys {
  private static final int SEQUENCE_BITS = 21;

  private OrderKeys() {}

  public static long pack(long seconds, int sequence) {
    return seconds << SEQUENCE_BITS | (sequence & ((1 << SEQUENCE_BITS) - 1));
  }

  public static long getSeconds(long orderKey) {
    return orderKey >>> SEQUENCE_BITS;
  }
}
