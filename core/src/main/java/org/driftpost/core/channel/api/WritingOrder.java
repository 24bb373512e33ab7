package org.driftpost.core.channel.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Sorts messages into the order in which each contact wrote them. */
public final class WritingOrder {
  private WritingOrder() {}

  /** Returns {@code items} with each contact's sorted by order key, at the indexes they had. */
  public static <T> List<T> sortWithinContacts(
      Collection<T> items, ToLongFunction<T> contactIds, ToLongFunction<T> orderKeys) {
    List<T> sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparingLong(orderKeys));
    Map<Long, ArrayDeque<T>> byContact = new HashMap<>();
    for (T item : sorted) {
      byContact.computeIfAbsent(contactIds.applyAsLong(item), id -> new ArrayDeque<>()).add(item);
    }
    sorted.clear();
    for (T item : items) {
      sorted.add(Objects.requireNonNull(byContact.get(contactIds.applyAsLong(item))).remove());
    }
    return sorted;
  }
}
