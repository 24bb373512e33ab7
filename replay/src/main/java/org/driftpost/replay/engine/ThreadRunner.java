package org.driftpost.replay.engine;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Runs tasks on threads of its own. */
public final class ThreadRunner implements TaskRunner {
  private final TaskScheduler scheduler;
  private final Listener listener;
  private final int threadCount;
  private final Semaphore stoppedThreads = new Semaphore(0);
  private final LongAdder busyNanos = new LongAdder();

  public ThreadRunner(TaskScheduler scheduler, int threadCount, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.threadCount = threadCount;
    for (int index = 0; index < threadCount; index++) {
      Thread thread = new Thread(this::runTasks, "replay-" + index);
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  public long getBusyNanos() {
    return busyNanos.sum() / threadCount;
  }

  @Override
  public void close() {
    scheduler.close();
    stoppedThreads.acquireUninterruptibly(threadCount);
    stoppedThreads.release(threadCount);
  }

  private void runTasks() {
    try {
      for (TaskScheduler.NodeTask task; (task = scheduler.waitForTask()) != null; ) {
        while (task != null) {
          long startNanos = System.nanoTime();
          task = scheduler.pollTask(task.run() ? task : null, false);
          if (task == null || !task.urgent) {
            listener.onUrgentTasksDone(task == null);
          }
          busyNanos.add(System.nanoTime() - startNanos);
        }
      }
    } catch (RuntimeException | Error e) {
      scheduler.recordFailure(e);
    } finally {
      stoppedThreads.release();
    }
  }
}
