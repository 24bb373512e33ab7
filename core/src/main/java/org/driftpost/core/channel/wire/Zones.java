package org.driftpost.core.channel.wire;

/** A home zone and an optional trip zone, packed into the high and low half of an int. */
public final class Zones {
  public static final int NONE = 0xffff;
  public static final int UNKNOWN = pack(NONE, NONE);

  private Zones() {}

  /** Packs two zones; -1 stands for {@link #NONE}. */
  public static int pack(int home, int trip) {
    return (home & NONE) << 16 | ((trip == home ? NONE : trip) & NONE);
  }

  public static int getHome(int zones) {
    return zones >>> 16;
  }

  public static int getTrip(int zones) {
    return zones & NONE;
  }

  /** Returns whether an envelope to each of {@code zones} also reaches {@code zone}. */
  public static boolean covers(int zones, int zone) {
    return zone == NONE || zone == getHome(zones) || zone == getTrip(zones);
  }

  public static boolean coversAll(int zones, int otherZones) {
    return covers(zones, getHome(otherZones)) && covers(zones, getTrip(otherZones));
  }

  /** Returns one byte that differs between two zone pairs with probability 255/256. */
  public static int getDigest(int zones) {
    return ((zones ^ (zones >>> 16)) * 0x9e3779b1) >>> 24;
  }
}
