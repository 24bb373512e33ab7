package org.driftpost.android.compat;

import android.bluetooth.le.AdvertisingSetParameters;

/** Android 14. */
public final class Api34 {
  private Api34() {}

  /** Keeps a peer that connects from reading the phone's Bluetooth name, and from bonding. */
  public static void hideDeviceName(AdvertisingSetParameters.Builder builder) {
    builder.setDiscoverable(false);
  }
}
