package org.driftpost.daemon.bridge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Items that each have their own backoff, so that a failing one delays no other. An item that has
 * not failed precedes all that have. Not thread-safe.
 */
final class RetryQueue<T> {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** {@code delayNanos} is 0 before the first failure. */
  private record Entry<T>(T item, long dueNanos, long delayNanos) {}

  private final long startNanos = System.nanoTime();
  private final Map<T, Entry<T>> entries = new HashMap<>();

  /** An entry that {@link #entries} no longer has leaves it lazily. */
  private final PriorityQueue<Entry<T>> queue =
      new PriorityQueue<>(
          Comparator.<Entry<T>, Boolean>comparing(entry -> entry.delayNanos() > 0)
              .thenComparingLong(Entry::dueNanos));

  /** Does nothing if the item is queued. */
  void add(T item) {
    if (!entries.containsKey(item)) {
      putEntry(item, 0);
    }
  }

  void remove(T item) {
    entries.remove(item);
  }

  /** Returns the next item that is due. It stays until {@link #remove} or {@link #postpone}. */
  @Nullable T findDueItem() {
    Entry<T> first = queue.peek();
    while (first != null && !first.equals(entries.get(first.item()))) {
      queue.remove();
      first = queue.peek();
    }
    return first != null && first.dueNanos() <= getElapsedNanos() ? first.item() : null;
  }

  /** Hides the item that {@link #findDueItem} has just returned, until {@link #postpone}. */
  void claimDueItem() {
    queue.remove();
  }

  /** Doubles the item's delay, and returns whether this is its first failure. */
  boolean postpone(T item) {
    Entry<T> entry = entries.get(item);
    if (entry != null) {
      putEntry(item, Math.min(MAX_DELAY_NANOS, 2 * entry.delayNanos() + MIN_DELAY_NANOS));
    }
    return entry != null && entry.delayNanos() == 0;
  }

  /** Makes every item due. */
  void cancelDelays() {
    entries.replaceAll(
        (item, entry) -> new Entry<>(item, entry.dueNanos() - MAX_DELAY_NANOS, entry.delayNanos()));
    queue.clear();
    queue.addAll(entries.values());
  }

  private void putEntry(T item, long delayNanos) {
    Entry<T> entry = new Entry<>(item, getElapsedNanos() + delayNanos, delayNanos);
    entries.put(item, entry);
    queue.add(entry);
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }
}
