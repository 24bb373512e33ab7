package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Kind;
import org.driftpost.core.channel.contact.Directory.Recipient;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.AlarmFields;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The owner's changes to the outbox. Every method only stages, and refuses before any change. */
record Composer(
    ChannelStore store,
    NodeClock clock,
    RandomSource random,
    Identity identity,
    Changes changes,
    Directory directory,
    MailboxState state,
    GroupOrders orders,
    Outbox outbox,
    Inbox inbox) {
  /** More than a record takes beside its text and its deliveries. */
  private static final int RECORD_OVERHEAD_BYTES = RecordStore.getRecordBytes(96);

  /** Older attempts of a message are no longer listed. */
  private static final int MAX_ATTEMPT_COUNT = 64;

  /** Precedes the hashed fields of a forwarded alarm. {@link MessageHeader} uses 0 and 1. */
  private static final byte FORWARDED_ID_PREFIX = 2;

  private enum ResendKind {
    ORDINARY,

    /** The group's present members replace the audience. */
    READDRESSED,

    /** It only completes the previous attempt, whose charge to the allowance covers it. */
    CONTINUED
  }

  /** Returns the message's ID. An {@code alarm} beyond its allowance loses {@code urgent}. */
  long send(
      long id,
      byte[] text,
      int ttlSeconds,
      @Nullable String idempotencyKey,
      boolean urgent,
      @Nullable Alarm alarm) {
    return send(id, text, ttlSeconds, idempotencyKey, urgent, alarm, clock.getWallSeconds(), 0);
  }

  /** Sends the text and position of {@code alarm} to another conversation, under its own time. */
  void copyAlarm(OutboxEntry alarm, long id) {
    byte[] text = alarm.readText(store);
    send(
        id,
        text,
        alarm.getChosenTtlSeconds(),
        null,
        true,
        alarm.getAlarm(),
        Math.min(alarm.getHeader().writtenSeconds(), clock.getWallSeconds()),
        computeForwardedId(alarm, id, text));
  }

  /**
   * Returns an ID that depends on neither the stream nor the forwarding's time or path, so that the
   * recipient recognizes a copy that the lost disk of a restored author has sent.
   */
  private long computeForwardedId(OutboxEntry alarm, long conversationId, byte[] text) {
    long recipientId =
        directory.getKind(conversationId) == Kind.PRIVATE
            ? directory.getDeviceId(conversationId)
            : directory.getBindHash(conversationId);
    return Fields.hash64(
        Fields.encode(
            output -> {
              output.put(FORWARDED_ID_PREFIX).put(identity.getPublicKey()).putLong(recipientId);
              output.putInt((int) alarm.getHeader().writtenSeconds());
              AlarmFields.putAlarm(output, Objects.requireNonNull(alarm.getAlarm()));
              output.put(text);
            }));
  }

  /** A {@code statedId} of 0 selects the ID that follows from the message's position. */
  private long send(
      long id,
      byte[] text,
      int ttlSeconds,
      @Nullable String idempotencyKey,
      boolean urgent,
      @Nullable Alarm alarm,
      long writtenSeconds,
      long statedId) {
    Kind kind = directory.getKind(id);
    directory.checkWritable(id, alarm != null);
    GroupHead head = kind == Kind.PRIVATE ? null : directory.getHead(id);
    int recipientCount = head == null ? 1 : directory.listRecipients(id, head).size();
    outbox.requireQuota(
        RECORD_OVERHEAD_BYTES + text.length + recipientCount,
        Outbox.computeCopyBytes(kind, recipientCount, text.length),
        alarm != null,
        null);
    requireStoreSpace(kind, recipientCount, text.length, alarm != null);
    boolean isFlooded = urgent && state.tryTakeAllowance(alarm != null, clock.getNowSeconds());
    if (urgent && !isFlooded && alarm == null) {
      throw state.createUrgentRefusal(clock.getNowSeconds());
    }

    OutboxEntry.Header header = createHeader(id, head, text, writtenSeconds, statedId);
    long nowSeconds = Math.max(writtenSeconds, clock.getWallSeconds());
    Attempt attempt =
        new Attempt(
            header.id(),
            header.position(),
            nowSeconds,
            Math.min(nowSeconds + ttlSeconds, writtenSeconds + MessageHeader.MAX_AGE_SECONDS),
            isFlooded,
            head,
            null);
    OutboxEntry entry =
        new OutboxEntry(
            header,
            Collections.singletonList(attempt),
            head,
            new Deliveries(outbox.getTable(id)),
            OutboxEntry.hashKey(idempotencyKey),
            0,
            0);
    entry.setAlarm(alarm);
    outbox.saveAttempt(entry, text);
    markDue(entry);
    return header.id();
  }

  /** Takes the message's position, which fixes its identity and its order. */
  private OutboxEntry.Header createHeader(
      long id, @Nullable GroupHead head, byte[] text, long writtenSeconds, long statedId) {
    long orderKey;
    SendStream stream = null;
    GroupOption group = null;
    if (head == null) {
      stream = directory.getStream(id);
      orderKey = stream.takeOrderKey(outbox.getLatestKey(id), writtenSeconds);
      directory.saveStream(id);
    } else if (directory.getKind(id) == Kind.LIST) {
      stream = orders.getStream(id);
      orderKey = stream.takeOrderKey(orders.getLatestKey(id), writtenSeconds);
      orders.save(id, orderKey);
    } else {
      orderKey = takeTeamKey(id, orders.getLatestKey(id), writtenSeconds);
      int offset = TeamOrder.computeOffset(orderKey, writtenSeconds);
      group = new GroupOption(directory.getBindHash(id), 0, offset);
    }

    long streamId = stream == null ? 0 : stream.getId();
    int sequence = stream == null ? 0 : stream.getLastSequence();
    long messageId =
        statedId != 0
            ? statedId
            : MessageHeader.computeId(streamId, sequence, group, writtenSeconds, text);
    return new OutboxEntry.Header(
        // A receipt has only 32 bits of the ID. Packets state an ID that is not derived.
        outbox.isIdAvailable(messageId) ? messageId : drawId(),
        id,
        streamId,
        sequence,
        orderKey,
        writtenSeconds,
        state.takeListNumber(),
        OutboxEntry.ALWAYS_RECOGNIZED,
        true);
  }

  /** Takes the team's position after {@code latestOwnKey} and the received messages. */
  long takeTeamKey(long teamId, long latestOwnKey, long nowSeconds) {
    long lostDiskKey = TeamOrder.getKeyAfter(identity.getRestoreSeconds());
    long latestKey = Math.max(lostDiskKey, Math.max(latestOwnKey, inbox.getLatestKey(teamId)));
    long orderKey =
        TeamOrder.selectKey(latestKey, nowSeconds, Device.computeId(identity.getPublicKey()));
    orders.save(teamId, orderKey);
    return orderKey;
  }

  /** Returns the ID of the attempt that follows {@code row}, which it adds if there is none. */
  long resend(Outbox.Row row, int ttlSeconds) {
    OutboxEntry entry = row.entry();
    if (!row.isLatest()) {
      List<Attempt> attempts = entry.getAttempts();
      return attempts.get(attempts.indexOf(row.getAttempt()) + 1).id();
    }
    Progress progress = outbox.computeProgress(entry, clock.getWallSeconds());
    return addAttempt(progress, checkResend(progress), ttlSeconds, ResendKind.ORDINARY);
  }

  /** Resends a message for the rest of its TTL, which is not over. It stays urgent at no charge. */
  void continueAttempt(Progress progress) {
    long remainingSeconds = progress.entry().getLatest().expirySeconds() - progress.nowSeconds();
    addAttempt(progress, checkResend(progress), (int) remainingSeconds, ResendKind.CONTINUED);
  }

  /**
   * Resends a team's alarm to all present {@code members}, also to those who have joined since. The
   * ID stays, so nobody gets it twice.
   */
  void readdressAlarm(Progress progress, List<Recipient> members) {
    addAttempt(progress, members, 0, ResendKind.READDRESSED);
  }

  private long addAttempt(
      Progress progress, List<Recipient> recipients, int ttlSeconds, ResendKind resendKind) {
    OutboxEntry entry = progress.entry();
    long nowSeconds = progress.nowSeconds();
    long id = directory.resolveAlias(entry.getConversationId());
    Kind kind = directory.getKind(id);
    byte[] text = entry.readText(store);
    boolean isAlarm = entry.getAlarm() != null;
    // A retained message has its share already, so a full outbox accepts its resend.
    if (!outbox.isRetained(entry, outbox.getEvictionSeconds(entry))) {
      outbox.requireQuota(
          entry.getRecordBytes(store),
          Outbox.computeCopyBytes(kind, recipients.size(), text.length),
          isAlarm,
          entry);
    }

    requireStoreSpace(kind, recipients.size(), entry.getRecordBytes(store), isAlarm);
    if (entry.isToGroup()) {
      addSlots(entry, recipients);
    }

    Attempt previous = entry.getLatest();
    long expirySeconds =
        Math.min(
            nowSeconds + (ttlSeconds > 0 ? ttlSeconds : entry.getChosenTtlSeconds()),
            entry.getHeader().writtenSeconds() + MessageHeader.MAX_AGE_SECONDS);
    boolean replacesAudience = resendKind == ResendKind.READDRESSED;
    // One charge covers all members for as long as the alarm is pending.
    boolean isCharged =
        resendKind == ResendKind.CONTINUED || (replacesAudience && progress.isPending());
    Attempt attempt =
        new Attempt(
            drawId(),
            state.takeListNumber(),
            nowSeconds,
            expirySeconds,
            (isCharged && previous.urgent())
                || ((isAlarm || previous.urgent())
                    && state.tryTakeAllowance(isAlarm, clock.getNowSeconds())),
            entry.isToGroup() ? directory.getHead(id) : null,
            null);
    markDue(entry);
    entry.addAttempt(attempt, progress.getState());
    if (replacesAudience) {
      entry.setAudience(entry.getLatestHead());
    } else if (entry.isToGroup()) {
      recipients.forEach(
          member -> entry.getDeliveries().add(createSlot(member), Deliveries.ADDRESSED));
    }
    outbox.removeOldAttempts(entry, MAX_ATTEMPT_COUNT);
    outbox.saveAttempt(entry, text);
    markDue(entry);
    return attempt.id();
  }

  private void addSlots(OutboxEntry entry, List<Recipient> recipients) {
    RecipientTable table = entry.getDeliveries().getTable();
    recipients.forEach(member -> table.getOrAddIndex(createSlot(member)));
    if (!table.trySave(store)) {
      throw new RefusedException("store_full", "the store has no space for the resend's members");
    }
    store.requireSpace(entry.getRecordBytes(store) + recipients.size());
  }

  /** Any slot of the subject can hold its ADDRESSED flag, and most members have this one. */
  private static Slot createSlot(Recipient member) {
    return new Slot(member.subject(), member.deviceId(), 0);
  }

  /** Returns whether only a lack of space or an untrusted clock would prevent a needed resend. */
  boolean canResend(Progress progress) {
    try {
      return needsResend(progress) && !checkResend(progress).isEmpty();
    } catch (RefusedException refusal) {
      return false;
    }
  }

  private static boolean needsResend(Progress progress) {
    State state = progress.getState();
    return state == State.UNCONFIRMED
        || state == State.CANCELLED
        || progress.countRefusals() > 0
        || progress.countMissed() > 0;
  }

  /** Returns the recipients of a resend, or refuses. */
  private List<Recipient> checkResend(Progress progress) {
    OutboxEntry entry = progress.entry();
    if (!needsResend(progress)) {
      throw new RefusedException("already_sent", "the message is pending or delivered");
    }
    if (entry.isTooOldToResend(progress.nowSeconds())) {
      throw new RefusedException(
          "resend_too_late",
          "the message is over "
              + Messenger.MAX_RESEND_DAYS
              + " days old, so its recipient could not recognize a repeat; write a new message");
    }
    long id = directory.resolveAlias(entry.getConversationId());
    if (entry.isToGroup() && directory.getKind(id) == Kind.PRIVATE) {
      throw createBlocked(id, "the group's record was lost to damage");
    }
    directory.checkWritable(id, entry.getAlarm() != null);

    List<Recipient> recipients = new ArrayList<>(progress.recipients());
    recipients.removeIf(member -> !progress.needsMessage(member));
    if (recipients.isEmpty()) {
      throw createBlocked(id, "each present member that it was for has the message");
    }
    return recipients;
  }

  void cancel(Outbox.Row row) {
    if (!row.isLatest()) {
      throw new RefusedException(
          "already_sent", "the message was sent again; cancel that resend by its own ID");
    }
    OutboxEntry entry = row.entry();
    State current = outbox.computeProgress(entry, clock.getWallSeconds()).getState();
    // One whose team is empty shows as cancelled, but a new member would make it pending again.
    if (current == State.QUEUED
        || (current == State.CANCELLED && entry.isRunning(clock.getWallSeconds()))) {
      withdraw(entry);
    } else if (current != State.CANCELLED
        && !(entry.hasAnyFlag(OutboxEntry.STOPPED) && !mayBeSentByLostDisk(entry))) {
      throw new RefusedException(
          "already_sent",
          "the message cannot be cancelled: it has left this device, or has expired");
    }
  }

  /** A resend since the restore was stopped by its cancellation, which may be repeated. */
  private boolean mayBeSentByLostDisk(OutboxEntry entry) {
    return entry.awaitsOwner() && !state.isAfterRestore(entry.getLatest().listNumber());
  }

  /** Erases the message, or only its earlier attempts if {@code row} has a pending resend. */
  void delete(Outbox.Row row) {
    OutboxEntry entry = row.entry();
    if (!row.isLatest() && outbox.computeProgress(entry, clock.getWallSeconds()).isPending()) {
      outbox.removeOldAttempts(entry, 1);
      outbox.saveBody(entry, entry.readText(store));
      changes.markConversation(directory.resolveAlias(entry.getConversationId()));
    } else {
      delete(entry);
    }
  }

  void delete(OutboxEntry entry) {
    if (entry.isRunning(clock.getWallSeconds())) {
      withdraw(entry);
    }
    outbox.delete(entry);
  }

  /**
   * Ends the messages of a conversation whose route has ended, so that no later change revives
   * them.
   */
  void followRoute(long conversationId) {
    Directory.Route route = directory.getRoute(conversationId);
    if (route != Directory.Route.REMOVED && route != Directory.Route.REFUSED) {
      return;
    }
    List<OutboxEntry> running = outbox.listRunning(conversationId);
    running.removeIf(entry -> !entry.isRunning(clock.getWallSeconds()));
    store.removeInParts(
        running,
        entry -> {
          if (route == Directory.Route.REFUSED) {
            entry.addFlags(OutboxEntry.REJECTED);
            outbox.saveProgress(entry);
          } else if (!entry.hasAnyFlag(OutboxEntry.LEFT)) {
            withdraw(entry);
          }
        });
  }

  /**
   * Stops what was queued in the backup, which the lost disk may have sent or cancelled. It changes
   * only state words.
   */
  void handleRestore() {
    for (OutboxEntry entry : outbox.listAll()) {
      boolean isQueued =
          !entry.hasAnyFlag(OutboxEntry.LEFT)
              && outbox.computeProgress(entry, clock.getConfirmedWallSeconds()).isPending();
      entry.addFlags(OutboxEntry.FROM_BACKUP | (isQueued ? OutboxEntry.STOPPED : 0));
      outbox.saveProgress(entry);
    }
  }

  private void withdraw(OutboxEntry entry) {
    // Each counter's void is another item, so the previous one is marked too.
    markDue(entry);
    entry.cancel();
    outbox.saveProgress(entry);
    markDue(entry);
  }

  /** Marks the message and its void for each device that they may be due to. */
  void markDue(OutboxEntry entry) {
    if (entry.isToGroup() && entry.getHeader().sequence() > 0) {
      changes.markList(entry.getConversationId());
      if (entry.getAttempts().size() == 1 && entry.isRunning(clock.getWallSeconds())) {
        // Its sealing marks the members that no shared envelope covers.
        return;
      }
    }
    for (long deviceId : outbox.listDeviceIds(entry)) {
      changes.markItem(deviceId, entry.getId());
      if (entry.hasVoid()) {
        changes.markItem(deviceId, outbox.computeVoidId(entry));
      }
    }
  }

  /**
   * A list's copies wait for their share of the store, so its send reserves one. So does an
   * alarm's, which may take the space that others leave free.
   */
  private void requireStoreSpace(Kind kind, int recipientCount, int bodyLength, boolean isAlarm) {
    int recordBytes = 2 * RECORD_OVERHEAD_BYTES + bodyLength;
    if (isAlarm) {
      store.requireBytes(recordBytes + Dispatcher.ITEM_BYTES);
    } else {
      int itemCount = kind == Kind.TEAM ? recipientCount : 1;
      store.requireSpace(
          recordBytes + itemCount * Dispatcher.ITEM_BYTES, Dispatcher.ALARM_RESERVE_BYTES);
    }
  }

  private long drawId() {
    long id = random.nextLong();
    while (!outbox.isIdAvailable(id)) {
      id = random.nextLong();
    }
    return id;
  }

  private RefusedException createBlocked(long conversationId, String reason) {
    return new RefusedException(
        "contact_blocked",
        "nothing can be sent to '" + directory.getName(conversationId) + "': " + reason);
  }
}
