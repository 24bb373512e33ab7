package org.driftpost.core.platform;

/** The host's two clocks. */
public interface Clock {
  /** Returns milliseconds since the Unix epoch. The value may be wrong, and may jump. */
  long getWallMillis();

  /** Returns milliseconds since an arbitrary origin, including sleep. Never decreases. */
  long getMonotonicMillis();
}
