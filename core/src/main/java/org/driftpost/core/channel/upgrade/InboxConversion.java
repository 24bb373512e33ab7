package org.driftpost.core.channel.upgrade;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.cursors.IntCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.driftpost.core.channel.device.ReceivedRanges;
import org.driftpost.core.channel.mailbox.InboxEntry;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * Converts the received messages and their gaps.
 *
 * <p>A private or a list's message gets the latest order key that is neither after its writing nor
 * after its successor's key. So the order stays, whatever is still pending sorts after it, and the
 * key depends only on the entries after it, which are converted later.
 */
final class InboxConversion {
  /** More than a record grows by. */
  static final int MAX_GROWTH_BYTES = 24;

  private static final int RECEIPTS_PER_RECORD = 32;

  private final OldStore store;
  private final Map<Long, List<OldInboxEntry>> receiptsByDeviceId = new HashMap<>();
  private final List<OldInboxEntry> entries;
  private final long[] newKeys;

  /** For each private conversation and list, the indexes of its messages, the latest first. */
  private final Map<Long, IntArrayList> indexesByConversation = new HashMap<>();

  InboxConversion(OldStore store) {
    this.store = store;
    entries = new ArrayList<>(store.getInbox());
    // No node opens the receipts that are in transit, so the latest ones are sent again.
    long latestSeconds =
        entries.stream().mapToLong(OldInboxEntry::deliveredSeconds).max().orElse(0);
    for (OldInboxEntry entry : entries) {
      if (entry.hasAnyFlag(OldInboxEntry.RECEIPT_PENDING)
          || entry.deliveredSeconds() > latestSeconds - Envelope.MAX_TTL_SECONDS) {
        receiptsByDeviceId
            .computeIfAbsent(getAuthorDeviceId(entry), id -> new ArrayList<>())
            .add(entry);
      }
    }
    entries.sort(Comparator.comparingLong(OldInboxEntry::orderKey));
    newKeys = new long[entries.size()];
    Map<Long, Long> nextKeys = new HashMap<>();
    for (int index = entries.size() - 1; index >= 0; index--) {
      OldInboxEntry entry = entries.get(index);
      long conversationId = getConversationId(entry);
      if (findTeam(entry) != null) {
        newKeys[index] = entry.orderKey();
      } else if (!entry.hasAnyFlag(OldInboxEntry.HIDDEN)) {
        newKeys[index] = computeKey(entry, nextKeys.getOrDefault(conversationId, Long.MAX_VALUE));
        nextKeys.put(conversationId, newKeys[index]);
        indexesByConversation.computeIfAbsent(conversationId, id -> new IntArrayList()).add(index);
      }
    }
  }

  private static long computeKey(OldInboxEntry entry, long nextKey) {
    // Release 0.1.0 has the rank 0, above a time in place of the number.
    int sequence = entry.orderKey() >>> Integer.SIZE == 0 ? 0 : (int) entry.orderKey();
    long seconds = Math.min(entry.writtenSeconds(), OrderKeys.getSeconds(nextKey));
    return OrderKeys.pack(
        seconds - (OrderKeys.pack(seconds, sequence) > nextKey ? 1 : 0), sequence);
  }

  private static long getConversationId(OldInboxEntry entry) {
    return entry.groupId() != 0 ? entry.groupId() : entry.channelId();
  }

  private @Nullable OldGroup findTeam(OldInboxEntry entry) {
    OldGroup group = store.findGroup(getConversationId(entry));
    return group == null || group.isList() ? null : group;
  }

  int getEntryCount() {
    return entries.size();
  }

  /** Stages an entry's replacement. That of a notice or of a repeated send has none. */
  void convertEntry(int index, ChannelStore target) {
    OldInboxEntry entry = entries.get(index);
    byte[] text = store.readText(entry);
    target.records.remove(entry.recordId());
    boolean isHidden = entry.hasAnyFlag(OldInboxEntry.HIDDEN);
    long deviceId = getAuthorDeviceId(entry);
    if (isHidden && deviceId == 0) {
      return;
    }
    InboxEntry.Header header =
        new InboxEntry.Header(
            getConversationId(entry),
            deviceId,
            getFirstId(entry),
            entry.messageId(),
            newKeys[index],
            entry.writtenSeconds(),
            entry.createdSeconds(),
            entry.expirySeconds(),
            entry.deliveredSeconds());
    int flags =
        (entry.hasAnyFlag(OldInboxEntry.HANDED_OUT) ? InboxEntry.RETURNED : 0)
            | (isHidden ? InboxEntry.DELETED : 0)
            | (entry.hasAnyFlag(OldInboxEntry.UNREAD) ? InboxEntry.UNREAD : 0)
            | (entry.hasAnyFlag(OldInboxEntry.LATE) ? InboxEntry.LATE : 0);
    new InboxEntry(header, entry.getListNumber(), flags).save(target, text);
  }

  private long getFirstId(OldInboxEntry entry) {
    OldGroup team = findTeam(entry);
    return team != null && LamportKeys.isLamportKey(entry.orderKey())
        ? LamportKeys.computeMessageId(
            team, getAuthorDeviceId(entry), entry.createdSeconds(), entry.orderKey())
        : entry.firstId();
  }

  boolean hasPendingReceipts(long deviceId) {
    return receiptsByDeviceId.containsKey(deviceId);
  }

  /** Writes the device's {@code ACKNOWLEDGMENTS} records of version 1. */
  void writeAcknowledgments(long deviceId, BiConsumer<RecordType, byte[]> writer) {
    List<OldInboxEntry> pending = receiptsByDeviceId.getOrDefault(deviceId, List.of());
    for (int start = 0; start < pending.size(); start += RECEIPTS_PER_RECORD) {
      List<OldInboxEntry> batch =
          pending.subList(start, Math.min(pending.size(), start + RECEIPTS_PER_RECORD));
      int[] shortIds = batch.stream().mapToInt(entry -> (int) getFirstId(entry)).toArray();
      int seconds = (int) batch.get(batch.size() - 1).deliveredSeconds();
      byte[] body =
          Fields.encode(
              output ->
                  Fields.putIntList(
                      output.put((byte) 1).putLong(deviceId).putInt(seconds), shortIds));
      writer.accept(RecordType.ACKNOWLEDGMENTS, body);
    }
  }

  private long getAuthorDeviceId(OldInboxEntry entry) {
    if (entry.version() == OldInboxEntry.LAST_VERSION) {
      return entry.deviceHash();
    }
    // Release 0.2.0 stored a list's message under the list, and not under its author.
    OldGroup list = store.findGroup(entry.channelId());
    long authorId = list == null ? entry.channelId() : list.ownerId();
    OldChannel author = store.findChannel(authorId);
    return author == null ? authorId : author.getDeviceId();
  }

  /**
   * Writes the {@link ReceivedRanges} of the device that {@code contacts} have. The streams of an
   * earlier release keep their IDs and numbers, so a pending or resent message fills its gap.
   */
  void encodeRanges(List<OldChannel> contacts, @Nullable Long defaultStream, ByteBuffer output) {
    List<byte[]> streams = new ArrayList<>();
    Set<Long> privateStreamIds = new HashSet<>();
    for (OldChannel contact : contacts) {
      collectStreams(contact, ReceivedRanges.PRIVATE, privateStreamIds, streams);
      for (OldGroup group : store.getGroups()) {
        if (group.isList() && group.ownerId() == contact.id()) {
          OldChannel list = Objects.requireNonNull(store.findChannel(group.channelId()));
          collectStreams(list, list.id(), new HashSet<>(), streams);
        }
      }
    }
    if (defaultStream != null) {
      streams.add(encodeStream(null, ReceivedRanges.PRIVATE, defaultStream, 0, List.of()));
    }
    Fields.putVarint(output, streams.size());
    streams.forEach(output::put);
  }

  private void collectStreams(
      OldChannel channel, long groupId, Set<Long> usedIds, List<byte[]> streams) {
    Map<Long, List<OldReceiveOrder.Gap>> gapsByRank = new TreeMap<>();
    for (OldReceiveOrder.Gap gap : channel.receiveOrder().gaps()) {
      gapsByRank.computeIfAbsent(gap.lastKey() >>> Integer.SIZE, r -> new ArrayList<>()).add(gap);
    }
    for (OldReceiveOrder.Stream stream : channel.receiveOrder().streams()) {
      int lastSequence = stream.lastSequence();
      long id = stream.id() & Generations.MAX;
      // A number beyond the maximum marks a stream that shows no gaps.
      if (lastSequence > 0 && lastSequence <= MessageHeader.MAX_SEQUENCE && usedIds.add(id)) {
        List<OldReceiveOrder.Gap> gaps = gapsByRank.remove(stream.rank());
        streams.add(
            encodeStream(channel, groupId, id, lastSequence, gaps == null ? List.of() : gaps));
      }
    }
    // No message can fill the gaps of a forgotten stream, so any unused ID serves.
    gapsByRank.forEach(
        (rank, gaps) -> {
          int lastSequence = (int) gaps.get(gaps.size() - 1).lastKey();
          long id = (channel.id() + rank) & Generations.MAX;
          streams.add(encodeStream(channel, groupId, id, lastSequence, gaps));
        });
  }

  private byte[] encodeStream(
      @Nullable OldChannel channel,
      long groupId,
      long id,
      int lastSequence,
      List<OldReceiveOrder.Gap> gaps) {
    return Fields.encode(
        output -> {
          Fields.putStream(output, id).put((byte) 1);
          Fields.putVarints(output, groupId, lastSequence, gaps.size());
          int previous = 0;
          for (OldReceiveOrder.Gap gap : gaps) {
            int first = (int) gap.firstKey();
            Fields.putVarints(output, first - previous, (int) gap.lastKey() - first, 0);
            output.putInt(channel == null ? 0 : (int) getGapSeconds(channel, gap));
            previous = (int) gap.lastKey();
          }
        });
  }

  /** Returns the logical second that sorts the gap between the messages around it. */
  private long getGapSeconds(OldChannel channel, OldReceiveOrder.Gap gap) {
    long seconds = channel.zones().peerSeconds();
    for (IntCursor cursor : indexesByConversation.getOrDefault(channel.id(), new IntArrayList())) {
      long oldKey = entries.get(cursor.value).orderKey();
      boolean isSameStream = oldKey >>> Integer.SIZE == gap.lastKey() >>> Integer.SIZE;
      long messageSeconds = OrderKeys.getSeconds(newKeys[cursor.value]);
      if (oldKey < gap.lastKey()) {
        return Math.max(seconds, messageSeconds + (isSameStream ? 0 : 1));
      }
      seconds = messageSeconds - (isSameStream ? 0 : 1);
    }
    return seconds;
  }
}
