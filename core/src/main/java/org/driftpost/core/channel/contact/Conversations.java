package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.MessageEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Merges the inbox and the outbox by contact. Each call scans the in-memory entries, about a
 * millisecond for 100,000, which saves every node the memory of an index.
 */
public final class Conversations implements ChannelService {
  private static final int CURSOR_RADIX = Character.MAX_RADIX;

  /**
   * A position in display order. A late message shares the position of its successor, and precedes
   * it by {@code tieBreaker}.
   */
  private record Row(
      long position, long tieBreaker, @Nullable MessageEntry entry, long missingCount) {
    static final Comparator<Row> ORDER =
        Comparator.comparingLong(Row::position).thenComparingLong(Row::tieBreaker);

    static Row create(MessageEntry entry) {
      boolean isTeam = entry.getConversation().isTeam();
      if (entry instanceof InboxEntry received) {
        return isTeam
            ? new Row(received.orderKey, entry.getFirstId(), entry, 0)
            : new Row(entry.getPosition(), received.orderKey, entry, 0);
      }
      return isTeam
          ? new Row(((OutboxEntry) entry).getProgress().orderKey, entry.getFirstId(), entry, 0)
          : new Row(entry.getPosition(), -Long.MAX_VALUE + entry.getListNumber(), entry, 0);
    }

    boolean isUnread() {
      return entry instanceof InboxEntry && entry.hasAnyFlag(InboxEntry.UNREAD);
    }

    static Row parse(String cursor) {
      String[] parts = cursor.split("_", -1);
      try {
        long position = Long.parseLong(parts[0], CURSOR_RADIX);
        return new Row(position, Long.parseLong(parts[1], CURSOR_RADIX), null, 0);
      } catch (NumberFormatException | ArrayIndexOutOfBoundsException e) {
        throw new MalformedDataException(
            "cursor '" + cursor + "' is not from a conversation's page");
      }
    }

    String formatCursor() {
      return Long.toString(position, CURSOR_RADIX) + "_" + Long.toString(tieBreaker, CURSOR_RADIX);
    }
  }

  private static final class Summary {
    int unreadCount;
    int refusedCount;
    long activity = Long.MIN_VALUE;
    @Nullable InboxEntry lastReceived;
    @Nullable OutboxEntry lastSent;

    @Nullable MessageEntry getLastEntry() {
      return lastSent == null
              || (lastReceived != null
                  && Row.ORDER.compare(Row.create(lastReceived), Row.create(lastSent)) > 0)
          ? lastReceived
          : lastSent;
    }
  }

  private final ChannelContext context;
  private final ContactViews contacts;
  private final SentMessageViews sentViews;
  private long listedWallSeconds;

  public Conversations(ChannelContext context, ContactViews contacts, SentMessageViews sentViews) {
    this.context = context;
    this.contacts = contacts;
    this.sentViews = sentViews;
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  Conversation.Listing listConversations(long sinceRevision) {
    markExpiries();
    boolean complete = !channels().canListChangesSince(sinceRevision);
    List<Channel> selected = channels().listContacts();
    selected.addAll(channels().getRemoved());
    selected.removeIf(channel -> !complete && contacts.getRevision(channel) <= sinceRevision);
    Map<Channel, Summary> summaries = summarize(selected);
    selected.sort(
        Comparator.comparingLong(
                (Channel channel) -> Objects.requireNonNull(summaries.get(channel)).activity)
            .reversed()
            .thenComparing(channel -> channel.name));
    List<Conversation> conversations = new ArrayList<>();
    for (Channel channel : selected) {
      Summary summary = Objects.requireNonNull(summaries.get(channel));
      MessageEntry last = summary.getLastEntry();
      // A listing of changes must report each removal.
      if (last != null || !channel.removed || !complete) {
        conversations.add(
            new Conversation(
                contacts.describe(channel),
                summary.unreadCount,
                summary.refusedCount,
                last == null ? null : readItem(Row.create(last)),
                context.drafts().readDraft(channel)));
      }
    }
    return new Conversation.Listing(channels().revision, complete, conversations);
  }

  Conversation.Page listItems(
      Channel channel, @Nullable String cursor, boolean forward, int maxCount) {
    List<Row> rows = listRows(channel);
    int boundary = forward ? 0 : rows.size();
    if (cursor != null) {
      int index = Collections.binarySearch(rows, Row.parse(cursor), Row.ORDER);
      boundary = index < 0 ? -index - 1 : forward ? index + 1 : index;
    }
    int count = Math.max(0, Math.min(maxCount, forward ? rows.size() - boundary : boundary));
    int start = forward ? boundary : boundary - count;
    List<Conversation.Item> items = new ArrayList<>();
    rows.subList(start, start + count).forEach(row -> items.add(readItem(row)));
    String firstUnreadCursor =
        rows.stream().filter(Row::isUnread).findFirst().map(Row::formatCursor).orElse(null);
    return new Conversation.Page(items, start > 0, start + count < rows.size(), firstUnreadCursor);
  }

  private List<Row> listRows(Channel channel) {
    List<InboxEntry> received = inbox().entries.selectListed(channel);
    received.sort(Comparator.comparingLong(entry -> entry.orderKey));
    List<Row> rows = new ArrayList<>();
    long position = Long.MAX_VALUE;
    long nextKey = Long.MAX_VALUE;
    for (int index = received.size() - 1; index >= -1; index--) {
      InboxEntry entry = index < 0 ? null : received.get(index);
      long missingCount =
          channel.receiveOrder.countMissing(entry == null ? 0 : entry.orderKey, nextKey);
      if (missingCount > 0) {
        rows.add(new Row(position, nextKey - 1, null, missingCount));
      }
      if (entry != null) {
        position = Math.min(position, entry.getPosition());
        nextKey = entry.orderKey;
        rows.add(channel.isTeam() ? Row.create(entry) : new Row(position, nextKey, entry, 0));
      }
    }
    Collections.reverse(rows);
    outbox()
        .entries
        .select(entry -> entry.getConversation().equals(channel) && isShown(entry))
        .forEach(entry -> rows.add(Row.create(entry)));
    rows.sort(Row.ORDER);
    return rows;
  }

  private Map<Channel, Summary> summarize(List<Channel> selected) {
    Map<Channel, Summary> summaries = new HashMap<>();
    selected.forEach(channel -> summaries.put(channel, new Summary()));
    if (selected.isEmpty()) {
      return summaries;
    }
    for (InboxEntry entry : inbox().entries.select(InboxEntry::isListed)) {
      Summary summary = summaries.get(entry.getConversation());
      if (summary != null) {
        summary.unreadCount += entry.hasAnyFlag(InboxEntry.UNREAD) ? 1 : 0;
        summary.activity = Math.max(summary.activity, entry.getPosition());
        if (summary.lastReceived == null || entry.orderKey >= summary.lastReceived.orderKey) {
          summary.lastReceived = entry;
        }
      }
    }
    for (OutboxEntry entry : outbox().entries.select(Conversations::isShown)) {
      Summary summary = summaries.get(entry.getConversation());
      if (summary != null) {
        Group group = entry.channel.group;
        boolean canResend = group == null || group.isActive();
        summary.refusedCount += canResend && outbox().countRefusals(entry) > 0 ? 1 : 0;
        summary.activity = Math.max(summary.activity, entry.getPosition());
        if (summary.lastSent == null
            || Row.ORDER.compare(Row.create(entry), Row.create(summary.lastSent)) > 0) {
          summary.lastSent = entry;
        }
      }
    }
    return summaries;
  }

  /** An expiry changes a message's state without any event. */
  private void markExpiries() {
    long previousSeconds = listedWallSeconds;
    listedWallSeconds = clock().getWallSeconds();
    if (previousSeconds != 0 && previousSeconds != listedWallSeconds) {
      outbox()
          .entries
          .select(
              entry ->
                  entry.expirySeconds > previousSeconds
                      && entry.expirySeconds <= listedWallSeconds
                      && !entry.hasAnyFlag(OutboxEntry.FINISHED))
          .forEach(entry -> channels().markChanged(entry.getConversation()));
    }
  }

  private Conversation.Item readItem(Row row) {
    return new Conversation.Item(
        row.formatCursor(),
        row.entry() instanceof InboxEntry received ? received.readMessage(store()) : null,
        row.entry() instanceof OutboxEntry sent ? sentViews.readMessage(sent) : null,
        row.missingCount());
  }

  private static boolean isShown(OutboxEntry entry) {
    return entry.isListed() && !entry.hasAnyFlag(OutboxEntry.RESENT);
  }
}
