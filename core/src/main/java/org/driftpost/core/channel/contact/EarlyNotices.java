package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;

/** The acknowledged notices that have overtaken their group's header, or the Bind they refer to. */
final class EarlyNotices {
  /** A notice, and how it arrived. */
  record Notice(long senderId, Arrival arrival, byte[] body) {}

  private record Entry(int recordId, Notice notice) {}

  private static final int VERSION = 1;

  /** A team's whole log. */
  private static final int MAX_COUNT_PER_SENDER = 1024;

  private final ChannelStore store;
  private final List<Entry> entries = new ArrayList<>(0);

  EarlyNotices(ChannelStore store) {
    this.store = store;
    store.forEach(RecordType.EARLY_NOTICE, this::load);
  }

  private void load(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    long senderId = input.getLong();
    Arrival arrival = new Arrival(input.getLong(), input.get() != 0);
    entries.add(new Entry(recordId, new Notice(senderId, arrival, Fields.getVariable(input))));
  }

  /** Stages the notice, for which the caller has reserved space. Returns false at the limit. */
  boolean add(Notice notice) {
    int count = 0;
    for (Entry entry : entries) {
      if (entry.notice().senderId() == notice.senderId()) {
        if (entry.notice().arrival().equals(notice.arrival())
            && Arrays.equals(entry.notice().body(), notice.body())) {
          return true;
        }
        count++;
      }
    }
    if (count >= MAX_COUNT_PER_SENDER) {
      return false;
    }
    byte[] body =
        Fields.encode(
            output -> {
              output.put((byte) VERSION).putLong(notice.senderId());
              output.putLong(notice.arrival().peerIncarnation());
              output.put((byte) (notice.arrival().opensWithKeyFromBackup() ? 1 : 0));
              Fields.putVariable(output, notice.body());
            });
    entries.add(new Entry(store.put(-1, RecordType.EARLY_NOTICE, body, 0), notice));
    return true;
  }

  /** Offers the selected notices to {@code consumer}, and removes each that it takes. */
  void release(Predicate<Notice> filter, Predicate<Notice> consumer) {
    for (Entry entry : entries.isEmpty() ? List.<Entry>of() : new ArrayList<>(entries)) {
      if (filter.test(entry.notice())) {
        store.commitIfStagingIsFull();
        if (consumer.test(entry.notice())) {
          store.records.remove(entry.recordId());
          entries.remove(entry);
        }
      }
    }
  }
}
