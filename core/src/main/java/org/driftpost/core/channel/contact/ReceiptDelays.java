package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;

/**
 * The delays of a worker's last eight receipts, in the state word of the contact's record, so that
 * a receipt rewrites no record. Each is one byte on a logarithmic scale, and is exact to 3%.
 */
final class ReceiptDelays {
  /** The code 255 then stands for more than the longest life of a message. */
  private static final double CODES_PER_E_FOLD = 18;

  private ReceiptDelays() {}

  static long add(long word, long delaySeconds) {
    long code =
        1 + Math.round(CODES_PER_E_FOLD * StrictMath.log((double) Math.max(1, delaySeconds)));
    return word << Byte.SIZE | Math.min(code, 0xff);
  }

  /** Returns the delays in seconds, the newest first. */
  static List<Long> decode(long word) {
    List<Long> delays = new ArrayList<>(0);
    for (long rest = word; rest != 0; rest >>>= Byte.SIZE) {
      delays.add(Math.round(StrictMath.exp(((rest & 0xff) - 1) / CODES_PER_E_FOLD)));
    }
    return delays;
  }
}
