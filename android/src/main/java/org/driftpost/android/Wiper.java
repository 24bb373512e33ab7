package org.driftpost.android;

import android.app.ActivityManager;
import android.content.Context;
import java.io.IOException;
import org.driftpost.android.background.RelayWifi;

/** Erases everything that the app has stored. */
public final class Wiper {
  private Wiper() {}

  /**
   * Destroys the keys first, on the calling thread, since either step alone makes the store
   * unreadable. Android then ends the process, and deletes its files and notifications.
   */
  public static void wipeApp(Context context) {
    AppContext app = AppContext.get(context);
    try {
      try {
        app.getKeyWrapper().destroyKeys();
      } finally {
        app.getController().detachStore();
      }
      if (RelayWifi.isSupported()) {
        RelayWifi.trySetSavedNetwork(context, false);
      }
    } catch (IOException e) {
      app.getController().getLog().logWarning("a step of the wipe failed: " + e.getMessage());
    } finally {
      context.getSystemService(ActivityManager.class).clearApplicationUserData();
    }
  }
}
