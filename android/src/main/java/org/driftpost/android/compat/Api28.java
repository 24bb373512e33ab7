package org.driftpost.android.compat;

import android.content.Context;
import android.location.LocationManager;
import android.os.PowerManager;

/** Android 9. */
public final class Api28 {
  private Api28() {}

  public static boolean isLocationEnabled(Context context) {
    return context.getSystemService(LocationManager.class).isLocationEnabled();
  }

  /** Returns false while Battery Saver switches the satellite receiver off with the screen. */
  public static boolean hasLocationWithScreenOff(Context context) {
    int mode = context.getSystemService(PowerManager.class).getLocationPowerSaveMode();
    return mode == PowerManager.LOCATION_MODE_NO_CHANGE
        || mode == PowerManager.LOCATION_MODE_FOREGROUND_ONLY;
  }
}
