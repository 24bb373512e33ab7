package org.driftpost.daemon.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs HTTP exchanges on a fixed number of threads. An exchange blocks its thread for as long as
 * its client neither sends nor reads, so while exchanges are queued, stalled ones are interrupted,
 * which closes their connections. Thread-safe.
 */
final class ExchangeExecutor implements Executor {
  private static final long STALL_TIMEOUT_MILLIS = 1000;
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** A step that waits for the node, not for the client. */
  interface ServerStep<T> {
    T run() throws IOException;
  }

  private final ThreadPoolExecutor workers;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Thread, Long> progressTimesNanos = new HashMap<>();
  private boolean checkScheduled;

  ExchangeExecutor(int threadCount) {
    workers =
        new ThreadPoolExecutor(
            threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>());
    workers.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable exchange) {
    workers.execute(
        () -> {
          recordProgress();
          try {
            exchange.run();
          } finally {
            suspendTimeout();
          }
        });
    scheduleCheck();
  }

  /** Restarts the stall timeout of the calling thread's exchange. */
  synchronized void recordProgress() {
    progressTimesNanos.put(Thread.currentThread(), System.nanoTime());
  }

  <T> T runWithoutTimeout(ServerStep<T> step) throws IOException {
    suspendTimeout();
    try {
      return step.run();
    } finally {
      recordProgress();
    }
  }

  synchronized void shutDown() {
    timer.shutdownNow();
    workers.shutdownNow();
  }

  private synchronized void suspendTimeout() {
    progressTimesNanos.remove(Thread.currentThread());
    // An interrupt that came after the last blocking call must not abort a call on the node.
    if (!workers.isShutdown()) {
      var unused = Thread.interrupted();
    }
  }

  private synchronized void scheduleCheck() {
    if (!checkScheduled && !workers.getQueue().isEmpty() && !timer.isShutdown()) {
      checkScheduled = true;
      var unused =
          timer.schedule(this::interruptStalled, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void interruptStalled() {
    checkScheduled = false;
    if (!workers.getQueue().isEmpty()) {
      long limitNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(STALL_TIMEOUT_MILLIS);
      progressTimesNanos.forEach(
          (thread, timeNanos) -> {
            if (timeNanos - limitNanos < 0) {
              thread.interrupt();
            }
          });
    }
    scheduleCheck();
  }
}
