package org.driftpost.replay.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Runs tasks on threads of its own. */
final class ThreadRunner implements TaskRunner {
  private final TaskScheduler scheduler;
  private final Listener listener;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder busyNanos = new LongAdder();

  ThreadRunner(TaskScheduler scheduler, int threadCount, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    for (int index = 0; index < threadCount; index++) {
      Thread thread = new Thread(this::runTasks, "replay-" + index);
      thread.setDaemon(true);
      threads.add(thread);
    }
    threads.forEach(Thread::start);
  }

  @Override
  public long getBusyNanos() {
    return busyNanos.sum() / threads.size();
  }

  @Override
  public void waitUntilStopped() {
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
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
    }
  }
}
