package org.driftpost.replay.engine;

/** Runs the tasks of a {@link TaskScheduler}. Thread-safe. */
interface TaskRunner {
  /** Called whenever a thread has no urgent task left to run. */
  interface Listener {
    /** The thread is {@code idle} if it has no other task either. */
    void onUrgentTasksDone(boolean idle);
  }

  /** Returns the time that was spent with a task, as a mean over the threads. */
  long getBusyNanos();

  /** Returns when no task is running. The scheduler must be closed. */
  void waitUntilStopped();
}
