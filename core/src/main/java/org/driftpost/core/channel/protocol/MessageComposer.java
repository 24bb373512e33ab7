package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendOrder;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** The owner's changes to the outbox. Every method only stages, and refuses before any change. */
public record MessageComposer(ChannelContext context, Transmitter transmitter)
    implements ChannelService {

  public static void checkMessage(byte[] text, int ttlSeconds) {
    if (text.length > Messenger.MAX_MESSAGE_BYTES) {
      throw new RefusedException(
          "text_too_long",
          "the message has " + text.length + " bytes; the limit is " + Messenger.MAX_MESSAGE_BYTES);
    }
    if (ttlSeconds < 1 || ttlSeconds > Envelope.MAX_TTL_SECONDS) {
      int maxHours = Envelope.MAX_TTL_SECONDS / Durations.HOUR_SECONDS;
      throw new RefusedException(
          "the TTL is " + ttlSeconds + " s; it must be between 1 s and " + maxHours + " h");
    }
  }

  public long send(
      Channel channel,
      byte[] text,
      int ttlSeconds,
      @Nullable String idempotencyKey,
      boolean urgent) {
    checkWritable(channel);
    outbox().requireSpace(1, text.length);
    if (urgent) {
      identity().takeUrgentAllowance(clock().getNowSeconds());
    }
    OutboxEntry entry = new OutboxEntry(channel);
    entry.setUrgent(urgent);
    entry.setIdempotencyKey(idempotencyKey);
    assignNumber(entry);
    return transmitter.submit(entry, text, ttlSeconds);
  }

  /** Gives a direct message its position. The caller saves the channel, or its send count. */
  public void assignNumber(OutboxEntry entry) {
    SendOrder order = entry.channel.sendOrder;
    if (order.stream == 0 && order.lastSequence == 0 && mayHaveHadChannel(entry.channel)) {
      order.startStream(Generations.drawNext(0, clock().getNowSeconds(), random()));
      channels().save(entry.channel);
    }
    order.assignNext(entry);
  }

  /** Returns whether the contact's device may know stream 0 from another channel of this node. */
  private boolean mayHaveHadChannel(Channel channel) {
    byte[] key = channel.session.peerStaticKey;
    return identity().restoreSeconds != 0
        || (key != null
            ? channels().hasFormerDevice(key)
            : channels().getRemoved().stream().anyMatch(other -> other.restriction != null));
  }

  /** Sends each of {@code notices} to the recipient at its index: all of them, or none. */
  public void sendNotices(Channel[] recipients, Notice... notices) {
    for (Channel recipient : recipients) {
      checkWritable(recipient);
      if (!recipient.isOpen() || recipient.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)) {
        throw createBlocked(recipient, "its replacement awaits a decision");
      }
    }
    outbox().requireSpace(notices.length, notices.length * Messenger.MAX_MESSAGE_BYTES);
    for (int i = 0; i < notices.length; i++) {
      transmitter.submit(
          OutboxEntry.createNotice(recipients[i]), notices[i].encode(), Envelope.MAX_TTL_SECONDS);
    }
  }

  public long resend(OutboxEntry original) {
    OutboxEntry repeated = findResend(original);
    if (repeated != null) {
      return repeated.messageId;
    }
    Channel channel = original.channel;
    checkWritable(channel);
    byte[] text = original.readText(store());
    // The new message takes over a retained original's share, so a full outbox accepts it.
    outbox().requireSpace(1, text.length, !outbox().isRetained(original));
    OutboxEntry entry = new OutboxEntry(channel);
    entry.setIdempotencyKey(original.getResendKey());
    entry.inheritIdentity(original);
    entry.setUrgent(original.urgent && identity().tryTakeUrgentAllowance(clock().getNowSeconds()));
    if (channel.sendOrder.getWireSequence(original.stream, original.sequence) == 0) {
      assignNumber(entry);
    } else {
      entry.repeatMessage(original);
    }
    long messageId =
        transmitter.submit(entry, text, (int) (original.expirySeconds - original.createdSeconds));
    outbox().markResent(original);
    return messageId;
  }

  /** Returns the message that repeats {@code original}, or null; refuses if it cannot be resent. */
  public @Nullable OutboxEntry findResend(OutboxEntry original) {
    OutboxEntry repeated = outbox().findByKey(original.getResendKey());
    SentMessage.State state = original.getState(clock().getWallSeconds());
    boolean needsNoResend =
        (state == SentMessage.State.QUEUED
                || state == SentMessage.State.SENT
                || state == SentMessage.State.DELIVERED)
            && !original.isRefused()
            && outbox().listMissedMembers(original).length == 0;
    if (repeated == null && (original.hasAnyFlag(OutboxEntry.RESENT) || needsNoResend)) {
      throw new RefusedException(
          "already_sent", "the message is pending, delivered or already sent again");
    }
    if (repeated == null
        && original.getWrittenSeconds() + Origin.MAX_RESEND_AGE_SECONDS
            < clock().getWallSeconds()) {
      throw new RefusedException(
          "resend_too_late",
          "the message is over "
              + Messenger.MAX_RESEND_DAYS
              + " days old, so its recipient could not recognize a repeat; write a new message");
    }
    return repeated;
  }

  public void cancel(OutboxEntry entry) {
    if (entry.hasAnyFlag(OutboxEntry.RESENT)) {
      throw new RefusedException(
          "already_sent", "the message was sent again; cancel that resend by its own ID");
    }
    SentMessage.State state = entry.getState(clock().getWallSeconds());
    if (state == SentMessage.State.QUEUED) {
      withdraw(entry);
    } else if (!entry.hasAnyFlag(OutboxEntry.CANCELLED) || entry.hasAnyFlag(OutboxEntry.LEFT)) {
      throw new RefusedException(
          "already_sent",
          "the message cannot be cancelled: it has left this device, or has expired");
    }
  }

  /** Cancels the message if it is queued, and tells the contact not to miss its number. */
  public void withdraw(OutboxEntry entry) {
    if (entry.getState(clock().getWallSeconds()) == SentMessage.State.QUEUED) {
      outbox().finish(entry, OutboxEntry.CANCELLED);
      sendCancellation(entry);
    }
  }

  /** Sends the notice that takes the number of a cancelled message, unless that is a group's. */
  public void sendCancellation(OutboxEntry entry) {
    if (entry.sequence > 0
        && !entry.mayHaveLeftAtItsPosition()
        && entry.channel.group == null
        && !entry.channel.removed
        && clock().isTrusted()
        && store().reserveSpace(2 * Envelope.MAX_BYTES)) {
      OutboxEntry notice = OutboxEntry.createNotice(entry.channel);
      notice.copyPosition(entry);
      transmitter.submit(
          notice,
          new Notice(Notice.Type.CANCELLATION, null, "", Fields.NO_LONGS).encode(),
          Envelope.MAX_TTL_SECONDS);
    }
  }

  public static void checkWritable(Channel channel) {
    if (channel.removed) {
      throw new RefusedException("unknown_contact", "contact '" + channel.name + "' was removed");
    }
    if (channel.group != null) {
      throw createBlocked(channel, "it is a group");
    }
    switch (channel.session.state) {
      case NONE -> throw createBlocked(channel, "accept its introduction first");
      case SUPERSEDED ->
          throw createBlocked(
              channel,
              "it now writes to a device that restored a backup of this one; confirm the contact to take it back");
      case REJECTED ->
          throw createBlocked(
              channel,
              "someone else used its invitation; remove the contact, and ask for a new one");
      default -> {}
    }
  }

  public static RefusedException createBlocked(Channel channel, String reason) {
    return new RefusedException(
        "contact_blocked", "nothing can be sent to '" + channel.name + "': " + reason);
  }
}
