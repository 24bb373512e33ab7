package org.driftpost.core.channel.mailbox;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.driftpost.core.channel.contact.Directory;
import org.jspecify.annotations.Nullable;

/**
 * The messages that {@code receive} may hand out. The conversations take turns in the order of
 * arrival, and each gives its messages in the order of writing.
 */
final class ReceiveQueue {
  private static final Comparator<InboxEntry> ORDER =
      Comparator.comparingLong(InboxEntry::getOrderKey)
          .thenComparingLong(InboxEntry::getListNumber);

  private final Directory directory;
  private final boolean hasPossibleDuplicates;
  private final int correctionCount;
  private final Map<Long, PriorityQueue<InboxEntry>> byConversation = new HashMap<>();
  private final ArrayDeque<PriorityQueue<InboxEntry>> turns = new ArrayDeque<>();

  ReceiveQueue(Directory directory, boolean hasPossibleDuplicates, int correctionCount) {
    this.directory = directory;
    this.hasPossibleDuplicates = hasPossibleDuplicates;
    this.correctionCount = correctionCount;
  }

  /** A correction of the clock can revive the messages that {@link #poll} has skipped. */
  boolean matches(boolean includePossibleDuplicates, int clockCorrectionCount) {
    return hasPossibleDuplicates == includePossibleDuplicates
        && correctionCount == clockCorrectionCount;
  }

  /** Returns an upper bound on the number of receivable messages. */
  int getSize() {
    return turns.size();
  }

  boolean hasConversation(long conversationId) {
    return byConversation.containsKey(conversationId);
  }

  void add(InboxEntry entry) {
    if (hasPossibleDuplicates || !entry.hasAnyFlag(InboxEntry.POSSIBLE_DUPLICATE)) {
      PriorityQueue<InboxEntry> queue =
          byConversation.computeIfAbsent(
              directory.resolveAlias(entry.getHeader().conversationId()),
              id -> new PriorityQueue<>(1, ORDER));
      queue.add(entry);
      turns.add(queue);
    }
  }

  @Nullable InboxEntry poll(long nowSeconds) {
    while (!turns.isEmpty()) {
      InboxEntry entry = turns.remove().remove();
      if (entry.isReceivable(nowSeconds)) {
        return entry;
      }
    }
    return null;
  }
}
