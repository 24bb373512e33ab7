package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;

/**
 * What named clients keep from being erased: a cursor keeps every later message of the inbox, and a
 * hold keeps one message. Each has a record, whose state word is its list number.
 */
public final class Cursors {
  private static final int VERSION = 1;

  /** Follows the name in the record of a hold. */
  private static final byte HOLD_MARKER = 1;

  private final ChannelStore store;
  private final MailboxState state;
  private final Map<String, Integer> recordIds = new TreeMap<>();

  /** By name and list number. No inner map is empty. */
  private final Map<String, NavigableMap<Long, Integer>> holdRecordIds = new TreeMap<>();

  Cursors(ChannelStore store, MailboxState state) {
    this.store = store;
    this.state = state;
    store.forEach(
        RecordType.CURSOR,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          String name = Fields.getString(input);
          if (input.hasRemaining() && input.get() == HOLD_MARKER) {
            indexHold(name, store.records.getState(recordId), recordId);
          } else {
            recordIds.put(name, recordId);
          }
        });
  }

  public void setCursor(String name, long listNumber) {
    checkArguments(name, listNumber);
    Integer recordId = recordIds.get(name);
    if (recordId == null) {
      if (recordIds.size() == Messenger.MAX_CURSOR_COUNT) {
        throw new RefusedException(
            "the limit is " + Messenger.MAX_CURSOR_COUNT + " named cursors; delete one first");
      }
      byte[] body = Fields.encode(output -> Fields.putString(output.put((byte) VERSION), name));
      store.requireSpace(body.length);
      recordId = store.put(-1, RecordType.CURSOR, body, 0);
      recordIds.put(name, recordId);
    }
    // A number that is not assigned yet would release messages that the client has never seen.
    store.records.setState(
        recordId, Math.min(state.resolveCursor(listNumber, true), state.getLastListNumber()));
  }

  void deleteCursor(String name) {
    Integer recordId = recordIds.remove(name);
    if (recordId == null) {
      throw new RefusedException("unknown_cursor", "there is no cursor named '" + name + "'");
    }
    store.records.remove(recordId);
  }

  void addHold(String name, long listNumber) {
    checkArguments(name, listNumber);
    NavigableMap<Long, Integer> holds = holdRecordIds.get(name);
    if (holds == null && holdRecordIds.size() == 2 * Messenger.MAX_CURSOR_COUNT) {
      throw new RefusedException("the limit is " + holdRecordIds.size() + " names with holds");
    }
    if (holds == null || !holds.containsKey(listNumber)) {
      byte[] body =
          Fields.encode(
              output -> {
                Fields.putString(output.put((byte) VERSION), name);
                output.put(HOLD_MARKER);
              });
      store.requireSpace(body.length);
      indexHold(name, listNumber, store.put(-1, RecordType.CURSOR, body, listNumber));
    }
  }

  void removeHold(String name, long listNumber) {
    NavigableMap<Long, Integer> holds = holdRecordIds.get(name);
    Integer recordId = holds == null ? null : holds.remove(listNumber);
    if (holds != null && recordId != null) {
      store.records.remove(recordId);
      if (holds.isEmpty()) {
        holdRecordIds.remove(name);
      }
    }
  }

  /** Call it when the message leaves the listing. */
  void removeHolds(long listNumber) {
    if (isHeld(listNumber)) {
      new ArrayList<>(holdRecordIds.keySet()).forEach(name -> removeHold(name, listNumber));
    }
  }

  public List<Long> listHolds(String name, long afterNumber, int maxCount) {
    NavigableMap<Long, Integer> holds = holdRecordIds.getOrDefault(name, new TreeMap<>());
    List<Long> numbers = new ArrayList<>();
    for (Long number = holds.higherKey(afterNumber);
        number != null && numbers.size() < maxCount;
        number = holds.higherKey(number)) {
      numbers.add(number);
    }
    return numbers;
  }

  boolean isHeld(long listNumber) {
    for (Map<Long, Integer> holds : holdRecordIds.values()) {
      if (holds.containsKey(listNumber)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a client has yet to process the received message. */
  boolean isUnprocessed(long listNumber) {
    return listNumber > getPassedNumber() || isHeld(listNumber);
  }

  public Map<String, Long> listCursors() {
    Map<String, Long> numbers = new TreeMap<>();
    recordIds.forEach((name, recordId) -> numbers.put(name, store.records.getState(recordId)));
    return numbers;
  }

  /** Returns the list number that every cursor has passed. */
  long getPassedNumber() {
    return recordIds.values().stream()
        .mapToLong(store.records::getState)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the empty string if there is no cursor. */
  String getSlowestName() {
    return listCursors().entrySet().stream()
        .min(Comparator.comparingLong(Map.Entry::getValue))
        .map(Map.Entry::getKey)
        .orElse("");
  }

  private void indexHold(String name, long listNumber, int recordId) {
    holdRecordIds.computeIfAbsent(name, key -> new TreeMap<>()).put(listNumber, recordId);
  }

  private static void checkArguments(String name, long listNumber) {
    if (!ContactNames.isValid(name) || listNumber < 0) {
      throw new RefusedException(
          "a cursor or a hold needs a name of 1 to "
              + ContactNames.MAX_CHARACTERS
              + " printable characters, and a sequence number that is not negative");
    }
  }
}
