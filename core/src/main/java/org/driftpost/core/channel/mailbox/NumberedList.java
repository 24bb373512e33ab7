package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Received messages or attempts by list number. A removal takes amortized constant time. */
final class NumberedList<E extends NumberedList.Element> {
  /** Removed elements are dropped together, once there is one for this many elements. */
  private static final int ELEMENTS_PER_REMOVED_ELEMENT = 8;

  interface Element {
    /** Returns the public sequence number, which the inbox and the outbox share. */
    long getListNumber();

    /** Once false, it stays false. */
    boolean isListed();
  }

  private final List<E> elements = new ArrayList<>(0);
  private int removedCount;

  /** No element before this index is listed. */
  private int firstIndex;

  /** Only a loader may add elements out of order, and then calls {@link #sort}. */
  void add(E element) {
    elements.add(element);
  }

  void sort() {
    elements.sort(Comparator.comparingLong(Element::getListNumber));
  }

  /** Call it once for each element that is no longer listed. */
  void handleRemoval() {
    if (++removedCount > elements.size() / ELEMENTS_PER_REMOVED_ELEMENT) {
      elements.removeIf(element -> !element.isListed());
      removedCount = 0;
      firstIndex = 0;
    }
  }

  /** Returns the oldest element, or null. */
  @Nullable E findFirst() {
    while (firstIndex < elements.size() && !elements.get(firstIndex).isListed()) {
      firstIndex++;
    }
    return firstIndex < elements.size() ? elements.get(firstIndex) : null;
  }

  /** Returns the oldest element that matches, or null. */
  @Nullable E findFirst(Predicate<E> filter) {
    E first = findFirst();
    List<E> page =
        first == null ? List.of() : selectPage(first.getListNumber() - 1, true, 1, filter);
    return page.isEmpty() ? null : page.get(0);
  }

  /** Returns a copy of the elements that match, oldest first. */
  List<E> select(Predicate<E> filter) {
    return selectPage(Long.MIN_VALUE, true, Integer.MAX_VALUE, filter);
  }

  /** Returns the matches that are nearest to {@code cursor} on one of its sides, oldest first. */
  List<E> selectPage(long cursor, boolean forward, int maxCount, Predicate<E> filter) {
    List<E> page = new ArrayList<>();
    for (int index = findStartIndex(cursor, forward);
        index >= 0 && index < elements.size() && page.size() < maxCount;
        index += forward ? 1 : -1) {
      E element = elements.get(index);
      if (element.isListed() && filter.test(element)) {
        page.add(element);
      }
    }
    if (!forward) {
      Collections.reverse(page);
    }
    return page;
  }

  private int findStartIndex(long cursor, boolean forward) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long listNumber = elements.get(middle).getListNumber();
      if (forward ? listNumber <= cursor : listNumber < cursor) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return forward ? low : low - 1;
  }
}
