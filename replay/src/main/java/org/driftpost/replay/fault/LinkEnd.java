package org.driftpost.replay.fault;

import org.jspecify.annotations.Nullable;

/** One side of a simulated link. */
interface LinkEnd {
  /** Returns the next frame, or null if there is none now. */
  byte @Nullable [] pollFrame();

  void handleFrame(byte[] frame);

  /** Returns the time until {@link #handleTimeout} is due, or {@link Long#MAX_VALUE}. */
  long getRemainingMillis();

  void handleTimeout();

  boolean isIdle();

  void close();
}
