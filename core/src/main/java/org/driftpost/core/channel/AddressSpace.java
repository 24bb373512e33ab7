package org.driftpost.core.channel;

/**
 * An epoch and a destination zone, packed into the high and low half of an int. Indexes restart in
 * each space, so envelopes lost in a zone that the contact has left do not hide later ones.
 */
final class AddressSpace {
  private AddressSpace() {}

  static int pack(int epoch, int zone) {
    return epoch << 16 | zone;
  }

  static int getEpoch(int space) {
    return space >>> 16;
  }

  static int getZone(int space) {
    return space & 0xffff;
  }

  /** Returns the value that the epoch's address key maps to the address at {@code index}. */
  static long getPrfInput(int space, int index) {
    return (long) getZone(space) << Integer.SIZE | index;
  }
}
