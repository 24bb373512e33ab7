package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
 * key depends only on the messages that {@link #listEntries} has after it.
 */
final class InboxConversion {
  /** More than a record grows by. */
  static final int MAX_GROWTH_BYTES = 24;

  private static final int RECEIPTS_PER_RECORD = 32;

  private final OldStore store;
  private final Map<Long, List<OldInboxEntry>> receiptsByDeviceId = new HashMap<>();
  private final List<OldInboxEntry> entries;
  private final Map<Integer, Long> orderKeysByRecordId = new HashMap<>();

  /** For each conversation, the new order keys by the old ones. */
  private final Map<Long, NavigableMap<Long, Long>> orderKeys = new HashMap<>();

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
    for (int index = entries.size() - 1; index >= 0; index--) {
      OldInboxEntry entry = entries.get(index);
      if (!entry.hasAnyFlag(OldInboxEntry.HIDDEN) && findTeam(entry) == null) {
        orderKeysByRecordId.put(entry.recordId(), assignOrderKey(entry));
      }
    }
  }

  private long assignOrderKey(OldInboxEntry entry) {
    NavigableMap<Long, Long> keys = getOrderKeys(getConversationId(entry));
    // Release 0.1.0 has the rank 0, above a time in place of the number.
    int sequence = entry.orderKey() >>> Integer.SIZE == 0 ? 0 : (int) entry.orderKey();
    long key = OrderKeys.pack(entry.writtenSeconds(), sequence);
    if (!keys.isEmpty() && key > keys.firstEntry().getValue()) {
      long nextKey = keys.firstEntry().getValue();
      key = OrderKeys.pack(OrderKeys.getSeconds(nextKey), sequence);
      key = key > nextKey ? key - OrderKeys.pack(1, 0) : key;
    }
    keys.put(entry.orderKey(), key);
    return key;
  }

  private NavigableMap<Long, Long> getOrderKeys(long conversationId) {
    return orderKeys.computeIfAbsent(conversationId, id -> new TreeMap<>());
  }

  private static long getConversationId(OldInboxEntry entry) {
    return entry.groupId() != 0 ? entry.groupId() : entry.channelId();
  }

  private @Nullable OldGroup findTeam(OldInboxEntry entry) {
    OldGroup group = store.findGroup(getConversationId(entry));
    return group == null || group.isList() ? null : group;
  }

  /** Returns the entries in the order in which they must be converted. */
  List<OldInboxEntry> listEntries() {
    return entries;
  }

  /** Stages the entry's replacement. That of a notice or of a repeated send has none. */
  void convertEntry(OldInboxEntry entry, ChannelStore target) {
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
            findTeam(entry) != null
                ? entry.orderKey()
                : orderKeysByRecordId.getOrDefault(entry.recordId(), 0L),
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
        ? LamportKeys.computeMessageId(team, entry.createdSeconds(), entry.orderKey())
        : entry.firstId();
  }

  boolean hasPendingReceipts(long deviceId) {
    return receiptsByDeviceId.containsKey(deviceId);
  }

  /** Returns the device's {@code ACKNOWLEDGMENTS} records of version 1. */
  List<NewRecord> createAcknowledgments(long deviceId) {
    List<OldInboxEntry> pending = receiptsByDeviceId.getOrDefault(deviceId, List.of());
    List<NewRecord> records = new ArrayList<>(0);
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
      records.add(new NewRecord(RecordType.ACKNOWLEDGMENTS, body, 0));
    }
    return records;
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
        OldChannel list = store.findChannel(group.channelId());
        if (group.isList() && group.ownerId() == contact.id() && list != null) {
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
    NavigableMap<Long, Long> keys = getOrderKeys(channel.id());
    Map.Entry<Long, Long> next = keys.higherEntry(gap.lastKey());
    Map.Entry<Long, Long> previous = keys.lowerEntry(gap.lastKey());
    long rank = gap.lastKey() >>> Integer.SIZE;
    if (next != null && (previous == null || next.getKey() >>> Integer.SIZE == rank)) {
      boolean isSameStream = next.getKey() >>> Integer.SIZE == rank;
      return OrderKeys.getSeconds(next.getValue()) - (isSameStream ? 0 : 1);
    }
    if (previous == null) {
      return channel.zones().peerSeconds();
    }
    boolean isSameStream = previous.getKey() >>> Integer.SIZE == rank;
    return OrderKeys.getSeconds(previous.getValue()) + (isSameStream ? 0 : 1);
  }
}
