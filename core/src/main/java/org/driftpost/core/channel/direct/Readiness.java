package org.driftpost.core.channel.direct;

/** What an exchange needs from the reconciler. */
public interface Readiness {
  /** Returns whether the node may send and deliver. */
  boolean isReady();

  /** Applies what has waited, and what the latest packets have changed. */
  void runDeferredTasks();
}
