package org.driftpost.android.compat;

import android.app.AlarmManager;

/** Android 12. */
public final class Api31 {
  private Api31() {}

  public static boolean canScheduleExactAlarms(AlarmManager alarms) {
    return alarms.canScheduleExactAlarms();
  }
}
