package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.store.RecordType;

/** The records of the inbox or the outbox: their size, and their entries by list number. */
public final class MessageIndex<E extends MessageEntry> {
  /** Removed entries are dropped together, once there is one for this many entries. */
  private static final int ENTRIES_PER_REMOVED_ENTRY = 8;

  private final List<E> entries = new ArrayList<>();
  private final ChannelStore store;
  private final Identity identity;
  private final RecordType type;
  private int removedCount;
  public long usedBytes;

  public MessageIndex(ChannelStore store, Identity identity, RecordType type) {
    this.store = store;
    this.identity = identity;
    this.type = type;
  }

  /** Returns the stored entries by list number, for the caller to add. */
  public List<E> loadEntries(Function<ByteBuffer, E> decoder) {
    List<E> loaded = new ArrayList<>();
    store.forEach(
        type,
        (input, recordId) -> {
          E entry = decoder.apply(input);
          entry.recordId = recordId;
          entry.state = store.records.getState(recordId);
          identity.raiseListNumber(entry.getListNumber());
          usedBytes += store.getRecordBytes(recordId);
          loaded.add(entry);
        });
    loaded.sort(Comparator.comparingLong(MessageEntry::getListNumber));
    return loaded;
  }

  /** Stages the entry's record. A new one without a list number gets the next. */
  public void saveRecord(E entry, byte[] body) {
    if (entry.recordId >= 0) {
      usedBytes -= store.getRecordBytes(entry.recordId);
    } else if (!entry.hasAnyFlag(MessageEntry.SHARED_NUMBERING)) {
      entry.setListNumber(identity.takeListNumber());
    }
    entry.recordId = store.put(entry.recordId, type, body, entry.state);
    usedBytes += store.getRecordBytes(entry.recordId);
  }

  public void addEntry(E entry) {
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).getListNumber() > entry.getListNumber()) {
      index--;
    }
    entries.add(index, entry);
  }

  public void removeRecord(E entry) {
    usedBytes -= store.getRecordBytes(entry.recordId);
    store.records.remove(entry.recordId);
    entry.recordId = -1;
    identity.handleEntryRemoval(entry.getListNumber());
    if (++removedCount > entries.size() / ENTRIES_PER_REMOVED_ENTRY) {
      entries.removeIf(other -> other.recordId < 0);
      removedCount = 0;
    }
  }

  public List<E> selectListed(Channel conversation) {
    return select(entry -> entry.getConversation().equals(conversation) && entry.isListed());
  }

  /** Returns a copy of the list of stored entries that match {@code filter}, oldest first. */
  public List<E> select(Predicate<E> filter) {
    return entries.stream()
        .filter(entry -> entry.recordId >= 0 && filter.test(entry))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the page of {@code query} among the listed entries that match, oldest first. */
  public <T> List<T> listMessages(MessageQuery query, Predicate<E> filter, Function<E, T> reader) {
    List<T> messages = new ArrayList<>();
    long lastNumber = query.cursor();
    int step = query.forward() ? 1 : -1;
    for (int index = findStartIndex(identity.resolveCursor(query));
        index >= 0 && index < entries.size() && messages.size() < query.maxCount();
        index += step) {
      E entry = entries.get(index);
      if (entry.isListed() && filter.test(entry)) {
        messages.add(reader.apply(entry));
        lastNumber = entry.getListNumber();
      }
    }
    if (!query.forward()) {
      Collections.reverse(messages);
    } else if (type == RecordType.INBOX) {
      // The next commit stores these, since a listing must work on a disk that refuses writes.
      identity.recordInboxCursor(query.cursor());
      identity.recordInboxCursor(lastNumber);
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
