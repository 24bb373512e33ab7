package org.driftpost.replay.engine;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs tasks on the thread that also serves the sockets. On one core, a second thread would add two
 * context switches to each turn, and each of them may wait for the end of a time slice.
 */
public final class EventLoopRunner implements TaskRunner {
  private final TaskScheduler scheduler;
  private final Executor eventLoop;
  private final Listener listener;
  private boolean idle = true;
  private long accountedNanos;
  private final AtomicLong busyNanos = new AtomicLong();

  /** {@code eventLoop} has one thread, which handles its I/O between two commands. */
  public EventLoopRunner(TaskScheduler scheduler, Executor eventLoop, Listener listener) {
    this.scheduler = scheduler;
    this.eventLoop = eventLoop;
    this.listener = listener;
    scheduler.runWhenReady(this::submitCommand);
  }

  /** Includes the I/O between two tasks, unless the thread was idle. */
  @Override
  public long getBusyNanos() {
    return busyNanos.get();
  }

  @Override
  public synchronized void close() {
    scheduler.close();
    idle = true;
  }

  private void submitCommand() {
    eventLoop.execute(this::runTasks);
  }

  /** Runs one task, and then the urgent ones. */
  private synchronized void runTasks() {
    long startNanos = idle ? System.nanoTime() : accountedNanos;
    try {
      TaskScheduler.NodeTask task = scheduler.pollTask(null, false);
      while (task != null) {
        task = scheduler.pollTask(task.run() ? task : null, true);
      }
      idle = !scheduler.runWhenReady(this::submitCommand);
      listener.onUrgentTasksDone(idle);
    } catch (RuntimeException | Error e) {
      scheduler.recordFailure(e);
    }
    accountedNanos = System.nanoTime();
    busyNanos.addAndGet(accountedNanos - startNanos);
  }
}
