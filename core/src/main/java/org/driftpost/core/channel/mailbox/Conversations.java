package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.ReceivedRanges;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Merges the inbox and the outbox by conversation. It changes no record. */
public final class Conversations {
  private static final int CURSOR_RADIX = Character.MAX_RADIX;

  /**
   * A position in display order. A late message shares the position of its successor, and precedes
   * it by {@code tieBreaker}. Without a message, it is a gap.
   */
  private record Row(
      long position,
      long tieBreaker,
      @Nullable InboxEntry received,
      @Nullable OutboxEntry sent,
      long missingCount) {
    static final Comparator<Row> ORDER =
        Comparator.comparingLong(Row::position).thenComparingLong(Row::tieBreaker);

    static Row create(InboxEntry entry, boolean isTeam, long position) {
      return isTeam
          ? new Row(entry.getOrderKey(), entry.getHeader().firstId(), entry, null, 0)
          : new Row(position, entry.getOrderKey(), entry, null, 0);
    }

    static Row create(OutboxEntry entry, boolean isTeam) {
      OutboxEntry.Header header = entry.getHeader();
      return isTeam
          ? new Row(header.orderKey(), header.id(), null, entry, 0)
          : new Row(header.position(), header.orderKey() - Long.MAX_VALUE, null, entry, 0);
    }

    boolean isUnread() {
      return received != null && received.hasAnyFlag(InboxEntry.UNREAD);
    }

    static Row parse(String cursor) {
      String[] parts = cursor.split("_", -1);
      try {
        long position = Long.parseLong(parts[0], CURSOR_RADIX);
        return new Row(position, Long.parseLong(parts[1], CURSOR_RADIX), null, null, 0);
      } catch (NumberFormatException | ArrayIndexOutOfBoundsException e) {
        throw new MalformedDataException(
            "cursor '" + cursor + "' is not from a conversation's page");
      }
    }

    String formatCursor() {
      return Long.toString(position, CURSOR_RADIX) + "_" + Long.toString(tieBreaker, CURSOR_RADIX);
    }
  }

  /** {@code activity} is the position of the message that arrived or was written last. */
  private record Summary(Conversation conversation, long activity) {}

  private final NodeClock clock;
  private final Changes changes;
  private final Directory directory;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Gaps gaps;
  private final Drafts drafts;
  private final MessageViews views;
  private long listedWallSeconds;

  Conversations(
      NodeClock clock,
      Changes changes,
      Directory directory,
      Inbox inbox,
      Outbox outbox,
      Gaps gaps,
      Drafts drafts,
      MessageViews views) {
    this.clock = clock;
    this.changes = changes;
    this.directory = directory;
    this.inbox = inbox;
    this.outbox = outbox;
    this.gaps = gaps;
    this.drafts = drafts;
    this.views = views;
  }

  /** Marks the conversations in which a message has expired, which no event reports. */
  public void markExpiries() {
    long previousSeconds = listedWallSeconds;
    listedWallSeconds = clock.getWallSeconds();
    if (previousSeconds != 0 && previousSeconds != listedWallSeconds) {
      for (OutboxEntry entry : outbox.listAllRunning()) {
        if (entry.isRunning(previousSeconds) != entry.isRunning(listedWallSeconds)) {
          changes.markConversation(directory.resolveAlias(entry.getConversationId()));
        }
      }
    }
  }

  /** Returns the summaries of the conversations, the most recently active first. */
  public List<Conversation> summarize(List<Long> ids, LongFunction<Contact> contacts) {
    List<Summary> summaries = new ArrayList<>();
    ids.forEach(id -> summaries.add(summarize(contacts.apply(id))));
    summaries.sort(
        Comparator.comparingLong(Summary::activity)
            .reversed()
            .thenComparing(summary -> summary.conversation().contact().name()));
    List<Conversation> conversations = new ArrayList<>();
    summaries.forEach(summary -> conversations.add(summary.conversation()));
    return conversations;
  }

  private Summary summarize(Contact contact) {
    boolean isTeam = directory.getKind(contact.id()) == Directory.Kind.TEAM;
    int unreadCount = 0;
    int urgentCount = 0;
    long activity = Long.MIN_VALUE;
    InboxEntry lastReceived = null;
    for (InboxEntry entry : listReceived(contact.id())) {
      unreadCount += entry.hasAnyFlag(InboxEntry.UNREAD) ? 1 : 0;
      urgentCount +=
          entry.hasAnyFlag(InboxEntry.UNREAD) && entry.hasAnyFlag(InboxEntry.URGENT) ? 1 : 0;
      activity = Math.max(activity, entry.getListNumber());
      if (lastReceived == null || entry.getOrderKey() >= lastReceived.getOrderKey()) {
        lastReceived = entry;
      }
    }

    Row last =
        lastReceived == null
            ? null
            : Row.create(lastReceived, isTeam, lastReceived.getListNumber());
    Contact.Group group = contact.group();
    boolean canResend =
        group == null
            ? directory.getRoute(contact.id()) != Directory.Route.REFUSED
            : group.membership() == Contact.Membership.ACTIVE;
    int refusedCount = 0;
    for (OutboxEntry entry : listSent(contact.id())) {
      refusedCount += canResend && views.isRefused(entry) ? 1 : 0;
      activity = Math.max(activity, entry.getHeader().position());
      Row row = Row.create(entry, isTeam);
      last = last == null || Row.ORDER.compare(row, last) > 0 ? row : last;
    }
    return new Summary(
        new Conversation(
            contact,
            unreadCount,
            urgentCount,
            refusedCount,
            last == null ? null : readItem(last),
            drafts.readDraft(contact.id())),
        activity);
  }

  public Conversation.Page listItems(
      long conversationId, @Nullable String cursor, boolean forward, int maxCount) {
    List<Row> rows = listRows(conversationId);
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

  /** Returns how many of the conversation's messages are known to exist and have not arrived. */
  public long countMissing(long conversationId) {
    return listGaps(conversationId).stream().mapToLong(ReceivedRanges.Gap::count).sum();
  }

  private List<Row> listRows(long conversationId) {
    boolean isTeam = directory.getKind(conversationId) == Directory.Kind.TEAM;
    List<InboxEntry> received = listReceived(conversationId);
    received.sort(Comparator.comparingLong(InboxEntry::getOrderKey));
    List<ReceivedRanges.Gap> missing = listGaps(conversationId);

    List<Row> rows = new ArrayList<>();
    long position = Long.MAX_VALUE;
    long nextKey = Long.MAX_VALUE;
    int gapIndex = missing.size() - 1;
    for (int index = received.size() - 1; index >= -1; index--) {
      InboxEntry entry = index < 0 ? null : received.get(index);
      long missingCount = 0;
      while (gapIndex >= 0
          && (entry == null || missing.get(gapIndex).orderKey() > entry.getOrderKey())) {
        missingCount += missing.get(gapIndex--).count();
      }
      if (missingCount > 0) {
        rows.add(new Row(position, nextKey - 1, null, null, missingCount));
      }
      if (entry != null) {
        position = Math.min(position, entry.getListNumber());
        nextKey = entry.getOrderKey();
        rows.add(Row.create(entry, isTeam, position));
      }
    }
    Collections.reverse(rows);
    listSent(conversationId).forEach(entry -> rows.add(Row.create(entry, isTeam)));
    rows.sort(Row.ORDER);
    return rows;
  }

  private List<ReceivedRanges.Gap> listGaps(long conversationId) {
    return gaps.listGaps(conversationId, inbox.listAuthorIds(conversationId));
  }

  private List<InboxEntry> listReceived(long conversationId) {
    return inbox.selectNewest(conversationId, Integer.MAX_VALUE, views::isShown);
  }

  private List<OutboxEntry> listSent(long conversationId) {
    List<OutboxEntry> entries = outbox.listMessages(conversationId);
    entries.removeIf(entry -> !views.isShown(entry));
    return entries;
  }

  private Conversation.Item readItem(Row row) {
    InboxEntry received = row.received();
    OutboxEntry sent = row.sent();
    return new Conversation.Item(
        row.formatCursor(),
        received == null ? null : views.describe(received),
        sent == null ? null : views.describe(Outbox.Row.create(sent, sent.getLatest())),
        row.missingCount());
  }
}
