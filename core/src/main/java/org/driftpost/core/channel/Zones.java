package org.driftpost.core.channel;

/** A home zone and an optional trip zone, packed into the high and low half of an int. */
final class Zones {
  static final int NONE = 0xffff;
  static final int UNKNOWN = pack(NONE, NONE);

  private Zones() {}

  /** Packs two zones; -1 stands for {@link #NONE}. */
  static int pack(int home, int trip) {
    return (home & NONE) << 16 | ((trip == home ? NONE : trip) & NONE);
  }

  static int getHome(int zones) {
    return zones >>> 16;
  }

  static int getTrip(int zones) {
    return zones & NONE;
  }

  /** Returns whether an envelope to each of {@code zones} also reaches {@code zone}. */
  static boolean covers(int zones, int zone) {
    return zone == NONE || zone == getHome(zones) || zone == getTrip(zones);
  }

  static boolean coversAll(int zones, int otherZones) {
    return covers(zones, getHome(otherZones)) && covers(zones, getTrip(otherZones));
  }

  /** Returns one byte that differs between two zone pairs with probability 255/256. */
  static int getDigest(int zones) {
    return ((zones ^ (zones >>> 16)) * 0x9e3779b1) >>> 24;
  }
}
