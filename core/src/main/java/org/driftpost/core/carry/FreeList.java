package org.driftpost.core.carry;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Large objects that a thread has released, for its next use. In a process with many nodes this
 * keeps them in the processor's cache, and spares the old generation their garbage. Thread-safe.
 */
final class FreeList<T> {
  private final ThreadLocal<ArrayDeque<T>> released = ThreadLocal.withInitial(ArrayDeque::new);
  private final int maxCount;
  private final Supplier<T> factory;

  /** Each thread keeps at most {@code maxCount} objects. */
  FreeList(int maxCount, Supplier<T> factory) {
    this.maxCount = maxCount;
    this.factory = factory;
  }

  /** Returns the most recently released object, with its old content, or a new one. */
  T acquire() {
    T object = released.get().pollLast();
    return object != null ? object : factory.get();
  }

  /** The caller must not use {@code object} afterwards. */
  void release(T object) {
    ArrayDeque<T> objects = released.get();
    if (objects.size() < maxCount) {
      objects.addLast(object);
    }
  }
}
