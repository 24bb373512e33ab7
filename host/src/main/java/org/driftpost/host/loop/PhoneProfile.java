package org.driftpost.host.loop;

/** How the app runs its node. The replay's {@code android} hardware uses the same values. */
public final class PhoneProfile {
  public static final long STORAGE_BYTES = 128_000_000;

  /** A kill loses the routing state since the last maintenance or encounter. */
  public static final long MAINTENANCE_PERIOD_MILLIS = 5 * 60_000;

  private PhoneProfile() {}
}
