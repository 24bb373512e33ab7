package org.driftpost.replay.engine;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;

/** Runs the tasks of a {@link TaskScheduler}, on new threads or on an event loop. Thread-safe. */
public final class TaskRunner implements AutoCloseable {
  /** Called whenever a thread has no urgent task left to run. */
  public interface Listener {
    /** The thread is {@code idle} if it has no other task either. */
    void onUrgentTasksDone(boolean idle);
  }

  private final TaskScheduler scheduler;
  private final Listener listener;
  private final LongAdder busyNanos = new LongAdder();
  private final List<CompletableFuture<Void>> threadExits = new ArrayList<>();
  private boolean loopIdle = true;
  private long accountedNanos;

  public TaskRunner(TaskScheduler scheduler, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  public void startThreads(int threadCount) {
    ThreadFactory threads = new DefaultThreadFactory("replay", true);
    while (threadExits.size() < threadCount) {
      threadExits.add(
          CompletableFuture.runAsync(
              this::runUntilClosed, body -> threads.newThread(body).start()));
    }
  }

  /**
   * Uses the one thread of {@code eventLoop}, which handles its I/O between two commands. On one
   * core, a second thread would add two context switches to each turn, and each of them may wait
   * for the end of a time slice.
   */
  public void startOnEventLoop(Executor eventLoop) {
    loopIdle = !scheduler.runWhenReady(() -> eventLoop.execute(() -> runCommand(eventLoop)));
  }

  /** Returns the time with a task, or with I/O between two, as a mean over the threads. */
  public long getBusyNanos() {
    return busyNanos.sum() / getThreadCount();
  }

  public int getThreadCount() {
    return Math.max(1, threadExits.size());
  }

  /** Drops the remaining tasks, and returns when none is running. */
  @Override
  public synchronized void close() {
    scheduler.close();
    threadExits.forEach(CompletableFuture::join);
  }

  private static TaskScheduler.Run runTask(TaskScheduler.NodeTask task) {
    long startNanos = JvmMeters.getThreadCpuNanos();
    boolean finished = task.run();
    return new TaskScheduler.Run(task, finished, JvmMeters.getThreadCpuNanos() - startNanos);
  }

  private void runUntilClosed() {
    try {
      for (TaskScheduler.NodeTask task; (task = scheduler.waitForTask()) != null; ) {
        while (task != null) {
          long startNanos = System.nanoTime();
          task = scheduler.pollTask(runTask(task), false);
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

  /** Runs one task and then the urgent ones, and schedules the next command. */
  private synchronized void runCommand(Executor eventLoop) {
    long startNanos = loopIdle ? System.nanoTime() : accountedNanos;
    try {
      TaskScheduler.NodeTask task = scheduler.pollTask(null, false);
      while (task != null) {
        task = scheduler.pollTask(runTask(task), true);
      }
      startOnEventLoop(eventLoop);
      listener.onUrgentTasksDone(loopIdle);
    } catch (RuntimeException | Error e) {
      scheduler.recordFailure(e);
    }
    accountedNanos = System.nanoTime();
    busyNanos.add(accountedNanos - startNanos);
  }
}
