package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.InboxStatus;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * The owner's commands and queries about messages, as {@link Messenger} documents them. They take
 * resolved conversation IDs, and only stage.
 */
public record MessageCommands(
    ChannelStore store,
    Changes changes,
    Directory directory,
    MailboxState state,
    Inbox inbox,
    Outbox outbox,
    Gaps gaps,
    Drafts drafts,
    Composer composer,
    MessageViews views) {
  private static final int MAX_RETENTION_DAYS = 3650;

  public static void checkMessage(byte[] text, int ttlSeconds) {
    if (text.length > Messenger.MAX_MESSAGE_BYTES) {
      throw new RefusedException(
          "text_too_long",
          "the message has " + text.length + " bytes; the limit is " + Messenger.MAX_MESSAGE_BYTES);
    }
    if (ttlSeconds < 1 || ttlSeconds > Messenger.MAX_TTL_SECONDS) {
      int maxDays = Messenger.MAX_TTL_SECONDS / Epochs.EPOCH_SECONDS;
      throw new RefusedException(
          "the TTL is " + ttlSeconds + " s; it must be between 1 s and " + maxDays + " days");
    }
  }

  public long send(
      long id,
      byte[] text,
      int ttlSeconds,
      @Nullable String idempotencyKey,
      boolean urgent,
      @Nullable Alarm alarm) {
    long messageId = composer.send(id, text, ttlSeconds, idempotencyKey, urgent, alarm);
    if (state.multipartSend != null) {
      state.multipartSend.addedIds.add(messageId);
    }
    return messageId;
  }

  /** Runs {@code sends} on one allowance. After a refusal, {@code remover} gets each added ID. */
  public void sendParts(Runnable sends, LongConsumer remover) {
    MultipartSend send = new MultipartSend();
    state.multipartSend = send;
    try {
      sends.run();
    } catch (RefusedException refusal) {
      send.addedIds.forEach(remover::accept);
      throw refusal;
    } finally {
      state.multipartSend = null;
    }
  }

  public long resend(long messageId, int ttlSeconds) {
    return composer.resend(getRow(messageId), ttlSeconds);
  }

  public void cancel(long messageId) {
    composer.cancel(getRow(messageId));
  }

  /** Returns false if no sent or received message has the ID. */
  public boolean tryDelete(long messageId) {
    Outbox.Row row = outbox.findRow(messageId);
    if (row != null) {
      composer.delete(row);
      return true;
    }
    List<InboxEntry> entries =
        inbox.getMessages().select(entry -> entry.getHeader().id() == messageId);
    entries.forEach(inbox::delete);
    return !entries.isEmpty();
  }

  /**
   * A long conversation takes several commits. {@code withdrawal} removes the envelopes of each
   * pending message at once, so that every commit frees space on a full disk.
   */
  public void deleteConversation(long id, Runnable withdrawal) {
    store.removeInParts(
        outbox.listRunning(id),
        entry -> {
          composer.delete(entry);
          withdrawal.run();
        });
    store.removeInParts(outbox.listMessages(id), outbox::delete);
    store.removeInParts(inbox.listMessages(id), inbox::delete);
    drafts.deleteDraft(id);
    gaps.hideGapsBefore(id, inbox.listAuthorIds(id), Long.MAX_VALUE);
    changes.markConversation(id);
  }

  public List<ReceivedMessage> receive(int maxCount, boolean includePossibleDuplicates) {
    return map(inbox.takeReceivable(maxCount, includePossibleDuplicates), views::describe);
  }

  public List<ReceivedMessage> listInbox(MessageQuery query, LongPredicate conversations) {
    if (query.forward()) {
      // A crash would give a staged delivery's number to a message that the client then skips.
      store.commit();
    }
    Predicate<InboxEntry> filter =
        entry ->
            (query.includePossibleDuplicates() || !entry.hasAnyFlag(InboxEntry.POSSIBLE_DUPLICATE))
                && views.isShown(entry)
                && conversations.test(directory.resolveAlias(entry.getHeader().conversationId()));
    return map(selectPage(inbox.getMessages(), query, filter), views::describe);
  }

  public List<SentMessage> listOutbox(
      MessageQuery query, LongPredicate conversations, Set<SentMessage.State> states) {
    Predicate<Outbox.Row> filter =
        row ->
            conversations.test(directory.resolveAlias(row.entry().getConversationId()))
                && views.isShown(row.entry())
                && states.contains(views.getState(row));
    return map(selectPage(outbox.getRows(), query, filter), views::describe);
  }

  public @Nullable SentMessage findSent(long messageId) {
    Outbox.Row row = outbox.findRow(messageId);
    return row == null ? null : views.describe(row);
  }

  public @Nullable SentMessage findSent(@Nullable String idempotencyKey) {
    Outbox.Row row = outbox.findRow(idempotencyKey);
    return row == null ? null : views.describe(row);
  }

  public List<SentMessage.Recipient> listRecipients(long messageId) {
    return views.listRecipients(getRow(messageId));
  }

  /** Returns whether it changed any. The search ends once it has found all {@code messageIds}. */
  public boolean markRead(long id, long @Nullable [] messageIds) {
    LongHashSet selectedIds = messageIds == null ? null : LongHashSet.from(messageIds);
    List<InboxEntry> selected =
        selectedIds == null
            ? inbox.listMessages(id)
            : inbox.selectNewest(
                id, selectedIds.size(), entry -> selectedIds.contains(entry.getHeader().id()));
    selected.removeIf(entry -> !entry.lacksReadMark());
    store.removeInParts(selected, inbox::markRead);
    if (!selected.isEmpty()) {
      changes.markConversation(id);
    }
    return !selected.isEmpty();
  }

  public int getUnreadCount() {
    return inbox.getMessages().select(this::isShownAsUnread).size();
  }

  public @Nullable ReceivedMessage findNewestUnread() {
    List<InboxEntry> newest =
        inbox.getMessages().selectPage(Long.MAX_VALUE, false, 1, this::isShownAsUnread);
    return newest.isEmpty() ? null : views.describe(newest.get(0));
  }

  public InboxStatus getInboxStatus() {
    return inbox.getStatus();
  }

  public double getOutboxUsedShare() {
    return outbox.getRetainedShare();
  }

  public int getRetentionDays() {
    return state.getRetentionDays();
  }

  public void setRetentionDays(int days) {
    if (days < 1 || days > MAX_RETENTION_DAYS) {
      throw new RefusedException(
          "the retention is " + days + " days; it must be between 1 and " + MAX_RETENTION_DAYS);
    }
    state.setRetentionDays(days);
  }

  public static RefusedException createUnknownMessage(long messageId) {
    return new RefusedException(
        "unknown_message", String.format("there is no message with the ID %016x", messageId));
  }

  private Outbox.Row getRow(long messageId) {
    Outbox.Row row = outbox.findRow(messageId);
    if (row == null) {
      throw createUnknownMessage(messageId);
    }
    return row;
  }

  /** A removed contact has no conversation in which its messages could be read. */
  private boolean isShownAsUnread(InboxEntry entry) {
    return entry.hasAnyFlag(InboxEntry.UNREAD)
        && views.isShown(entry)
        && !directory.isRemoved(directory.resolveAlias(entry.getHeader().conversationId()));
  }

  private <E extends NumberedList.Element> List<E> selectPage(
      NumberedList<E> list, MessageQuery query, Predicate<E> filter) {
    long cursor = state.resolveCursor(query.cursor(), query.forward());
    return list.selectPage(cursor, query.forward(), query.maxCount(), filter);
  }

  private static <E, T> List<T> map(List<E> elements, Function<E, T> mapper) {
    List<T> mapped = new ArrayList<>(elements.size());
    elements.forEach(element -> mapped.add(mapper.apply(element)));
    return mapped;
  }
}
