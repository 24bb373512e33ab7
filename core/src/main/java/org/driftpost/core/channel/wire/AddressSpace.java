package org.driftpost.core.channel.wire;

import org.driftpost.core.envelope.Vaccine;

/**
 * An epoch and a destination zone, packed into the high and low half of an int. Indexes restart in
 * each space, so envelopes lost in a zone that the contact has left do not hide later ones.
 */
public final class AddressSpace {
  private AddressSpace() {}

  public static int pack(int epoch, int zone) {
    return epoch << 16 | zone;
  }

  public static int getEpoch(int space) {
    return space >>> 16;
  }

  public static int getZone(int space) {
    return space & 0xffff;
  }

  public static int addEpochs(int space, int epochCount) {
    return space + (epochCount << 16);
  }

  /** Returns the value that the epoch's address key maps to the secret at {@code index}. */
  public static long getPrfInput(int space, int index) {
    return (long) getZone(space) << Integer.SIZE | index;
  }

  public static long computeAddress(int space, long secret) {
    return Vaccine.computeAddress(secret, getZone(space), getEpoch(space));
  }

  public static byte[] createVaccine(int space, long secret) {
    return Vaccine.create(secret, getZone(space), getEpoch(space));
  }
}
