package org.driftpost.android;

import android.app.ActivityManager;
import android.content.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.driftpost.android.background.PositionTracker;
import org.driftpost.android.background.RelayWifi;
import org.driftpost.android.node.KeystoreKeyWrapper;
import org.driftpost.android.node.NodeController;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.ble.BleRadio;
import org.jspecify.annotations.Nullable;

/** What the app's screens and its service share for the life of the process. */
public final class AppContext {
  public final AppSettings settings;
  public final AppLock lock;
  public final NodeController controller;
  public final AppUpdater updater;

  /** Takes the radio's wake-up action, and returns null without BLE. */
  public final Function<Runnable, @Nullable BleRadio> radioFactory;

  public volatile boolean chatVisible;

  /** Null unless the service is running. */
  public volatile @Nullable PositionTracker positionTracker;

  /** The enrollment or restore whose result no screen has shown yet. Main thread only. */
  public @Nullable SetupAttempt setupAttempt;

  private final KeystoreKeyWrapper keyWrapper;

  AppContext(
      Context context,
      Clock clock,
      KeystoreKeyWrapper keyWrapper,
      Function<Runnable, @Nullable BleRadio> radioFactory) {
    this.keyWrapper = keyWrapper;
    this.radioFactory = radioFactory;
    settings = new AppSettings(context);
    lock = new AppLock(settings, clock);
    Path directory = context.getNoBackupFilesDir().toPath().resolve("node");
    controller = new NodeController(directory, keyWrapper, clock);
    updater = new AppUpdater(context);
  }

  public static AppContext get(Context context) {
    return ((DriftpostApplication) context.getApplicationContext()).getAppContext();
  }

  /**
   * Destroys the keys first, on the calling thread, since either step alone makes the store
   * unreadable. Android then ends the process, and deletes its files and notifications.
   */
  public void wipeApp(Context context) {
    setupAttempt = null;
    try {
      try {
        keyWrapper.destroyKeys();
      } finally {
        controller.detachStore();
      }
      if (RelayWifi.isSupported()) {
        RelayWifi.trySetSavedNetwork(context, false);
      }
    } catch (IOException e) {
      controller.getLog().logWarning("a step of the wipe failed: " + e.getMessage());
    } finally {
      context.getSystemService(ActivityManager.class).clearApplicationUserData();
    }
  }
}
