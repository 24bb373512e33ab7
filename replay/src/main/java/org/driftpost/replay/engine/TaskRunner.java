package org.driftpost.replay.engine;

/** Runs the tasks of a {@link TaskScheduler}. Thread-safe. */
public interface TaskRunner extends AutoCloseable {
  /** Called whenever a thread has no urgent task left to run. */
  interface Listener {
    /** The thread is {@code idle} if it has no other task either. */
    void onUrgentTasksDone(boolean idle);
  }

  /** Returns the time that was spent with a task, as a mean over the threads. */
  long getBusyNanos();

  /** Drops the remaining tasks, and returns when none is running. */
  @Override
  void close();
}
