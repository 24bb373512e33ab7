package org.driftpost.android;

import android.content.Context;
import java.util.function.Function;
import org.driftpost.android.background.PositionTracker;
import org.driftpost.android.node.KeystoreKeyWrapper;
import org.driftpost.android.node.NodeController;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.ble.BleRadio;
import org.jspecify.annotations.Nullable;

/** What the app's screens and its service share for the life of the process. */
public final class AppContext {
  private final Clock clock;
  private final KeystoreKeyWrapper keyWrapper;
  private final Function<Runnable, @Nullable BleRadio> radioFactory;
  private final AppSettings settings;
  private final AppLock lock;
  private final NodeController controller;
  private volatile boolean chatVisible;
  private volatile @Nullable PositionTracker positionTracker;

  /** {@code radioFactory} takes the radio's wake-up action, and returns null without BLE. */
  AppContext(
      Context context,
      Clock clock,
      KeystoreKeyWrapper keyWrapper,
      Function<Runnable, @Nullable BleRadio> radioFactory) {
    this.clock = clock;
    this.keyWrapper = keyWrapper;
    this.radioFactory = radioFactory;
    settings = new AppSettings(context);
    lock = new AppLock(settings, clock);
    controller =
        new NodeController(
            context.getNoBackupFilesDir().toPath().resolve("node"), keyWrapper, clock);
  }

  public static AppContext get(Context context) {
    return ((DriftpostApplication) context.getApplicationContext()).getAppContext();
  }

  public Clock getClock() {
    return clock;
  }

  public KeystoreKeyWrapper getKeyWrapper() {
    return keyWrapper;
  }

  public @Nullable BleRadio createRadio(Runnable wakeUp) {
    return radioFactory.apply(wakeUp);
  }

  public AppSettings getSettings() {
    return settings;
  }

  public AppLock getLock() {
    return lock;
  }

  public NodeController getController() {
    return controller;
  }

  public boolean isChatVisible() {
    return chatVisible;
  }

  public void setChatVisible(boolean chatVisible) {
    this.chatVisible = chatVisible;
  }

  /** Returns null unless the service is running. */
  public @Nullable PositionTracker getPositionTracker() {
    return positionTracker;
  }

  public void setPositionTracker(@Nullable PositionTracker positionTracker) {
    this.positionTracker = positionTracker;
  }
}
