package org.driftpost.host.loop;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that touches a daemon's node. Other threads use {@link #call} and {@link #wakeUp};
 * the other methods are for the loop's thread, or for the time before {@link #start}.
 */
public final class EventLoop implements Closeable {
  private static final long FAILURE_RETRY_MILLIS = 200;

  private static final class PeriodicTask {
    final long periodMillis;
    final Consumer<Node> action;
    long dueMillis = Long.MIN_VALUE;

    PeriodicTask(long periodMillis, Consumer<Node> action) {
      this.periodMillis = periodMillis;
      this.action = action;
    }
  }

  private final Node node;
  private final Clock clock;
  private final DaemonLog log;
  private final Selector selector = Selector.open();
  private final Thread thread = new Thread(this::runUntilClosed, "driftpost-node");
  // Callers block, so the queue is no longer than the number of their threads.
  private final Queue<FutureTask<?>> calls = new ConcurrentLinkedQueue<>();
  // A call that runs during a poll may add or remove a transport.
  private final List<Transport> transports = new CopyOnWriteArrayList<>();
  private final List<PeriodicTask> periodicTasks = new ArrayList<>();
  private final CompletableFuture<Boolean> stoppedCleanly = new CompletableFuture<>();
  private volatile boolean closed;

  /** The transports must not wait for work that keeps failing. */
  private boolean hasRemainingWorkFailed;

  public EventLoop(Node node, Clock clock, DaemonLog log) throws IOException {
    this.node = node;
    this.clock = clock;
    this.log = log;
    node.enableWorkLimit();
  }

  public Node getNode() {
    return node;
  }

  public Selector getSelector() {
    return selector;
  }

  public Clock getClock() {
    return clock;
  }

  public DaemonLog getLog() {
    return log;
  }

  /** Adds a transport, which the loop closes. */
  public void addTransport(Transport transport) {
    transports.add(transport);
  }

  /** Removes and closes a transport. */
  public void removeTransport(Transport transport) throws IOException {
    transports.remove(transport);
    transport.close();
  }

  /** Runs {@code action} at the start, and then every {@code periodMillis}. */
  public void addPeriodicTask(long periodMillis, Consumer<Node> action) {
    periodicTasks.add(new PeriodicTask(periodMillis, action));
  }

  /** Returns the gauges of all transports, summed by name. */
  public Map<String, Long> getGauges() {
    Map<String, Long> gauges = new TreeMap<>();
    for (Transport transport : transports) {
      transport.getGauges().forEach((name, value) -> gauges.merge(name, value, Long::sum));
    }
    return gauges;
  }

  public void start() {
    thread.start();
  }

  public void wakeUp() {
    selector.wakeup();
  }

  /** Runs {@code action} on the loop's thread, waits for it, and rethrows what it throws. */
  public <T> T call(Callable<T> action) throws IOException {
    FutureTask<T> task = new FutureTask<>(() -> callOrAbort(action));
    calls.add(task);
    wakeUp();
    if (closed && calls.remove(task)) {
      task.cancel(false);
    }
    try {
      return task.get();
    } catch (CancellationException e) {
      throw new IOException("the daemon is stopping", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for the node", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  /** The loop outlives an {@link Error}, so a later commit must not store half of the call. */
  private <T> T callOrAbort(Callable<T> action) throws Exception {
    try {
      return action.call();
    } catch (Error e) {
      node.abortChanges(new IllegalStateException(e));
      throw e;
    }
  }

  /** Runs the waiting calls. Transports use it between frames, to keep the owner's latency low. */
  public void runPendingCalls() {
    // New calls wait for the next turn, so that busy clients cannot starve the encounters.
    for (int remaining = calls.size(); remaining > 0; remaining--) {
      FutureTask<?> task = calls.poll();
      if (task != null) {
        task.run();
      }
    }
  }

  /** Logs a failure of the node or a link. After a disk failure, the node reloads by itself. */
  public void reportFailure(Exception failure) {
    if (failure instanceof StorageException) {
      Throwable cause = failure.getCause();
      log.logWarning("storage failed: " + (cause == null ? failure : cause).getMessage());
    } else if (failure instanceof IOException || failure instanceof RefusedException) {
      // The message could name a peer or a contact.
      log.logWarning("a link or task failed with " + failure.getClass().getSimpleName());
    } else {
      log.logBug(failure);
    }
  }

  /** Waits for the thread to end. Returns false if it died rather than was closed. */
  public boolean awaitTermination() {
    return stoppedCleanly.join();
  }

  /** Stops the thread and closes the transports. Call it from any other thread. */
  @Override
  public void close() throws IOException {
    closed = true;
    if (thread.getState() != Thread.State.NEW) {
      wakeUp();
      awaitTermination();
    }
    try (selector) {
      for (Transport transport : transports) {
        transport.close();
      }
    }
  }

  private void runUntilClosed() {
    boolean clean = false;
    try {
      while (!closed) {
        runPendingCalls();
        long deadlineMillis = Math.min(runPeriodicTasks(), pollTransports());
        deadlineMillis = Math.min(deadlineMillis, runRemainingWork());
        if (calls.isEmpty()) {
          handleIdle();
        }
        long nowMillis = clock.getMonotonicMillis();
        // Not earlier: a transport with many channels reads only the selected ones.
        selector.selectedKeys().clear();
        if (deadlineMillis <= nowMillis || !calls.isEmpty()) {
          selector.selectNow();
        } else {
          selector.select(deadlineMillis == Long.MAX_VALUE ? 0 : deadlineMillis - nowMillis);
        }
      }
      clean = true;
    } catch (IOException e) {
      reportFailure(e);
    } finally {
      closed = true;
      for (@Nullable FutureTask<?> task = calls.poll(); task != null; task = calls.poll()) {
        task.cancel(false);
      }
      stoppedCleanly.complete(clean);
    }
  }

  /** Returns when the loop must run again. What it has sealed may be due on an open link. */
  private long runRemainingWork() {
    hasRemainingWorkFailed = false;
    try {
      if (!node.hasRemainingWork()) {
        return Long.MAX_VALUE;
      }
      node.runDueTasks();
      return clock.getMonotonicMillis();
    } catch (RuntimeException e) {
      hasRemainingWorkFailed = true;
      reportFailure(e);
      return clock.getMonotonicMillis() + FAILURE_RETRY_MILLIS;
    }
  }

  private void handleIdle() {
    try {
      node.handleIdle();
    } catch (StorageException e) {
      reportFailure(e);
    }
  }

  private long runPeriodicTasks() {
    long deadlineMillis = Long.MAX_VALUE;
    for (PeriodicTask task : periodicTasks) {
      long nowMillis = clock.getMonotonicMillis();
      if (task.dueMillis <= nowMillis) {
        task.dueMillis = nowMillis + task.periodMillis;
        try {
          task.action.accept(node);
        } catch (RuntimeException e) {
          reportFailure(e);
        }
      }
      deadlineMillis = Math.min(deadlineMillis, task.dueMillis);
    }
    return deadlineMillis;
  }

  private long pollTransports() {
    long deadlineMillis = Long.MAX_VALUE;
    for (Transport transport : transports) {
      if (!transports.contains(transport)) {
        continue;
      }
      long nowMillis = clock.getMonotonicMillis();
      try {
        node.applyNetworkUpdate();
        if (!hasRemainingWorkFailed && !node.isReadyForEncounters()) {
          return nowMillis;
        }
        deadlineMillis = Math.min(deadlineMillis, transport.poll(node, nowMillis));
      } catch (IOException | RuntimeException e) {
        reportFailure(e);
        deadlineMillis = Math.min(deadlineMillis, nowMillis + FAILURE_RETRY_MILLIS);
      }
    }
    return deadlineMillis;
  }
}
