package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/**
 * An {@code INBOX} record: version 1 of release 0.1.0, 2 of 0.2.0 and 0.3.0, or 3 of 0.4.0.
 *
 * @param channelId the author; in release 0.2.0, a list's message has the list here
 * @param channelName serves only if the channel's record is lost
 * @param orderKey in a team, the position; otherwise the stream's rank above the sequence number
 * @param groupId the group's channel, or 0
 * @param deviceHash the author's device; 0 before version 3, and if the record showed no message
 * @param firstId the ID of the first send, as far as the record knows
 */
record OldInboxEntry(
    int recordId,
    long state,
    int version,
    long channelId,
    long messageId,
    long expirySeconds,
    long createdSeconds,
    long deliveredSeconds,
    String channelName,
    int textOffset,
    long orderKey,
    long groupId,
    long deviceHash,
    long firstId,
    long writtenSeconds)
    implements OldMessage {
  static final int HANDED_OUT = 1;

  /** It has no text, and serves only deduplication. */
  static final int HIDDEN = 2;

  static final int RECEIPT_PENDING = 4;
  static final int UNREAD = 8;
  static final int LATE = 16;

  /** It is dated too far in the future to be shown yet. */
  static final int HELD = 32;

  static final int LAST_VERSION = 3;

  static OldInboxEntry decode(int recordId, ByteBuffer input, long state) {
    int version = Fields.getVersion(input, LAST_VERSION);
    long channelId = input.getLong();
    long messageId = input.getLong();
    long expirySeconds = Fields.getSeconds(input);
    long createdSeconds = Fields.getSeconds(input);
    long deliveredSeconds = Fields.getSeconds(input);
    // A full store has the same few names in 100,000 records.
    String channelName = Fields.getString(input).intern();
    int textOffset = input.position();
    Fields.getVariable(input);
    long orderKey = version > 1 ? OldReceiveOrder.decodeKey(input) : createdSeconds;
    long[] groupIds = version > 1 ? Fields.getLongList(input) : Fields.NO_LONGS;
    long deviceHash = version > 2 ? Fields.getLongVarint(input) : 0;
    boolean isResend = version > 2 && input.get() != 0;
    return new OldInboxEntry(
        recordId,
        state,
        version,
        channelId,
        messageId,
        expirySeconds,
        createdSeconds,
        deliveredSeconds,
        channelName,
        textOffset,
        orderKey,
        groupIds.length > 0 ? groupIds[0] : 0,
        deviceHash,
        isResend ? input.getLong() : messageId,
        isResend ? Math.min(createdSeconds, Fields.getSeconds(input)) : createdSeconds);
  }

  @Override
  public long getStoredSeconds() {
    return deliveredSeconds;
  }
}
