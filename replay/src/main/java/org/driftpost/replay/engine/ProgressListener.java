package org.driftpost.replay.engine;

/** Follows a replay. Calls come from one thread at a time. */
public interface ProgressListener {
  ProgressListener NONE = timeSeconds -> {};

  /** The replay has finished as much work as the scenario's first {@code timeSeconds} have. */
  void onProgress(int timeSeconds);

  /** Something happened that the user should know about, such as the loss of a worker. */
  default void onNotice(String text) {}
}
