package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.state.MessageEntry;

/** The entries of the inbox or the outbox by list number, to find a page by bisection. */
public final class MessageIndex<E extends MessageEntry> {
  /** Removed entries are dropped together, once there is one for this many entries. */
  private static final int ENTRIES_PER_REMOVED_ENTRY = 8;

  private final List<E> entries = new ArrayList<>();
  private int removedCount;

  /** Adds {@code entry}, which has the highest list number so far. */
  void addEntry(E entry) {
    assert entries.isEmpty()
            || entries.get(entries.size() - 1).getListNumber() <= entry.getListNumber()
        : "list numbers must ascend";
    entries.add(entry);
  }

  /** Call it after an entry's record is removed. */
  void handleRemoval() {
    if (++removedCount > entries.size() / ENTRIES_PER_REMOVED_ENTRY) {
      entries.removeIf(entry -> entry.recordId < 0);
      removedCount = 0;
    }
  }

  /** Returns a copy of the list of stored entries that match {@code filter}, oldest first. */
  public List<E> select(Predicate<E> filter) {
    List<E> selected = new ArrayList<>();
    for (E entry : entries) {
      if (entry.recordId >= 0 && filter.test(entry)) {
        selected.add(entry);
      }
    }
    return selected;
  }

  /** Returns the page of {@code query} among the listed entries that match, oldest first. */
  public <T> List<T> listMessages(MessageQuery query, Predicate<E> filter, Function<E, T> reader) {
    List<T> messages = new ArrayList<>();
    int step = query.forward() ? 1 : -1;
    for (int index = findStartIndex(query);
        index >= 0 && index < entries.size() && messages.size() < query.maxCount();
        index += step) {
      E entry = entries.get(index);
      if (entry.isListed() && filter.test(entry)) {
        messages.add(reader.apply(entry));
      }
    }
    if (!query.forward()) {
      Collections.reverse(messages);
    }
    return messages;
  }

  /** Returns the index of the entry nearest to the cursor in the query's direction. */
  private int findStartIndex(MessageQuery query) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long listNumber = entries.get(middle).getListNumber();
      if (query.forward() ? listNumber <= query.cursor() : listNumber < query.cursor()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return query.forward() ? low : low - 1;
  }
}
