package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/** The state of a message to a group for each member, by the member's index. */
public final class GroupProgress {
  private static final int AWAITS_ROSTER = 1;
  private static final int HAS_EXTENSION = 2;
  private static final int HAS_LATER_DEVICES = 4;
  private static final int HAS_EARLIER_SENDS = 8;

  /** The limit of a stored list. The losses of further devices are not reported. */
  private static final int MAX_LATER_DEVICE_COUNT = 255;

  /** The copies on the members' own channels, by contact ID. Not stored. */
  public final Map<Long, OutboxEntry> copies = new LinkedHashMap<>();

  /** The message's position in a team's conversation; 0 in a list. */
  public long orderKey;

  /** Whether the roster was incomplete, so that further recipients may become known. */
  public boolean awaitsRoster;

  /** Whether the store had no space for the latest change. */
  public boolean unsaved;

  /**
   * The contacts that were blocked at the writing, and were unblocked before the roster arrived.
   */
  public long[] excludedIds = Fields.NO_LONGS;

  /** The number of recipients in a record of release 0.2.0, and otherwise 0. Not stored. */
  public int version2RecipientCount;

  /** The hashes of the devices that acknowledged, and became their contacts' after the writing. */
  private long[] laterDeviceHashes = Fields.NO_LONGS;

  private final BitSet recipients = new BitSet();
  private final BitSet delivered = new BitSet();
  private final BitSet refused = new BitSet();

  /** Those for which a copy has left. */
  private final BitSet sent = new BitSet();

  /** Those that can open one of a list's shared envelopes, and so need no copy of their own. */
  private final BitSet covered = new BitSet();

  private final BitSet dropped = new BitSet();

  /** In a resend, those that an earlier send may have reached. */
  private final BitSet sentEarlier = new BitSet();

  /**
   * Returns the progress of a resend, without recipients; {@code hasLeft} if an envelope of this
   * send has left.
   */
  public GroupProgress createSuccessor(boolean hasLeft) {
    GroupProgress successor = new GroupProgress();
    successor.orderKey = orderKey;
    successor.laterDeviceHashes = laterDeviceHashes;
    Stream.of(sentEarlier, sent, delivered, refused, hasLeft ? covered : new BitSet())
        .forEach(successor.sentEarlier::or);
    return successor;
  }

  public int[] listRecipients() {
    return recipients.stream().toArray();
  }

  /** Returns the members that left the recipients before they answered. */
  public int[] listDropped() {
    return dropped.stream().toArray();
  }

  public int[] listRefused() {
    return refused.stream().toArray();
  }

  public boolean isDropped(int index) {
    return dropped.get(index);
  }

  /** Returns the recipients that have neither acknowledged nor refused the message. */
  public int[] listOutstanding() {
    return recipients.stream().filter(this::isOutstanding).toArray();
  }

  public void setUnsaved(boolean unsaved) {
    this.unsaved = unsaved;
  }

  public boolean isRecipient(int index) {
    return index >= 0 && recipients.get(index);
  }

  public boolean isDelivered(int index) {
    return delivered.get(index);
  }

  /** Returns whether the member has acknowledged the message, and has not lost it since. */
  public boolean isHeld(int index) {
    return index >= 0 && delivered.get(index) && !refused.get(index);
  }

  /** The member stays delivered, and also counts among those that need a resend. */
  public void markLost(int index) {
    refused.set(index);
  }

  public boolean isSent(int index) {
    return sent.get(index);
  }

  public boolean isCovered(int index) {
    return covered.get(index);
  }

  /** Returns the highest member index among the recipients, plus 1. */
  public int getIndexLimit() {
    return Math.max(recipients.length(), dropped.length());
  }

  public int getRecipientCount() {
    return recipients.cardinality();
  }

  public int getDeliveredCount() {
    return delivered.cardinality();
  }

  public int getRefusedCount() {
    return refused.cardinality();
  }

  public void excludeContact(long contactId) {
    excludedIds = LongStream.concat(LongStream.of(excludedIds), LongStream.of(contactId)).toArray();
  }

  public boolean isExcluded(long contactId) {
    return LongStream.of(excludedIds).anyMatch(id -> id == contactId);
  }

  public void addLaterDevice(long deviceHash) {
    if (!hasLaterDevice(deviceHash) && laterDeviceHashes.length < MAX_LATER_DEVICE_COUNT) {
      laterDeviceHashes =
          LongStream.concat(LongStream.of(laterDeviceHashes), LongStream.of(deviceHash)).toArray();
    }
  }

  boolean hasLaterDevice(long deviceHash) {
    return LongStream.of(laterDeviceHashes).anyMatch(hash -> hash == deviceHash);
  }

  public void addRecipient(int index) {
    recipients.set(index);
  }

  /** Stops waiting for a recipient that is no longer a member. */
  public void dropRecipient(int index) {
    recipients.clear(index);
    dropped.set(index);
    sent.set(index, sent.get(index) || sentEarlier.get(index));
  }

  /** Returns whether the message may have reached a member that is no longer a recipient. */
  public boolean mayReachDropped(int index) {
    return index >= 0 && dropped.get(index) && sent.get(index);
  }

  /** Returns whether each recipient was dropped, so that the message is sent no further. */
  public boolean isAbandoned() {
    return recipients.isEmpty() && !dropped.isEmpty() && !awaitsRoster;
  }

  public void markSent(int index) {
    sent.set(index);
  }

  public void markAnswered(int index, boolean accepted) {
    recipients.set(index);
    dropped.clear(index);
    delivered.set(index, accepted || delivered.get(index));
    refused.set(index, !delivered.get(index));
    covered.clear(index);
  }

  public void cover(int index) {
    covered.set(index);
  }

  /** Makes the member need a copy of its own; {@code hasLeft} if a shared envelope has left. */
  public void uncover(int index, boolean hasLeft) {
    sent.set(index, sent.get(index) || (hasLeft && covered.get(index)));
    covered.clear(index);
  }

  /** Returns one member's state, given that of the whole message. */
  public SentMessage.State getState(int index, SentMessage.State state) {
    if (!recipients.get(index)) {
      return sent.get(index) ? SentMessage.State.UNCONFIRMED : SentMessage.State.CANCELLED;
    }
    if (!isOutstanding(index)) {
      return delivered.get(index) ? SentMessage.State.DELIVERED : SentMessage.State.REFUSED;
    }
    return state == SentMessage.State.SENT && !sent.get(index) && !covered.get(index)
        ? SentMessage.State.QUEUED
        : state;
  }

  public boolean isOutstanding(int index) {
    return !delivered.get(index) && !refused.get(index);
  }

  private BitSet[] getSets() {
    return new BitSet[] {recipients, delivered, refused, sent, covered};
  }

  public int getMaxEncodedBytes() {
    int setBytes =
        Fields.MAX_VARINT_BYTES + Math.max(getIndexLimit(), sent.length()) / Byte.SIZE + 1;
    return 8 + 1 + 7 * setBytes + 2 + (excludedIds.length + laterDeviceHashes.length) * Long.BYTES;
  }

  void encode(ByteBuffer output) {
    boolean hasExtension = !dropped.isEmpty() || excludedIds.length > 0;
    output
        .putLong(orderKey)
        .put(
            (byte)
                ((awaitsRoster ? AWAITS_ROSTER : 0)
                    | (hasExtension ? HAS_EXTENSION : 0)
                    | (laterDeviceHashes.length > 0 ? HAS_LATER_DEVICES : 0)
                    | (sentEarlier.isEmpty() ? 0 : HAS_EARLIER_SENDS)));
    for (BitSet set : getSets()) {
      encodeSet(output, set);
    }
    if (hasExtension) {
      encodeSet(output, dropped);
      Fields.putLongList(output, excludedIds);
    }
    if (laterDeviceHashes.length > 0) {
      Fields.putLongList(output, laterDeviceHashes);
    }
    if (!sentEarlier.isEmpty()) {
      encodeSet(output, sentEarlier);
    }
  }

  private static void encodeSet(ByteBuffer output, BitSet set) {
    byte[] bytes = set.toByteArray();
    Fields.putVarint(output, bytes.length);
    output.put(bytes);
  }

  static GroupProgress decode(ByteBuffer input) {
    GroupProgress progress = new GroupProgress();
    progress.orderKey = input.getLong();
    int flags = input.get();
    progress.awaitsRoster = (flags & AWAITS_ROSTER) != 0;
    for (BitSet set : progress.getSets()) {
      set.or(decodeSet(input));
    }
    if ((flags & HAS_EXTENSION) != 0) {
      progress.dropped.or(decodeSet(input));
      progress.excludedIds = Fields.getLongList(input);
    }
    if ((flags & HAS_LATER_DEVICES) != 0) {
      progress.laterDeviceHashes = Fields.getLongList(input);
    }
    if ((flags & HAS_EARLIER_SENDS) != 0) {
      progress.sentEarlier.or(decodeSet(input));
    }
    return progress;
  }

  /** Release 0.2.0 stored only the number of recipients, the receipts and a Lamport clock. */
  static GroupProgress decodeVersion2(
      ByteBuffer input, @Nullable Group group, int recipientCount, int clock) {
    GroupProgress progress = new GroupProgress();
    progress.version2RecipientCount = recipientCount;
    progress.delivered.or(decodeSet(input));
    progress.recipients.or(progress.delivered);
    progress.orderKey = group != null && group.announceOnly ? 0 : (long) clock << Short.SIZE;
    return progress;
  }

  private static BitSet decodeSet(ByteBuffer input) {
    return BitSet.valueOf(Fields.getBytes(input, Fields.getVarint(input)));
  }
}
