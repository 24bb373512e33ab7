package org.driftpost.core.channel.api;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The owner's contacts and messages. Each change is on disk when its method returns, except in
 * {@link #runBatch}. A refusal is a {@link RefusedException}, a disk failure a {@link
 * StorageException}. Not thread-safe.
 *
 * <p>A contact is its ID. A name is a label, and two names that look the same count as equal.
 */
public interface Messenger {
  int MAX_MESSAGE_BYTES = 230;
  int MAX_DRAFT_BYTES = 4608;

  /** Separates the drafts of merged contacts in {@link #getDraft}. UTF-8 never has this byte. */
  byte DRAFT_SEPARATOR = (byte) 0xff;

  int MAX_URGENT_PER_DAY = 3;

  /** Further alarms in 24 hours are not flooded. Each contact or group counts once. */
  int MAX_FLOODED_ALARMS_PER_DAY = 12;

  int MAX_ALARM_RECIPIENT_COUNT = 4;

  int DEFAULT_TTL_SECONDS = 72 * 3600;

  /** No envelope lives beyond the default TTL, so the node sends such a message repeatedly. */
  int MAX_TTL_SECONDS = 14 * 24 * 3600;

  int MAX_CURSOR_COUNT = 32;

  /** How long after its expiry a hold keeps a sent message. */
  int SENT_HOLD_SECONDS = 3 * 24 * 3600;

  /** How long after it was written a message can be sent again. */
  int MAX_RESEND_DAYS = 30;

  /** The default retention. A resend ends at most this long after the writing. */
  int DEFAULT_RETENTION_DAYS = 33;

  /** Returns a single-use {@code driftpost:} URI; whoever accepts it becomes {@code name}. */
  default String createInvitation(String name) {
    return createInvitation(name, null);
  }

  /** Returns the same URI again while {@code name} has the open invitation with that key. */
  String createInvitation(String name, @Nullable String idempotencyKey);

  /** Returns the URI of a contact's unanswered invitation again, or null if there is none. */
  @Nullable String findInvitation(long contactId);

  /**
   * Adds the inviter as {@code name}, and returns the contact's ID. A contact that has its device
   * is reconnected instead, and renamed once the inviter answers. Refuses the name of another
   * contact.
   */
  long acceptInvitation(String name, String uri);

  /**
   * Returns null unless the invitation is a card. {@link #acceptInvitation} then also accepts the
   * office's teams, lists and introductions in advance, and takes the empty name for the office's
   * own.
   */
  @Nullable Card inspectCard(String uri);

  /** Returns the staff that this node manages. */
  Office getOffice();

  /**
   * Adds a channel whose handshake took place elsewhere and gave both sides {@code secret}. Both
   * sides must call it on the same UTC day.
   */
  void importChannel(String name, byte[] secret, boolean initiator, int peerZone);

  /** Imports a channel on any later day; both sides pass the same {@code agreedSeconds}. */
  void importChannel(
      String name, byte[] secret, boolean initiator, int peerZone, long agreedSeconds);

  /**
   * Creates a group, which is then listed and written to like a contact, and returns its ID. Each
   * member accepts it once with {@link #confirmContact}. In a team, that connects all members, and
   * each can write. To an announcement list only this node writes, with one envelope for each zone.
   */
  long createGroup(String name, List<String> memberNames, boolean announceOnly);

  /** Replaces the members of a group that this node created. */
  void setGroupMembers(long groupId, List<String> memberNames);

  /** Leaves a team, or another's list, and keeps its history. Removing a group also leaves it. */
  void leaveGroup(long groupId);

  /** As {@link #importChannel}, for a list in a simulation: its members can forge its messages. */
  void importOwnedList(String name, byte[] secret, List<String> memberNames, long agreedSeconds);

  /** The member's side of {@link #importOwnedList}. */
  void importJoinedList(String name, String ownerName, byte[] secret, long agreedSeconds);

  /** Returns the contacts by name, with pending introductions and without removed contacts. */
  List<Contact> listContacts();

  @Nullable Contact findContact(String name);

  /** Also finds a removed contact whose messages remain. */
  @Nullable Contact findContact(long contactId);

  /** Returns the contact's ID, and those of the contacts that were merged into it. */
  List<Long> listContactIds(long contactId);

  void renameContact(long contactId, String newName);

  /**
   * Erases the contact's keys and draft, cancels its messages that have not left, and declines its
   * pending introductions. Its history stays under its ID until {@link #deleteConversation}. Its
   * device is blocked: it leaves this node's own groups, and no group or introduction brings it
   * back.
   */
  void removeContact(String name);

  /** Returns the removed contacts whose devices are blocked. A deleted conversation has no name. */
  List<Contact> listBlockedContacts();

  /** Makes a removed contact a contact again, and asks its device for a new channel. */
  void unblockContact(long contactId);

  /**
   * Returns how a team's members have changed since this node joined, oldest first; otherwise none.
   */
  List<Contact.MemberChange> listMemberChanges(long contactId);

  /** Returns the contacts that this one introduced, directly or through others, for removal. */
  List<Contact> listIntroducedContacts(long contactId);

  /**
   * Invites a new device for {@code name}, and returns the URI. Pending messages follow, and the
   * old device gets none that has not left.
   */
  String replaceContact(String name);

  /**
   * Tells a contact that the device of {@code replacedContactId} has been replaced, which stops its
   * sending to the old device. {@link #introduceContacts} later gives it the new one.
   */
  void reportReplacement(long replacedContactId, long recipientContactId);

  /**
   * Offers two contacts a channel to each other, which each must accept. One that knows an earlier
   * device of the other is offered a replacement instead of a second contact.
   */
  void introduceContacts(String firstName, String secondName);

  /**
   * Accepts a contact's pending introduction, or resolves its problem {@code REPLACEMENT_OFFERED},
   * {@code RESTORE_UNCONFIRMED}, {@code RECONNECT_REQUESTED} or {@code SUPERSEDED} as described
   * there.
   */
  void confirmContact(long contactId);

  /** Discards a pending introduction, a replacement or an unconfirmed restore. */
  void declineContact(long contactId);

  /**
   * Stores a message and returns its ID. A repeated {@code idempotencyKey} returns the first ID
   * while that message is in the outbox.
   */
  default long send(String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey) {
    return send(name, text, ttlSeconds, idempotencyKey, false);
  }

  /**
   * An {@code urgent} message is flooded as well. Refuses more than {@link #MAX_URGENT_PER_DAY} in
   * 24 hours; one to a group counts once. A resend counts too, and is ordinary beyond that limit.
   */
  long send(
      String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey, boolean urgent);

  /**
   * Sends an urgent message that each recipient shows until a person acknowledges it. No rate limit
   * refuses it, and a full outbox has a reserve for it.
   */
  long sendAlarm(
      String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey, Alarm alarm);

  /** Marks a received alarm as acknowledged and read, and tells its author. It may be repeated. */
  void acknowledgeAlarm(long messageId);

  /**
   * Returns the {@code maxCount} newest received alarms that await an acknowledgment and have a
   * sequence number below {@code beforeNumber}, oldest first.
   */
  List<ReceivedMessage> listOpenAlarms(long beforeNumber, int maxCount);

  default List<ReceivedMessage> listOpenAlarms(int maxCount) {
    return listOpenAlarms(Long.MAX_VALUE, maxCount);
  }

  /** Returns the latest attempt of each own alarm that has not expired, oldest first. */
  List<SentMessage> listSentAlarms();

  /** As {@link #listSentAlarms}, for those that have expired. */
  List<SentMessage> listExpiredAlarms();

  /**
   * Returns the contacts and groups that the owner has chosen for alarms, removed ones included. An
   * office, its team or its supervisor is replaced by the owner's present one if a fact shows that
   * it is gone, and otherwise listed beside it.
   */
  List<AlarmRecipient> listAlarmRecipients();

  /**
   * Refuses more than {@link #MAX_ALARM_RECIPIENT_COUNT}, where a chosen one and its listed
   * successors count as one, and a new one that is not writable.
   */
  void setAlarmRecipients(List<Long> contactIds);

  /**
   * Sends an unconfirmed, refused or cancelled message again, and returns the new message's ID; a
   * repeated call returns the same ID. It keeps its time of writing and its position, and a
   * recipient that has shown it shows no second one. A message to a group goes to the members that
   * have not acknowledged it. Refuses a message that is older than {@link #MAX_RESEND_DAYS}.
   */
  default long resendMessage(long messageId) {
    return resendMessage(messageId, 0);
  }

  /** As {@link #resendMessage(long)}. A {@code ttlSeconds} of 0 keeps the previous TTL. */
  long resendMessage(long messageId, int ttlSeconds);

  /** Withdraws a queued message. Refuses one of which a copy has left. */
  void cancelMessage(long messageId);

  /**
   * Erases a message from the disk, with its other sends except a pending resend. If it is itself
   * pending, it is not sent any further.
   */
  void deleteMessage(long messageId);

  /** Erases the messages and the draft of a contact, who may have been removed. */
  void deleteConversation(long contactId);

  /**
   * Hands out up to {@code maxCount} unexpired messages, each at most once, and each contact's in
   * the order of writing. It omits possible duplicates.
   */
  default List<ReceivedMessage> receive(int maxCount) {
    return receive(maxCount, false);
  }

  List<ReceivedMessage> receive(int maxCount, boolean includePossibleDuplicates);

  InboxStatus getInboxStatus();

  /**
   * Stores that the client {@code name} has processed the inbox up to {@code sequenceNumber}.
   * Neither a full inbox nor the retention erases a later message. Refuses more than {@link
   * #MAX_CURSOR_COUNT} names.
   */
  void setCursor(String name, long sequenceNumber);

  /** Also releases the holds of that name. Refuses an unknown name with {@code unknown_cursor}. */
  void deleteCursor(String name);

  /**
   * Keeps one message for the client {@code name}: a received one as a cursor does, and a sent one
   * from a full outbox, until {@link #SENT_HOLD_SECONDS} after its expiry. A deletion ends the
   * hold. Does nothing if no message has {@code sequenceNumber}.
   */
  void holdMessage(String name, long sequenceNumber);

  /** Ends the hold, if there is one. */
  void releaseMessage(String name, long sequenceNumber);

  /** Returns the lowest sequence numbers above {@code afterNumber} that {@code name} holds. */
  List<Long> listHolds(String name, long afterNumber, int maxCount);

  /** Returns the sequence number of each named cursor, by name. */
  Map<String, Long> listCursors();

  /**
   * Returns the {@code maxCount} latest delivered messages, oldest first, and each contact's in the
   * order of writing.
   */
  default List<ReceivedMessage> listInbox(@Nullable String contactName, int maxCount) {
    return ReceivedMessage.sortByWriting(
        listInbox(MessageQuery.selectNewest(contactName, maxCount)));
  }

  /** Returns one page in the order of delivery; see {@link ReceivedMessage#sortByWriting}. */
  List<ReceivedMessage> listInbox(MessageQuery query);

  /** Returns the newest {@code maxCount} sent messages, oldest first. */
  default List<SentMessage> listOutbox(@Nullable String contactName, int maxCount) {
    return listOutbox(MessageQuery.selectNewest(contactName, maxCount));
  }

  /** Returns one page of the sent messages, oldest first. */
  default List<SentMessage> listOutbox(MessageQuery query) {
    return listOutbox(query, EnumSet.allOf(SentMessage.State.class));
  }

  /** Returns one page of the sent messages that are in one of {@code states}. */
  List<SentMessage> listOutbox(MessageQuery query, Set<SentMessage.State> states);

  @Nullable SentMessage findSentMessage(long messageId);

  @Nullable SentMessage findSentMessage(String idempotencyKey);

  /** Returns the state of a sent message for each of its recipients. */
  List<SentMessage.Recipient> listRecipients(long messageId);

  /** Returns the conversations that changed after {@code sinceRevision}; pass 0 for all. */
  Conversation.Listing listConversations(long sinceRevision);

  /**
   * Returns the {@code maxCount} items nearest to {@code cursor}, after it if {@code forward} and
   * otherwise before it. Without a cursor, they are the first or the last items.
   */
  Conversation.Page listConversation(
      long contactId, @Nullable String cursor, boolean forward, int maxCount);

  /** Marks received messages as read by the owner: those listed, or all if the list is null. */
  void markRead(long contactId, long @Nullable [] messageIds);

  /** Returns the number of received messages without a read mark. */
  int getUnreadCount();

  /** Returns the latest delivered message without a read mark, or null. */
  @Nullable ReceivedMessage findNewestUnread();

  /** Returns the bytes last saved for the contact; empty if there are none. */
  byte[] getDraft(long contactId);

  /** Saves up to {@link #MAX_DRAFT_BYTES} opaque bytes. An empty array deletes the draft. */
  void setDraft(long contactId, byte[] draft);

  /** Returns when this node last recovered from a restore or from damage, or 0. */
  long getRestoreSeconds();

  int getRetentionDays();

  /** Erases each message that is not pending {@code days} after it was sent or received. */
  void setRetentionDays(int days);

  /**
   * Runs {@code action}, whose sends, invitations and imports share a commit. They are on disk only
   * when this method ends without a {@link StorageException}, so the caller must report no result
   * before. A crash keeps a prefix of them. {@code action} must not drive an encounter.
   */
  void runBatch(Runnable action);

  /**
   * As {@link #runBatch}, for the sends of one text to the parts of a split list. They count as one
   * urgent message or alarm, and a refusal deletes those that were stored before it.
   */
  void runAsOneMessage(Runnable sends);

  /** Returns the share of the outbox that pending messages fill. Near 1, sends are refused. */
  double getOutboxUsedShare();
}
