package org.driftpost.core.channel.contact;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.envelope.Envelope;

/**
 * Makes one conversation of the messages that two contacts have sent, and keeps each one's order.
 */
record InboxMerger(ChannelContext context) implements ChannelService {
  private static final Comparator<InboxEntry> WRITING_ORDER =
      Comparator.comparingLong(InboxEntry::getWrittenSeconds)
          .thenComparingLong(InboxEntry::getListNumber);

  /**
   * The session of {@code primary} is about to end, or has had no message. That of {@code
   * duplicate} ends unless {@code keepsSession} is set.
   */
  void moveMessages(Channel duplicate, Channel primary, boolean keepsSession) {
    if (!keepsSession) {
      receipts().dropPending(duplicate);
    }
    ArrayDeque<InboxEntry> moved = listPrivateMessages(duplicate);
    ArrayDeque<InboxEntry> own = listPrivateMessages(primary);
    long keyOffset = keepsSession ? primary.receiveOrder.getContinuedKeyOffset() : 0;
    // A key beyond that offset shows that an interrupted merge has finished the interleaving.
    if (!keepsSession || own.isEmpty() || own.getLast().orderKey <= keyOffset) {
      renumberEntries(takeInterleaved(moved, own, duplicate), primary);
    }
    // The latest messages keep their gaps, which messages that are in transit will fill.
    if (!keepsSession && !moved.isEmpty()) {
      keyOffset =
          primary.receiveOrder.appendOrder(
              duplicate.receiveOrder, primary.getDeviceHash(), duplicate.getDeviceHash());
    }
    channels().save(primary);
    for (InboxEntry entry : listEntries(duplicate)) {
      boolean isPrivate = entry.group == null;
      long orderKey = !isPrivate ? entry.orderKey : keyOffset == 0 ? 0 : entry.orderKey + keyOffset;
      moveEntry(entry, primary, orderKey);
    }
  }

  /** Returns both contacts' messages up to the last of {@code moved} that an own one follows. */
  private List<InboxEntry> takeInterleaved(
      ArrayDeque<InboxEntry> moved, ArrayDeque<InboxEntry> own, Channel duplicate) {
    List<InboxEntry> merged = new ArrayList<>();
    int count = 0;
    while (!moved.isEmpty() && !own.isEmpty()) {
      ArrayDeque<InboxEntry> source =
          WRITING_ORDER.compare(moved.getFirst(), own.getFirst()) < 0 ? moved : own;
      if (awaitsPredecessor(source.getFirst())) {
        break;
      }
      InboxEntry entry = source.remove();
      merged.add(entry);
      count = entry.channel.equals(duplicate) ? merged.size() : count;
    }
    return merged.subList(0, count);
  }

  /** Returns whether a missing message before {@code entry} may still be in transit. */
  private boolean awaitsPredecessor(InboxEntry entry) {
    return entry.createdSeconds + Envelope.MAX_TTL_SECONDS > clock().getNowSeconds()
        && entry.channel.receiveOrder.countMissingBefore(entry.orderKey) > 0;
  }

  /** Gives the entries keys of rank 0, which precede those of every stream. */
  private void renumberEntries(List<InboxEntry> entries, Channel primary) {
    long orderKey = 0;
    for (InboxEntry entry : entries) {
      if (entry.channel.equals(primary)) {
        primary.receiveOrder.hideMissingBefore(entry.orderKey);
      }
      orderKey = Math.max(orderKey + 1, entry.getWrittenSeconds());
      moveEntry(entry, primary, orderKey);
    }
  }

  private void moveEntry(InboxEntry entry, Channel primary, long orderKey) {
    store().prepareRewrite();
    inbox().moveEntry(entry, primary, orderKey);
  }

  private ArrayDeque<InboxEntry> listPrivateMessages(Channel author) {
    ArrayDeque<InboxEntry> entries = new ArrayDeque<>(listEntries(author));
    entries.removeIf(entry -> entry.group != null || entry.hasAnyFlag(InboxEntry.HIDDEN));
    return entries;
  }

  private List<InboxEntry> listEntries(Channel author) {
    List<InboxEntry> entries = inbox().selectEntries(author);
    entries.sort(Comparator.comparingLong(entry -> entry.orderKey));
    return entries;
  }
}
