package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** Resolves the owner's requests, passes them on, and commits. */
public record StoredMessenger(
    ChannelContext context,
    Maintenance maintenance,
    ContactManager contacts,
    MessageComposer composer,
    GroupManager groupManager,
    ContactViews views,
    SentMessageViews sentViews,
    Conversations conversations)
    implements ChannelService, Messenger {
  private static final int MAX_RETENTION_DAYS = 3650;

  @Override
  public String createInvitation(String name) {
    requireReady();
    return commitResult(contacts.createInvitation(name));
  }

  @Override
  public @Nullable String findInvitation(long contactId) {
    return contacts.findInvitation(channels().get(contactId));
  }

  @Override
  public long acceptInvitation(String name, String uri) {
    Invitation invitation = Invitation.parse(uri);
    requireReady();
    return commitResult(contacts.acceptInvitation(name, invitation));
  }

  @Override
  public void importChannel(String name, byte[] secret, boolean initiator, int peerZone) {
    commitChange(
        () -> contacts.importChannel(name, secret, initiator, peerZone, clock().getNowSeconds()));
  }

  @Override
  public void importChannel(
      String name, byte[] secret, boolean initiator, int peerZone, long agreedSeconds) {
    commitChange(() -> contacts.importChannel(name, secret, initiator, peerZone, agreedSeconds));
  }

  @Override
  public long createGroup(String name, List<String> memberNames, boolean announceOnly) {
    requireReady();
    return commitResult(groupManager.create(name, memberNames, announceOnly));
  }

  @Override
  public void setGroupMembers(long groupId, List<String> memberNames) {
    commitChange(() -> groupManager.setMembers(channels().get(groupId), memberNames));
  }

  @Override
  public void importOwnedList(
      String name, byte[] secret, List<String> memberNames, long agreedSeconds) {
    commitChange(() -> groupManager.importList(name, null, memberNames, secret, agreedSeconds));
  }

  @Override
  public void importJoinedList(String name, String ownerName, byte[] secret, long agreedSeconds) {
    commitChange(
        () ->
            groupManager.importList(
                name, channels().get(ownerName), Collections.emptyList(), secret, agreedSeconds));
  }

  @Override
  public long getRestoreSeconds() {
    return identity().restoreSeconds;
  }

  @Override
  public List<Contact> listContacts() {
    return views.describeAll(channels().listContacts());
  }

  @Override
  public @Nullable Contact findContact(String name) {
    Channel channel = channels().findContact(name);
    return channel == null ? null : views.describe(channel);
  }

  @Override
  public @Nullable Contact findContact(long contactId) {
    Channel channel = channels().findContact(contactId);
    return channel == null ? null : views.describe(channel);
  }

  @Override
  public List<Long> listContactIds(long contactId) {
    Channel contact = channels().getIncludingRemoved(contactId);
    List<Long> ids = new ArrayList<>(Collections.singletonList(contact.id));
    for (Channel other : channels().getRemoved()) {
      if (other.primaryId != 0 && contact.equals(channels().findContact(other.id))) {
        ids.add(other.id);
      }
    }
    return ids;
  }

  @Override
  public void renameContact(long contactId, String newName) {
    contacts.rename(channels().get(contactId), newName);
    store().commit();
  }

  @Override
  public void removeContact(String name) {
    clock().update();
    Channel channel = channels().get(name);
    if (channel.group != null) {
      groupManager.remove(channel);
    } else {
      contacts.remove(channel, true);
    }
    updateGroups();
    eraseDeleted();
  }

  @Override
  public List<Contact> listBlockedContacts() {
    return views.listBlocked();
  }

  @Override
  public void unblockContact(long contactId) {
    commitChange(() -> contacts.unblock(channels().getIncludingRemoved(contactId)));
  }

  @Override
  public void leaveGroup(long groupId) {
    requireReady();
    groupManager.leave(channels().get(groupId));
    eraseDeleted();
  }

  @Override
  public List<Contact> listIntroducedContacts(long contactId) {
    return views.listIntroduced(contactId);
  }

  @Override
  public String replaceContact(String name) {
    requireReady();
    String uri = contacts.replaceDevice(channels().get(name));
    updateGroups();
    eraseDeleted();
    return uri;
  }

  @Override
  public void reportReplacement(long replacedContactId, long recipientContactId) {
    commitChange(() -> contacts.reportReplacement(replacedContactId, recipientContactId));
  }

  @Override
  public void introduceContacts(String firstName, String secondName) {
    commitChange(() -> contacts.introduce(channels().get(firstName), channels().get(secondName)));
  }

  @Override
  public void confirmContact(long contactId) {
    Channel channel = channels().get(contactId);
    Session previous = channel.session;
    requireReady();
    if (channel.group != null) {
      groupManager.accept(channel);
    } else {
      contacts.confirm(channel);
    }
    updateGroups();
    if (previous.equals(channel.session)) {
      store().commit();
    } else {
      eraseDeleted();
    }
  }

  @Override
  public void declineContact(long contactId) {
    clock().update();
    groupManager.decline(channels().get(contactId));
    updateGroups();
    maintenance.forgetUnusedChannels();
    store().commit();
  }

  @Override
  public long send(
      String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey, boolean urgent) {
    OutboxEntry existing = outbox().findByKey(idempotencyKey);
    if (existing != null) {
      return existing.messageId;
    }
    MessageComposer.checkMessage(text, ttlSeconds);
    requireReady();
    Channel channel = channels().get(name);
    if (channel.suspended) {
      throw MessageComposer.createBlocked(channel, "an internal error has suspended it");
    }
    if (channel.group == null) {
      return commitResult(composer.send(channel, text, ttlSeconds, idempotencyKey, urgent));
    }
    if (urgent) {
      throw new RefusedException(
          "urgent_to_group",
          "'" + channel.name + "' is a group; an urgent message goes to one contact");
    }
    return commitResult(groupManager.send(channel, text, ttlSeconds, idempotencyKey));
  }

  @Override
  public long resendMessage(long messageId) {
    requireReady();
    OutboxEntry entry = getSentEntry(messageId);
    return commitResult(
        entry.progress != null ? groupManager.resend(entry) : composer.resend(entry));
  }

  @Override
  public void cancelMessage(long messageId) {
    refresh();
    OutboxEntry entry = getSentEntry(messageId);
    withdraw(entry, composer::cancel);
    store().commit();
  }

  @Override
  public void deleteMessage(long messageId) {
    refresh();
    OutboxEntry sent = outbox().findById(messageId);
    if (sent != null) {
      deleteSends(sent);
    } else if (!inbox().deleteMessages(entry -> entry.messageId == messageId)) {
      if (identity().deletionPending) {
        // This may repeat a deletion that failed, whose text must be gone before it is denied.
        eraseDeleted();
      }
      throw createUnknownMessage(messageId);
    }
    eraseDeleted();
  }

  @Override
  public void deleteConversation(long contactId) {
    refresh();
    Channel channel = channels().getIncludingRemoved(contactId);
    // A long conversation takes several commits.
    identity().setDeletionPending(true);
    store().removeInParts(outbox().entries.selectListed(channel), this::deleteSent);
    inbox().deleteMessages(entry -> entry.getConversation().equals(channel));
    context.drafts().saveDraft(channel, new byte[0]);
    channel.receiveOrder.hideMissingBefore(Long.MAX_VALUE);
    // A block, or a group that was left, outlives its history and needs no name.
    channel.setLabel(channel.removed ? "" : channel.name);
    channels().markChanged(channel);
    if (store().reserveSpaceForDeletion()) {
      channels().save(channel);
    }
    if (channel.removed) {
      eraseIntroducerName(channel);
    }
    eraseDeleted();
  }

  /**
   * Each contact keeps a copy of its introducer's name. An empty one would mean that it has none.
   */
  private void eraseIntroducerName(Channel introducer) {
    List<Channel> others = new ArrayList<>(channels().getAll());
    others.addAll(channels().getRemoved());
    for (Channel other : others) {
      if (other.introducerId == introducer.id && store().reserveSpaceForDeletion()) {
        store().commitIfStagingIsFull();
        other.setIntroducer(introducer.id, "?");
        channels().save(other);
        channels().markChanged(other);
      }
    }
  }

  @Override
  public List<ReceivedMessage> receive(int maxCount) {
    refresh();
    List<ReceivedMessage> messages =
        maintenance.isReady() ? inbox().takeReceivable(maxCount) : new ArrayList<>();
    if (!messages.isEmpty()) {
      store().commitNow();
    }
    return messages;
  }

  @Override
  public List<ReceivedMessage> listInbox(MessageQuery query) {

    Predicate<Channel> filter = channels().createNameFilter(query.contactName());
    return listInbox(query, entry -> filter.test(entry.getConversation()));
  }

  private List<ReceivedMessage> listInbox(MessageQuery query, Predicate<InboxEntry> filter) {
    return inbox().entries.listMessages(query, filter, entry -> entry.readMessage(store()));
  }

  @Override
  public List<SentMessage> listOutbox(MessageQuery query, Set<SentMessage.State> states) {
    clock().update();
    Predicate<Channel> filter = channels().createNameFilter(query.contactName());
    return outbox()
        .entries
        .listMessages(
            query,
            entry ->
                filter.test(entry.getConversation()) && states.contains(outbox().getState(entry)),
            sentViews::readMessage);
  }

  @Override
  public @Nullable SentMessage findSentMessage(long messageId) {
    return readSent(outbox().findById(messageId));
  }

  @Override
  public @Nullable SentMessage findSentMessage(String idempotencyKey) {
    return readSent(outbox().findByKey(idempotencyKey));
  }

  @Override
  public List<SentMessage.Recipient> listRecipients(long messageId) {
    clock().update();
    return views.listRecipients(getSentEntry(messageId));
  }

  @Override
  public Conversation.Listing listConversations(long sinceRevision) {
    clock().update();
    return conversations.listConversations(sinceRevision);
  }

  @Override
  public Conversation.Page listConversation(
      long contactId, @Nullable String cursor, boolean forward, int maxCount) {
    clock().update();
    return conversations.listItems(
        channels().getIncludingRemoved(contactId), cursor, forward, maxCount);
  }

  @Override
  public void markRead(long contactId, long @Nullable [] messageIds) {
    Channel channel = channels().getIncludingRemoved(contactId);
    LongHashSet selectedIds = messageIds == null ? null : LongHashSet.from(messageIds);
    List<InboxEntry> selected = inbox().entries.selectListed(channel);
    selected.removeIf(entry -> !isUnread(entry));
    selected.removeIf(entry -> selectedIds != null && !selectedIds.contains(entry.messageId));
    if (!selected.isEmpty()) {
      selected.forEach(inbox()::markRead);
      channels().markChanged(channel);
      store().commit();
    }
  }

  @Override
  public int getUnreadCount() {

    return inbox().entries.select(StoredMessenger::isShownAsUnread).size();
  }

  @Override
  public @Nullable ReceivedMessage findNewestUnread() {

    List<ReceivedMessage> newest =
        listInbox(MessageQuery.selectNewest(null, 1), StoredMessenger::isShownAsUnread);
    return newest.isEmpty() ? null : newest.get(0);
  }

  @Override
  public byte[] getDraft(long contactId) {
    return context.drafts().readDraft(channels().getIncludingRemoved(contactId));
  }

  @Override
  public void setDraft(long contactId, byte[] draft) {
    context.drafts().saveDraft(channels().get(contactId), draft);
    store().commit();
  }

  @Override
  public int getRetentionDays() {
    return identity().retentionDays;
  }

  @Override
  public void setRetentionDays(int days) {
    if (days < 1 || days > MAX_RETENTION_DAYS) {
      throw new RefusedException(
          "the retention is " + days + " days; it must be between 1 and " + MAX_RETENTION_DAYS);
    }
    clock().update();
    identity().setRetentionDays(days);
    identity().setDeletionPending(true);
    maintenance.removeOldMessages();
    eraseDeleted();
  }

  @Override
  public void runBatch(Runnable action) {
    store().runBatch(action);
  }

  @Override
  public double getOutboxUsedShare() {
    return outbox().getPendingShare();
  }

  /** Deletes {@code sent}, and the other sends of its message unless they are listed as pending. */
  private void deleteSends(OutboxEntry sent) {
    long wallSeconds = clock().getWallSeconds();
    Predicate<OutboxEntry> isSend =
        entry -> entry.isListed() && entry.getFirstId() == sent.getFirstId();
    // A pending resend was acknowledged under its own ID.
    Predicate<OutboxEntry> isKept = entry -> !entry.equals(sent) && entry.isPending(wallSeconds);
    List<OutboxEntry> deletedSends = outbox().entries.select(isSend.and(isKept.negate()));
    for (OutboxEntry resend : outbox().entries.select(isSend.and(isKept))) {
      outbox().inheritAcknowledgments(resend, deletedSends);
    }
    deletedSends.forEach(this::deleteSent);
  }

  private void deleteSent(OutboxEntry entry) {
    store().commitIfStagingIsFull();
    withdraw(entry, composer::withdraw);
    outbox().deleteMessage(entry);
  }

  private void withdraw(OutboxEntry entry, Consumer<OutboxEntry> withdrawal) {
    boolean wasCancelled = entry.hasAnyFlag(OutboxEntry.CANCELLED);
    withdrawal.accept(entry);
    if (!wasCancelled && entry.hasAnyFlag(OutboxEntry.CANCELLED)) {
      groupManager.handleWithdrawal(entry);
    }
  }

  /** Lets the groups follow a change of a contact at once, before an envelope can leave. */
  private void updateGroups() {
    if (maintenance.isReady()) {
      groupManager.runDueTasks();
    }
  }

  /** Until an old body is erased it is readable, and damage to the new one would bring it back. */
  private void eraseDeleted() {
    maintenance.forgetUnusedChannels();
    maintenance.eraseDeleted();
  }

  private OutboxEntry getSentEntry(long messageId) {
    OutboxEntry entry = outbox().findById(messageId);
    if (entry == null) {
      throw createUnknownMessage(messageId);
    }
    return entry;
  }

  private @Nullable SentMessage readSent(@Nullable OutboxEntry entry) {
    clock().update();
    return entry == null ? null : sentViews.readMessage(entry);
  }

  private void commitChange(Runnable change) {
    requireReady();
    change.run();
    store().commit();
  }

  private <T> T commitResult(T result) {
    store().commit();
    return result;
  }

  private void refresh() {
    clock().update();
    maintenance.runDeferredTasks();
  }

  private void requireReady() {
    refresh();
    if (!clock().isTrusted()) {
      throw new RefusedException(
          "clock_untrusted", "the clock is not trusted; set the time, or confirm it, first");
    }
    if (!maintenance.isReady()) {
      throw new RefusedException("store_full", "The disk is full: free some space, then try again");
    }
  }

  private static boolean isUnread(InboxEntry entry) {
    return entry.isListed() && entry.hasAnyFlag(InboxEntry.UNREAD);
  }

  /** A removed contact has no conversation in which its messages could be read. */
  private static boolean isShownAsUnread(InboxEntry entry) {
    return isUnread(entry) && !entry.getConversation().removed;
  }

  private static RefusedException createUnknownMessage(long messageId) {
    return new RefusedException(
        "unknown_message", "there is no message with the ID " + Long.toHexString(messageId));
  }
}
