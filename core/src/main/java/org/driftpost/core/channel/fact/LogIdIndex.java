package org.driftpost.core.channel.fact;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Set;

/**
 * The logs that name each device or subject. An office has 100,000 of those, most in two or three
 * logs, so each has a sorted array and no tree.
 */
final class LogIdIndex {
  private static final LogId[] NO_IDS = {};

  /** The arrays are replaced, never changed. Never iterated. */
  private final LongObjectHashMap<LogId[]> idsByKey = new LongObjectHashMap<>(0);

  void add(long key, LogId id) {
    LogId[] ids = idsByKey.getOrDefault(key, NO_IDS);
    int index = -Arrays.binarySearch(ids, id) - 1;
    if (index >= 0) {
      LogId[] extended = Arrays.copyOf(ids, ids.length + 1);
      System.arraycopy(ids, index, extended, index + 1, ids.length - index);
      extended[index] = id;
      idsByKey.put(key, extended);
    }
  }

  /** Returns an immutable set, in ascending order. */
  Set<LogId> listIds(long key) {
    LogId[] ids = idsByKey.getOrDefault(key, NO_IDS);
    return new AbstractSet<>() {
      @Override
      public Iterator<LogId> iterator() {
        return Arrays.asList(ids).iterator();
      }

      @Override
      public boolean contains(Object other) {
        return other instanceof LogId id && Arrays.binarySearch(ids, id) >= 0;
      }

      @Override
      public int size() {
        return ids.length;
      }
    };
  }
}
