package org.driftpost.core.channel.messenger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.AlarmRecipient;
import org.driftpost.core.channel.api.Card;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.InboxStatus;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.contact.ContactCommands;
import org.driftpost.core.channel.contact.ContactViews;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.GroupCommands;
import org.driftpost.core.channel.contact.StaffCommands;
import org.driftpost.core.channel.grant.GrantForwarder;
import org.driftpost.core.channel.list.Lists;
import org.driftpost.core.channel.mailbox.Mailbox;
import org.driftpost.core.channel.mailbox.MessageCommands;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Passes each of the owner's requests to its package, then reconciles and commits. */
public record StoredMessenger(
    ChannelStore store,
    NodeClock clock,
    Identity identity,
    Changes changes,
    Suspensions suspensions,
    Reconciler reconciler,
    Directory directory,
    ContactCommands contacts,
    GroupCommands groups,
    StaffCommands staff,
    GrantForwarder grants,
    ContactViews views,
    Mailbox mailbox,
    Lists lists)
    implements Messenger {
  @Override
  public String createInvitation(String name, @Nullable String idempotencyKey) {
    return call(() -> contacts.createInvitation(name, idempotencyKey));
  }

  @Override
  public @Nullable String findInvitation(long contactId) {
    return views.findInvitation(contactId);
  }

  @Override
  public long acceptInvitation(String name, String uri) {
    // A mistyped URI is reported before an untrusted clock.
    Invitation.parse(uri);
    return call(
        () -> {
          boolean isCard = contacts.inspectCard(uri) != null;
          long contactId = contacts.acceptInvitation(name, uri);
          if (isCard) {
            mailbox.getAlarms().recordCard(contactId);
          }
          return contactId;
        });
  }

  @Override
  public @Nullable Card inspectCard(String uri) {
    return contacts.inspectCard(uri);
  }

  @Override
  public Office getOffice() {
    return new StoredOffice(this, staff);
  }

  @Override
  public void importChannel(String name, byte[] secret, boolean initiator, int peerZone) {
    run(() -> contacts.importChannel(name, secret, initiator, peerZone, clock.getNowSeconds()));
  }

  @Override
  public void importChannel(
      String name, byte[] secret, boolean initiator, int peerZone, long agreedSeconds) {
    run(() -> contacts.importChannel(name, secret, initiator, peerZone, agreedSeconds));
  }

  @Override
  public long createGroup(String name, List<String> memberNames, boolean announceOnly) {
    return call(() -> groups.createGroup(name, memberNames, announceOnly));
  }

  @Override
  public void setGroupMembers(long groupId, List<String> memberNames) {
    run(() -> groups.setMembers(groupId, memberNames));
  }

  @Override
  public void leaveGroup(long groupId) {
    requireReady();
    runDeletion(() -> groups.leaveGroup(groupId));
  }

  @Override
  public void importOwnedList(
      String name, byte[] secret, List<String> memberNames, long agreedSeconds) {
    run(
        () ->
            lists.importKey(
                groups.importList(name, null, memberNames, secret), secret, agreedSeconds));
  }

  @Override
  public void importJoinedList(String name, String ownerName, byte[] secret, long agreedSeconds) {
    run(
        () ->
            lists.importKey(
                groups.importList(name, ownerName, List.of(), secret), secret, agreedSeconds));
  }

  @Override
  public List<Contact> listContacts() {
    return views.listContacts();
  }

  @Override
  public @Nullable Contact findContact(String name) {
    return views.findContact(name);
  }

  @Override
  public @Nullable Contact findContact(long contactId) {
    return views.findContact(contactId);
  }

  @Override
  public List<Long> listContactIds(long contactId) {
    return directory.listAliases(views.getIdIncludingRemoved(contactId));
  }

  @Override
  public void renameContact(long contactId, String newName) {
    runWithoutClock(() -> contacts.renameContact(contactId, newName));
  }

  @Override
  public void removeContact(String name) {
    refresh();
    runDeletion(() -> contacts.removeContact(name));
  }

  @Override
  public List<Contact> listBlockedContacts() {
    return views.listBlockedContacts();
  }

  @Override
  public void unblockContact(long contactId) {
    run(() -> contacts.unblockContact(contactId));
  }

  @Override
  public List<Contact> listIntroducedContacts(long contactId) {
    return views.listIntroducedContacts(contactId);
  }

  @Override
  public List<Contact.MemberChange> listMemberChanges(long contactId) {
    return views.listMemberChanges(contactId);
  }

  @Override
  public String replaceContact(String name) {
    requireReady();
    String uri = store.callAtomically(() -> contacts.replaceContact(name));
    eraseDeleted();
    return uri;
  }

  @Override
  public void reportReplacement(long replacedContactId, long recipientContactId) {
    run(() -> contacts.reportReplacement(replacedContactId, recipientContactId));
  }

  @Override
  public void introduceContacts(String firstName, String secondName) {
    run(() -> contacts.introduceContacts(firstName, secondName));
  }

  @Override
  public void confirmContact(long contactId) {
    long id = views.getId(contactId);
    boolean replacesKeys = Objects.requireNonNull(views.findContact(id)).problem() != null;
    if (replacesKeys) {
      requireReady();
      runDeletion(() -> contacts.confirmContact(id));
    } else {
      run(() -> contacts.confirmContact(id));
    }
  }

  @Override
  public void declineContact(long contactId) {
    runWithoutClock(
        () -> {
          contacts.declineContact(contactId);
          forgetUnused();
        });
  }

  @Override
  public long send(
      String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey, boolean urgent) {
    return send(name, text, ttlSeconds, idempotencyKey, urgent, null);
  }

  @Override
  public long sendAlarm(
      String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey, Alarm alarm) {
    return store.records.callForAlarm(
        Access.ALL, () -> send(name, text, ttlSeconds, idempotencyKey, true, alarm));
  }

  private long send(
      String name,
      byte[] text,
      int ttlSeconds,
      @Nullable String idempotencyKey,
      boolean urgent,
      @Nullable Alarm alarm) {
    SentMessage existing = getMessages().findSent(idempotencyKey);
    if (existing != null) {
      return existing.id();
    }
    MessageCommands.checkMessage(text, ttlSeconds);
    return call(
        () ->
            getMessages()
                .send(getWritableId(name), text, ttlSeconds, idempotencyKey, urgent, alarm));
  }

  private long getWritableId(String name) {
    long id = views.getId(name);
    if (suspensions.isSuspended(id)
        || (directory.getKind(id) == Directory.Kind.PRIVATE
            && suspensions.isSuspended(directory.getDeviceId(id)))) {
      throw new RefusedException(
          "contact_blocked",
          "nothing can be sent to '"
              + directory.getName(id)
              + "': an internal error has suspended it");
    }
    return id;
  }

  @Override
  public void acknowledgeAlarm(long messageId) {
    store.records.callForAlarm(
        Access.INCOMING,
        toSupplier(() -> runWithoutClock(() -> mailbox.getAlarms().acknowledge(messageId))));
  }

  @Override
  public List<ReceivedMessage> listOpenAlarms(long beforeNumber, int maxCount) {
    return mailbox.getAlarms().listOpen(beforeNumber, maxCount);
  }

  @Override
  public List<SentMessage> listSentAlarms() {
    clock.update();
    return mailbox.getAlarms().listSent(false);
  }

  @Override
  public List<SentMessage> listExpiredAlarms() {
    clock.update();
    return mailbox.getAlarms().listSent(true);
  }

  @Override
  public List<AlarmRecipient> listAlarmRecipients() {
    List<AlarmRecipient> recipients = new ArrayList<>();
    for (AlarmRouter.Target target : mailbox.getAlarms().listTargets()) {
      recipients.add(
          new AlarmRecipient(views.describeIncludingErased(target.contactId()), target.problem()));
    }
    return recipients;
  }

  @Override
  public void setAlarmRecipients(List<Long> contactIds) {
    mailbox.getAlarms().setRecipientIds(contactIds);
    changes.markAllConversations();
    store.commit();
  }

  @Override
  public long resendMessage(long messageId, int ttlSeconds) {
    return call(() -> getMessages().resend(messageId, ttlSeconds));
  }

  @Override
  public void cancelMessage(long messageId) {
    runWithoutClock(() -> getMessages().cancel(messageId));
  }

  @Override
  public void deleteMessage(long messageId) {
    refresh();
    boolean isDeleted = store.callAtomically(() -> getMessages().tryDelete(messageId));
    // This may repeat a deletion that failed, whose text must be gone before it is denied.
    if (isDeleted || identity.isDeletionPending()) {
      eraseDeleted();
    }
    if (!isDeleted) {
      throw MessageCommands.createUnknownMessage(messageId);
    }
  }

  @Override
  public void deleteConversation(long contactId) {
    refresh();
    long id = views.getIdIncludingRemoved(contactId);
    runDeletion(
        () -> {
          identity.setDeletionPending(true);
          getMessages().deleteConversation(id, reconciler::applyChanges);
          contacts.eraseName(id);
        });
  }

  @Override
  public List<ReceivedMessage> receive(int maxCount, boolean includePossibleDuplicates) {
    refresh();
    List<ReceivedMessage> messages =
        reconciler.isReady()
            ? store.callAtomically(() -> getMessages().receive(maxCount, includePossibleDuplicates))
            : new ArrayList<>();
    if (!messages.isEmpty()) {
      store.commitNow();
    }
    return messages;
  }

  @Override
  public InboxStatus getInboxStatus() {
    clock.update();
    return getMessages().getInboxStatus();
  }

  @Override
  public void setCursor(String name, long sequenceNumber) {
    save(() -> mailbox.getCursors().setCursor(name, sequenceNumber));
  }

  @Override
  public void deleteCursor(String name) {
    save(() -> mailbox.getHoldCommands().deleteCursor(name));
  }

  @Override
  public void holdMessage(String name, long sequenceNumber) {
    save(() -> mailbox.getHoldCommands().holdMessage(name, sequenceNumber));
  }

  @Override
  public void releaseMessage(String name, long sequenceNumber) {
    save(() -> mailbox.getHoldCommands().releaseMessage(name, sequenceNumber));
  }

  @Override
  public List<Long> listHolds(String name, long afterNumber, int maxCount) {
    return mailbox.getCursors().listHolds(name, afterNumber, maxCount);
  }

  @Override
  public Map<String, Long> listCursors() {
    return mailbox.getCursors().listCursors();
  }

  @Override
  public List<ReceivedMessage> listInbox(MessageQuery query) {
    return getMessages().listInbox(query, views.createNameFilter(query.contactName()));
  }

  @Override
  public List<SentMessage> listOutbox(MessageQuery query, Set<SentMessage.State> states) {
    clock.update();
    return getMessages().listOutbox(query, views.createNameFilter(query.contactName()), states);
  }

  @Override
  public @Nullable SentMessage findSentMessage(long messageId) {
    clock.update();
    return getMessages().findSent(messageId);
  }

  @Override
  public @Nullable SentMessage findSentMessage(String idempotencyKey) {
    clock.update();
    return getMessages().findSent(idempotencyKey);
  }

  @Override
  public List<SentMessage.Recipient> listRecipients(long messageId) {
    clock.update();
    return getMessages().listRecipients(messageId);
  }

  @Override
  public Conversation.Listing listConversations(long sinceRevision) {
    clock.update();
    mailbox.getConversations().markExpiries();
    boolean complete = !changes.canListChangesSince(sinceRevision);
    List<Long> ids = new ArrayList<>(views.listConversationIds());
    ids.removeIf(id -> !complete && getRevision(id) <= sinceRevision);
    List<Conversation> conversations =
        mailbox
            .getConversations()
            .summarize(ids, id -> Objects.requireNonNull(views.findContact(id)));
    // A listing of changes must report each removal.
    conversations.removeIf(
        each ->
            complete && each.lastItem() == null && each.contact().state() == Contact.State.REMOVED);
    return new Conversation.Listing(changes.getRevision(), complete, conversations);
  }

  private long getRevision(long conversationId) {
    long revision = changes.getRevision(conversationId);
    for (long id : views.listDependencies(conversationId)) {
      revision = Math.max(revision, changes.getRevision(id));
    }
    return revision;
  }

  @Override
  public Conversation.Page listConversation(
      long contactId, @Nullable String cursor, boolean forward, int maxCount) {
    clock.update();
    long id = views.getIdIncludingRemoved(contactId);
    return mailbox.getConversations().listItems(id, cursor, forward, maxCount);
  }

  @Override
  public void markRead(long contactId, long @Nullable [] messageIds) {
    long id = views.getIdIncludingRemoved(contactId);
    if (store.callAtomically(() -> getMessages().markRead(id, messageIds))) {
      store.commit();
    }
  }

  @Override
  public int getUnreadCount() {
    return getMessages().getUnreadCount();
  }

  @Override
  public @Nullable ReceivedMessage findNewestUnread() {
    return getMessages().findNewestUnread();
  }

  @Override
  public byte[] getDraft(long contactId) {
    return mailbox.getDrafts().readDraft(views.getIdIncludingRemoved(contactId));
  }

  @Override
  public void setDraft(long contactId, byte[] draft) {
    save(() -> mailbox.getDrafts().saveDraft(views.getId(contactId), draft));
  }

  @Override
  public long getRestoreSeconds() {
    return identity.getRestoreSeconds();
  }

  @Override
  public int getRetentionDays() {
    return getMessages().getRetentionDays();
  }

  @Override
  public void setRetentionDays(int days) {
    refresh();
    runDeletion(
        () -> {
          getMessages().setRetentionDays(days);
          identity.setDeletionPending(true);
          mailbox.removeOldMessages();
        });
  }

  @Override
  public void runBatch(Runnable action) {
    store.runBatch(action);
  }

  @Override
  public void runAsOneMessage(Runnable sends) {
    store.runBatch(() -> getMessages().sendParts(sends, this::deleteMessage));
  }

  @Override
  public double getOutboxUsedShare() {
    return getMessages().getOutboxUsedShare();
  }

  private MessageCommands getMessages() {
    return mailbox.getCommands();
  }

  /** Runs a command that needs a trusted clock, and commits it. */
  private <T> T call(Supplier<T> command) {
    requireReady();
    return callAndReconcile(command);
  }

  void run(Runnable command) {
    call(toSupplier(command));
  }

  private void runWithoutClock(Runnable command) {
    refresh();
    callAndReconcile(toSupplier(command));
  }

  private <T> T callAndReconcile(Supplier<T> command) {
    return store.callAtomically(
        () -> {
          T result = command.get();
          reconciler.reconcile();
          store.commit();
          return result;
        });
  }

  /** Runs and commits a command from which nothing follows. */
  private void save(Runnable command) {
    store.callAtomically(toSupplier(command));
    store.commit();
  }

  void runDeletion(Runnable command) {
    store.callAtomically(toSupplier(command));
    eraseDeleted();
  }

  private static Supplier<Boolean> toSupplier(Runnable command) {
    return () -> {
      command.run();
      return true;
    };
  }

  /** Until an old body is erased it is readable, and damage to the new one would bring it back. */
  void eraseDeleted() {
    store.callAtomically(
        toSupplier(
            () -> {
              forgetUnused();
              reconciler.eraseDeleted();
            }));
    if (identity.isDeletionPending()) {
      // The store stays open, because a reload would free the blocks that are held for alarms.
      throw new StorageException(
          "Storage failed: the disk is too full to erase the deleted data. The node erases it once"
              + " the disk has free space",
          null);
    }
  }

  private void forgetUnused() {
    reconciler.applyChanges();
    contacts.forgetUnused(mailbox::hasMessages);
  }

  private void refresh() {
    clock.update();
    reconciler.runDeferredTasks();
  }

  void requireReady() {
    refresh();
    if (!clock.isTrusted()) {
      throw new RefusedException(
          "clock_untrusted", "the clock is not trusted; set the time, or confirm it, first");
    }
    if (!reconciler.isReady()) {
      throw new RefusedException("store_full", "The disk is full: free some space, then try again");
    }
  }
}
