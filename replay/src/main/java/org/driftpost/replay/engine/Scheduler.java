package org.driftpost.replay.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on several threads so that the tasks of each node run in the order of submission, one
 * at a time. Among the tasks that are ready, the oldest runs first. Thread-safe.
 *
 * <p>Only a window of tasks is held at once. That cannot deadlock across processes: all submit in
 * trace order, so the oldest unfinished encounter is in the window of both of its processes.
 */
final class Scheduler implements AutoCloseable {
  private static final int WINDOW_TASK_COUNT = 1 << 17;
  private static final int LOCK_SPIN_COUNT = 10_000;
  private static final int BATCH_TASK_COUNT = 256;

  /** Work on one or two nodes. */
  abstract static class Task {
    private final int[] nodes;
    private final @Nullable Task[] successors;
    private long order;
    private int blockerCount;

    Task(int... nodes) {
      this.nodes = nodes;
      successors = new Task[nodes.length];
    }

    /** Returns false to keep the nodes, and run again after {@link Scheduler#resume}. */
    abstract boolean run();
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition taskReady = lock.newCondition();
  private final Condition windowDrained = lock.newCondition();
  private final PriorityQueue<Task> readyTasks =
      new PriorityQueue<>(Comparator.comparingLong(task -> task.order));
  private final @Nullable Task[] lastTasks;
  private final List<Thread> threads = new ArrayList<>();
  private final Runnable idleAction;
  private final List<Task> heldTasks = new ArrayList<>();
  private int batchTaskCount = 1;
  private long submittedCount;
  private int pendingCount;
  private int awaitedPendingCount;
  private boolean closed;
  private volatile @Nullable Throwable failure;

  /** A thread runs {@code idleAction} when it finds no task, before it waits. */
  Scheduler(int nodeCount, int threadCount, Runnable idleAction) {
    this.idleAction = idleAction;
    lastTasks = new Task[nodeCount];
    for (int index = 0; index < threadCount; index++) {
      Thread thread = new Thread(this::runTasks, "replay-" + index);
      thread.setDaemon(true);
      threads.add(thread);
    }
    threads.forEach(Thread::start);
  }

  /**
   * Makes {@link #submit} hold tasks back and add them in batches. With one task per lock, the
   * submitter queues behind the threads that it woke, and they starve. Only for a single submitter
   * whose input never waits for a held task.
   */
  void enableBatching() {
    batchTaskCount = BATCH_TASK_COUNT;
  }

  /** Adds a task, after waiting for room in the window. */
  void submit(Task task) throws InterruptedException {
    if (batchTaskCount == 1) {
      addTasks(List.of(task));
      return;
    }
    heldTasks.add(task);
    if (heldTasks.size() == batchTaskCount) {
      addHeldTasks();
    }
  }

  private void addHeldTasks() throws InterruptedException {
    if (!heldTasks.isEmpty()) {
      addTasks(heldTasks);
      heldTasks.clear();
    }
  }

  private void addTasks(List<Task> tasks) throws InterruptedException {
    acquireLock();
    try {
      if (pendingCount >= WINDOW_TASK_COUNT) {
        waitForPendingCount(WINDOW_TASK_COUNT * 7 / 8);
      }
      for (Task task : tasks) {
        task.order = submittedCount++;
        pendingCount++;
        for (int node : task.nodes) {
          Task predecessor = lastTasks[node];
          if (predecessor != null) {
            predecessor.successors[predecessor.nodes[0] == node ? 0 : 1] = task;
            task.blockerCount++;
          }
          lastTasks[node] = task;
        }
        enqueueIfReady(task);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Runs a task again that returned false. */
  void resume(Task task) {
    acquireLock();
    try {
      enqueueIfReady(task);
    } finally {
      lock.unlock();
    }
  }

  @Nullable Throwable getFailure() {
    return failure;
  }

  void waitUntilDrained() throws InterruptedException {
    addHeldTasks();
    acquireLock();
    try {
      waitForPendingCount(0);
    } finally {
      lock.unlock();
    }
  }

  private void waitForPendingCount(int maxCount) throws InterruptedException {
    awaitedPendingCount = maxCount;
    while (pendingCount > maxCount && failure == null) {
      windowDrained.await();
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure != null) {
      throw new IllegalStateException("a replay thread failed: " + failure, failure);
    }
  }

  private void enqueueIfReady(Task task) {
    if (task.blockerCount == 0) {
      readyTasks.add(task);
      taskReady.signal();
    }
  }

  private void runTasks() {
    try {
      Task task = takeTask(null);
      while (task != null) {
        task = takeTask(task.run() ? task : null);
      }
    } catch (RuntimeException | Error e) {
      acquireLock();
      try {
        failure = failure == null ? e : failure;
        windowDrained.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Retires {@code finished} and returns the next task, or null once closed. */
  private @Nullable Task takeTask(@Nullable Task finished) {
    acquireLock();
    try {
      if (finished != null) {
        retire(finished);
      }
      if (!readyTasks.isEmpty()) {
        return closed ? null : readyTasks.poll();
      }
    } finally {
      lock.unlock();
    }
    idleAction.run();
    acquireLock();
    try {
      while (readyTasks.isEmpty() && !closed) {
        taskReady.awaitUninterruptibly();
      }
      return closed ? null : readyTasks.poll();
    } finally {
      lock.unlock();
    }
  }

  /** The lock is held for microseconds, and waking a parked thread takes far longer than that. */
  private void acquireLock() {
    for (int spin = 0; spin < LOCK_SPIN_COUNT; spin++) {
      if (!lock.isLocked() && lock.tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    lock.lock();
  }

  private void retire(Task task) {
    for (int index = 0; index < task.nodes.length; index++) {
      Task successor = task.successors[index];
      if (successor == null) {
        lastTasks[task.nodes[index]] = null;
      } else {
        // A finished task in the old generation would otherwise keep all its successors alive.
        task.successors[index] = null;
        successor.blockerCount--;
        enqueueIfReady(successor);
      }
    }
    if (--pendingCount == awaitedPendingCount) {
      windowDrained.signalAll();
    }
  }

  /** Drops the remaining tasks, and returns when no task is running. */
  @Override
  public void close() {
    acquireLock();
    try {
      closed = true;
      taskReady.signalAll();
    } finally {
      lock.unlock();
    }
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
}
