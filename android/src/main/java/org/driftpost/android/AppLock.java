package org.driftpost.android;

import org.driftpost.core.platform.Clock;

/** Decides when the optional lock covers the screens. The node runs regardless. Thread-safe. */
public final class AppLock {
  /** Long enough to pick a file or a share target in another app. */
  static final long GRACE_PERIOD_MILLIS = 30_000;

  private final AppSettings settings;
  private final Clock clock;
  private int visibleScreenCount;
  private long lockMillis = Long.MIN_VALUE;

  AppLock(AppSettings settings, Clock clock) {
    this.settings = settings;
    this.clock = clock;
  }

  public synchronized boolean isLocked() {
    return settings.isSet(AppSettings.Flag.LOCK)
        && visibleScreenCount == 0
        && clock.getMonotonicMillis() >= lockMillis;
  }

  public synchronized void unlock() {
    lockMillis = clock.getMonotonicMillis() + GRACE_PERIOD_MILLIS;
  }

  /** Returns whether a screen may show its content. If so, it calls {@link #handleScreenHidden}. */
  public synchronized boolean tryShowScreen() {
    if (isLocked()) {
      return false;
    }
    visibleScreenCount++;
    return true;
  }

  public synchronized void handleScreenHidden() {
    visibleScreenCount--;
    unlock();
  }
}
