package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.jspecify.annotations.Nullable;

/**
 * What a packet states about its message. The first five components are fixed at the writing.
 *
 * @param stream the 48 bits that identify the author's numbering; 0 in a team
 * @param sequence the number in {@code stream}, from 1; 0 in a team
 * @param orderSeconds the logical second of the order key, which never decreases in a conversation
 * @param attemptSeconds when the owner sent or resent it
 * @param expirySeconds the end of that attempt, which may follow the end of the packet
 * @param hasEarlierCopy whether a copy may have left for another incarnation of the recipient
 * @param alarm null unless it is one
 * @param group null in a private message, and in a list's shared envelope
 */
public record MessageHeader(
    long id,
    long stream,
    int sequence,
    long writtenSeconds,
    long orderSeconds,
    long attemptSeconds,
    long expirySeconds,
    boolean hasEarlierCopy,
    boolean urgent,
    @Nullable Alarm alarm,
    @Nullable GroupOption group) {
  /** The largest {@link #sequence}, which takes 4 bytes. */
  public static final int MAX_SEQUENCE = (1 << 28) - 1;

  /** No attempt ends later than this after the writing. A recipient remembers an ID as long. */
  public static final int MAX_AGE_SECONDS = Messenger.DEFAULT_RETENTION_DAYS * Epochs.EPOCH_SECONDS;

  /** Returns the ID of a message, which a packet therefore need not state. */
  public static long computeId(
      long stream, int sequence, @Nullable GroupOption group, long writtenSeconds, byte[] text) {
    ByteBuffer input = ByteBuffer.allocate(1 + 8 + 4 + 4 + text.length);
    if (sequence == 0 && group != null) {
      input.put((byte) 1).putLong(group.bindHash()).putInt(group.positionOffset());
    } else {
      input.put((byte) 0).putLong(stream).putInt(sequence);
    }
    return Fields.hash64(input.putInt((int) writtenSeconds).put(text).array());
  }

  public MessageHeader withGroup(GroupOption option) {
    return new MessageHeader(
        id,
        stream,
        sequence,
        writtenSeconds,
        orderSeconds,
        attemptSeconds,
        expirySeconds,
        hasEarlierCopy,
        urgent,
        alarm,
        option);
  }

  /** Returns whether the times are possible for an honest author. */
  boolean isValid() {
    return sequence >= 0
        && sequence <= MAX_SEQUENCE
        && writtenSeconds > 0
        && writtenSeconds <= attemptSeconds
        && expirySeconds - attemptSeconds <= Messenger.MAX_TTL_SECONDS
        && expirySeconds - writtenSeconds <= MAX_AGE_SECONDS;
  }
}
