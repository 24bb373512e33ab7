package org.driftpost.core.channel.mailbox;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;

/** The named cursors of the inbox. Each has a record, whose state word is its list number. */
public final class Cursors {
  private static final int VERSION = 1;

  private final ChannelStore store;
  private final MailboxState state;
  private final Map<String, Integer> recordIds = new TreeMap<>();

  Cursors(ChannelStore store, MailboxState state) {
    this.store = store;
    this.state = state;
    store.forEach(
        RecordType.CURSOR,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          recordIds.put(Fields.getString(input), recordId);
        });
  }

  public void setCursor(String name, long listNumber) {
    if (!ContactNames.isValid(name) || listNumber < 0) {
      throw new RefusedException(
          "a cursor needs a name of 1 to "
              + ContactNames.MAX_CHARACTERS
              + " printable characters, and a sequence number that is not negative");
    }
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

  public void deleteCursor(String name) {
    Integer recordId = recordIds.remove(name);
    if (recordId == null) {
      throw new RefusedException("unknown_cursor", "there is no cursor named '" + name + "'");
    }
    store.records.remove(recordId);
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
}
