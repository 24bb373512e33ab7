package org.driftpost.core.channel.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Origin;
import org.jspecify.annotations.Nullable;

/** A sent message or notice, and the codec of its {@code OUTBOX} record. */
public final class OutboxEntry extends MessageEntry {
  /** A copy of an envelope has left this node. */
  public static final int SENT = 1;

  public static final int DELIVERED = 2;

  /** It is not listed: a notice, or one member's copy of a group's message. */
  public static final int NOTICE = 4;

  public static final int REFUSED = 8;
  public static final int CANCELLED = 16;
  public static final int RESENT = 32;

  /** The contact was given it in a direct exchange. */
  public static final int SENT_DIRECTLY = 64;

  public static final int LEFT = SENT | SENT_DIRECTLY;
  public static final int FINISHED = DELIVERED | REFUSED | CANCELLED;

  /** The bytes of a record with one envelope, apart from the name and the text. */
  public static final int TYPICAL_OVERHEAD_BYTES = 80;

  /** No other entry has all of these flags, because a notice is never resent. */
  private static final int TOMBSTONE = NOTICE | CANCELLED | RESENT;

  private static final int VERSION = 4;
  private static final int OPTION_URGENT = 1;
  private static final int OPTION_REPEAT = 2;
  private static final int OPTION_LEFT_EARLIER = 4;
  private static final int OPTION_NEEDS_RECEIPT = 8;
  private static final int OPTION_REDIRECTED = 16;
  private static final int OPTION_ORIGIN_IS_RESEND = 32;
  private static final int OPTION_EARLIER_ACKNOWLEDGMENTS = 64;

  /** The limit of a stored list. */
  private static final int MAX_ACKNOWLEDGING_DEVICE_COUNT = 255;

  private static final int FIXED_BYTES = 1 + 3 * 8 + 2 * 4;

  /** Version 1 has its latest envelope here, between the expiry and the creation time. */
  private static final int VERSION_1_ENVELOPE_BYTES = 8 + 8 + 4 * 4 + 1;

  /** Set on a message to a group. */
  public @Nullable GroupProgress progress;

  /** Set on a member's copy of such a message. Not stored. */
  public @Nullable OutboxEntry parent;

  public long idempotencyHash;

  /** The position in the order of writing; see {@link SendOrder}. */
  public long stream;

  public int sequence;

  /** Null once the message is finished, or long expired. */
  public @Nullable Transmission transmission = new Transmission();

  public boolean urgent;

  /** Whether the message has the position of an earlier one that it repeats. */
  public boolean repeat;

  /** Whether a vaccine at one of its addresses may be that of another message. */
  public boolean needsReceipt;

  /** When the message passed from another device or contact to its recipient, or 0. */
  private long redirectedSeconds;

  /** In a resend, the {@link #getPosition} of the first send. */
  private long firstPosition;

  /** Whether a copy of an earlier send of the message may have left. */
  private boolean leftEarlier;

  /** Whether the origin is itself a resend of release 0.3.0, whose first send has no record. */
  public boolean isOriginAResend;

  /** The hashes of the devices that acknowledged an earlier send, which the owner has deleted. */
  private long[] acknowledgingDeviceHashes = Fields.NO_LONGS;

  public OutboxEntry(Channel channel) {
    super(channel);
  }

  public static OutboxEntry createNotice(Channel channel) {
    OutboxEntry entry = new OutboxEntry(channel);
    entry.state = NOTICE;
    return entry;
  }

  public void requireReceipt() {
    needsReceipt = true;
  }

  public void setUrgent(boolean urgent) {
    this.urgent = urgent;
  }

  /** Makes this a further send of the message of {@code previous}. */
  public void inheritIdentity(OutboxEntry previous) {
    origin = new Origin(previous.getFirstId(), previous.getWrittenSeconds());
    isOriginAResend = previous.origin == null ? previous.repeat : previous.isOriginAResend;
    firstPosition = previous.getPosition();
    acknowledgingDeviceHashes = previous.acknowledgingDeviceHashes;
    leftEarlier =
        previous.leftEarlier || !previous.hasAnyFlag(CANCELLED) || previous.hasAnyFlag(LEFT);
  }

  /** Returns whether the device with {@code deviceHash} acknowledged a send that is deleted. */
  public boolean hasEarlierAcknowledgment(long deviceHash) {
    return Arrays.contains(acknowledgingDeviceHashes, deviceHash);
  }

  /** Returns whether {@code deviceHash} was added, so that the caller must save the entry. */
  public boolean addEarlierAcknowledgment(long deviceHash) {
    if (hasEarlierAcknowledgment(deviceHash)
        || acknowledgingDeviceHashes.length == MAX_ACKNOWLEDGING_DEVICE_COUNT) {
      return false;
    }
    acknowledgingDeviceHashes =
        LongStream.concat(LongStream.of(acknowledgingDeviceHashes), LongStream.of(deviceHash))
            .toArray();
    return true;
  }

  @Override
  public long getPosition() {
    return origin == null ? super.getPosition() : firstPosition;
  }

  /** Returns the idempotency key of the entry that sends this one again. */
  public String getResendKey() {
    return "driftpost resend " + messageId;
  }

  /** Takes the number of {@code original}, and so fills its gap at the recipient. */
  public void repeatMessage(OutboxEntry original) {
    copyPosition(original);
    repeat = true;
  }

  public void moveTo(Channel contact) {
    if (!contact.equals(channel)) {
      channel = contact;
      markRedirected();
    }
  }

  public void clearNumber() {
    stream = 0;
    sequence = 0;
    repeat = false;
  }

  /** Records that the message is for the next or current device of its contact. */
  public void markRedirected() {
    redirectedSeconds = channel.deviceHistory.getStartSeconds();
  }

  /** Returns whether the message went to the current device of {@code contact}, if to any. */
  public boolean isForCurrentDevice(Channel contact) {
    // A resend to a group keeps the acknowledgments of the earlier sends.
    long sentSeconds = progress == null ? createdSeconds : getWrittenSeconds();
    return (progress != null && progress.hasLaterDevice(contact.getDeviceHash()))
        || contact.deviceHistory.isCurrentDeviceAt(
            Math.max(sentSeconds, redirectedSeconds), contact.getDeviceHash());
  }

  public void copyPosition(OutboxEntry other) {
    stream = other.stream;
    sequence = other.sequence;
  }

  /** Returns a copy of this message to a group, with the same ID, for the channel of a member. */
  public OutboxEntry createCopy(Channel member) {
    OutboxEntry copy = createNotice(member);
    copy.parent = this;
    copy.messageId = messageId;
    copy.setLifetime(createdSeconds, expirySeconds);
    copy.getTransmission().groupLink = new Transmission.GroupLink(messageId, true, 0);
    return copy;
  }

  public GroupProgress getProgress() {
    return Objects.requireNonNull(progress, "the message is not one to a group");
  }

  /** Returns whether it is private, and the owner has yet to confirm the contact's new device. */
  public boolean isWithheld() {
    return channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)
        && getTransmission().groupLink == null;
  }

  /** Returns whether it is an unanswered introduction or report, which outlives its expiry. */
  public boolean isReferral() {
    return hasAnyFlag(NOTICE)
        && sequence == 0
        && transmission != null
        && transmission.groupLink == null
        && !channel.removed;
  }

  /** Returns an entry that keeps only the number of this cancelled message, which is deleted. */
  public OutboxEntry createTombstone() {
    OutboxEntry tombstone = new OutboxEntry(channel);
    tombstone.state = TOMBSTONE;
    tombstone.messageId = messageId;
    tombstone.transmission = null;
    tombstone.setLifetime(createdSeconds, expirySeconds);
    tombstone.copyPosition(this);
    return tombstone;
  }

  public boolean isTombstone() {
    return (state & TOMBSTONE) == TOMBSTONE;
  }

  /** Returns whether it is the notice that takes the number of a cancelled message. */
  public boolean isCancellation() {
    return hasAnyFlag(NOTICE) && sequence > 0 && !isTombstone();
  }

  /** Returns whether it is cancelled, and a later message would show its number as a gap. */
  public boolean needsCancellation() {
    return hasAnyFlag(CANCELLED)
        && (isTombstone() || (isListed() && !hasAnyFlag(RESENT)))
        && !mayHaveLeftAtItsPosition()
        && !channel.removed
        && stream >= channel.sendOrder.baseStream
        && channel.sendOrder.getWireSequence(stream, sequence) > 0;
  }

  /** Returns whether an earlier send with this number may have left, which keeps its gap true. */
  public boolean mayHaveLeftAtItsPosition() {
    return repeat && (leftEarlier || origin == null);
  }

  public boolean cancels(OutboxEntry other) {
    return isCancellation()
        && channel.equals(other.channel)
        && stream == other.stream
        && sequence == other.sequence;
  }

  public boolean isPending(long nowSeconds) {
    return transmission != null && expirySeconds > nowSeconds;
  }

  /** Call it only for a pending entry. */
  public Transmission getTransmission() {
    return Objects.requireNonNull(transmission, "the message is not pending");
  }

  /** Returns the addresses of the envelopes that may still be delivered. */
  public List<Transmission.Address> getAddresses() {
    return transmission == null ? Collections.emptyList() : transmission.addresses;
  }

  @Override
  public boolean isListed() {
    return recordId >= 0 && !hasAnyFlag(NOTICE);
  }

  @Override
  public long getStoredSeconds() {
    return createdSeconds;
  }

  /** Returns whether a recipient refused or lost the message, and it has not been sent again. */
  public boolean isRefused() {
    return (progress == null ? hasAnyFlag(REFUSED) : progress.getRefusedCount() > 0)
        && !hasAnyFlag(RESENT);
  }

  /** Returns whether a copy of this or of an earlier send of the message may have left. */
  public boolean hasEverLeft() {
    return leftEarlier || hasAnyFlag(LEFT | DELIVERED | REFUSED);
  }

  public SentMessage.State getState(long wallSeconds) {
    if (hasAnyFlag(DELIVERED | REFUSED)) {
      return hasAnyFlag(DELIVERED) ? SentMessage.State.DELIVERED : SentMessage.State.REFUSED;
    }
    if (hasAnyFlag(CANCELLED)) {
      return hasEverLeft() ? SentMessage.State.UNCONFIRMED : SentMessage.State.CANCELLED;
    }
    if (expirySeconds <= wallSeconds || (progress != null && progress.isAbandoned())) {
      return SentMessage.State.UNCONFIRMED;
    }
    return hasAnyFlag(LEFT) ? SentMessage.State.SENT : SentMessage.State.QUEUED;
  }

  /** The name serves only if the channel's record is lost. */
  public void encode(ByteBuffer output, byte[] text) {
    output.put((byte) VERSION).putLong(channel.id).putLong(messageId).putLong(idempotencyHash);
    output.putInt((int) expirySeconds).putInt((int) createdSeconds);
    Fields.putString(output, isTombstone() ? "" : channel.name);
    Fields.putVariable(output, text);
    Fields.putVarints(output, stream, sequence, progress == null ? 0 : 1);
    if (progress != null) {
      progress.encode(output);
    }
    (transmission == null ? new Transmission() : transmission).encode(output);
    Fields.putVarints(
        output,
        (urgent ? OPTION_URGENT : 0)
            | (repeat ? OPTION_REPEAT : 0)
            | (leftEarlier ? OPTION_LEFT_EARLIER : 0)
            | (isOriginAResend ? OPTION_ORIGIN_IS_RESEND : 0)
            | (acknowledgingDeviceHashes.length > 0 ? OPTION_EARLIER_ACKNOWLEDGMENTS : 0)
            | (needsReceipt ? OPTION_NEEDS_RECEIPT : 0)
            | (redirectedSeconds != 0 ? OPTION_REDIRECTED : 0));
    Origin.encodeOptional(origin, output);
    if (origin != null) {
      output.putLong(firstPosition);
    }
    if (redirectedSeconds != 0) {
      output.putInt((int) redirectedSeconds);
    }
    if (acknowledgingDeviceHashes.length > 0) {
      Fields.putLongList(output, acknowledgingDeviceHashes);
    }
  }

  /** Adds to {@code obsoleteAddresses} a version 1 envelope, which no contact opens any more. */
  public static OutboxEntry decode(
      ByteBuffer input, Channels channels, List<Long> obsoleteAddresses) {
    int version = Fields.getVersion(input, VERSION);
    long channelId = input.getLong();
    long messageId = input.getLong();
    long idempotencyHash = input.getLong();
    long expirySeconds = Fields.getSeconds(input);
    if (version == 1) {
      obsoleteAddresses.add(
          Pack.bigEndianToLong(Fields.getBytes(input, VERSION_1_ENVELOPE_BYTES), Long.BYTES));
    }
    long createdSeconds = Fields.getSeconds(input);
    OutboxEntry entry = new OutboxEntry(channels.resolve(channelId, Fields.getString(input)));
    entry.messageId = messageId;
    entry.idempotencyHash = idempotencyHash;
    entry.setLifetime(createdSeconds, expirySeconds);
    Fields.getVariable(input);
    if (version > 1) {
      entry.stream = Fields.getLongVarint(input);
      entry.sequence = Fields.getVarint(input);
      int recipientCount = Fields.getVarint(input);
      if (recipientCount > 0) {
        entry.progress =
            version == 2
                ? GroupProgress.decodeVersion2(
                    input, entry.channel.group, recipientCount, entry.sequence)
                : GroupProgress.decode(input);
      }
      entry.getTransmission().decode(input);
    }
    int options = version > 2 ? Fields.getVarint(input) : 0;
    entry.urgent = (options & OPTION_URGENT) != 0;
    entry.repeat = (options & OPTION_REPEAT) != 0;
    entry.needsReceipt = (options & OPTION_NEEDS_RECEIPT) != 0;
    entry.leftEarlier = (options & OPTION_LEFT_EARLIER) != 0;
    if (version > 3) {
      entry.origin = Origin.decodeOptional(input);
      entry.isOriginAResend = (options & OPTION_ORIGIN_IS_RESEND) != 0;
      entry.firstPosition = entry.origin == null ? 0 : input.getLong();
      entry.redirectedSeconds = (options & OPTION_REDIRECTED) == 0 ? 0 : Fields.getSeconds(input);
      if ((options & OPTION_EARLIER_ACKNOWLEDGMENTS) != 0) {
        entry.acknowledgingDeviceHashes = Fields.getLongList(input);
      }
    }
    entry.getTransmission().loaded = true;
    return entry;
  }

  public byte[] readText(ChannelStore store) {
    ByteBuffer input = store.readBody(recordId);
    Fields.getBytes(input, FIXED_BYTES - 1 + (input.get() == 1 ? VERSION_1_ENVELOPE_BYTES : 0));
    Fields.getVariable(input);
    return Fields.getVariable(input);
  }

  public void setIdempotencyKey(@Nullable String key) {
    idempotencyHash = key == null ? 0 : hashKey(key);
  }

  public static long hashKey(String idempotencyKey) {
    return Fields.hash64(idempotencyKey.getBytes(UTF_8)) | 1;
  }

  public void setTransmission(@Nullable Transmission transmission) {
    this.transmission = transmission;
  }

  public void setParent(@Nullable OutboxEntry parent) {
    this.parent = parent;
  }

  public void setProgress(GroupProgress progress) {
    this.progress = progress;
  }
}
