package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * An {@code OUTBOX} record of releases 0.1.0 to 0.4.0, which have versions 1 to 4: one send of a
 * message, one member's copy of it, or a notice.
 *
 * @param channelName serves only if the channel's record is lost
 * @param sequence 0 for none; in a team of release 0.2.0, a Lamport clock
 * @param progress null unless it is a message to a group
 * @param origin null unless release 0.4.0 sent it again
 * @param redirectedSeconds when it passed to its contact's next device, or 0
 * @param acknowledgingDeviceHashes the devices that acknowledged an earlier, deleted send
 */
record OldOutboxEntry(
    int recordId,
    long state,
    int version,
    long channelId,
    long messageId,
    long idempotencyHash,
    long expirySeconds,
    long createdSeconds,
    String channelName,
    int textOffset,
    long stream,
    int sequence,
    @Nullable OldGroupProgress progress,
    Transmission transmission,
    int options,
    @Nullable Origin origin,
    long redirectedSeconds,
    long[] acknowledgingDeviceHashes)
    implements OldMessage {
  /**
   * @param isForGroup whether the record is a member's copy, or a group's notice
   * @param parentId the message of which the record is a copy, or 0
   * @param recipientInstance the low 32 bits of the contact's generation when a copy first left
   * @param secrets for a list's message of release 0.2.0, the addresses of its shared envelopes
   */
  record Transmission(
      boolean isForGroup, long parentId, int recipientInstance, List<Long> secrets) {
    static final Transmission NONE = new Transmission(false, 0, 0, List.of());

    static Transmission decode(ByteBuffer input, boolean keepsSecrets) {
      boolean isForGroup = input.get() != 0;
      long linkedId = isForGroup ? input.getLong() : 0;
      boolean isCopy = isForGroup && input.getLong() >>> Integer.SIZE != 0;
      // The session, time, zones, chain and index of the latest envelope, and the timeout count.
      Fields.getBytes(input, 8 + 4 + 4);
      OldFields.skipVarints(input, 3);
      int recipientInstance = Fields.getVarint(input);
      List<Long> secrets = new ArrayList<>(0);
      for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
        input.getInt();
        secrets.add(input.getLong());
      }
      return new Transmission(
          isForGroup,
          isCopy ? linkedId : 0,
          recipientInstance,
          keepsSecrets ? secrets : NONE.secrets);
    }
  }

  /** The first send of a message, and its {@link OldMessage#getPosition}. */
  record Origin(long messageId, long createdSeconds, long position) {}

  // The flags of the state word.
  static final int LEFT = 1 | 64;
  static final int DELIVERED = 2;
  static final int UNLISTED = 4;
  static final int REFUSED = 8;
  static final int CANCELLED = 16;
  static final int RESENT = 32;
  static final int FINISHED = DELIVERED | REFUSED | CANCELLED;

  // The options.
  static final int URGENT = 1;
  static final int REPEAT = 2;
  static final int LEFT_EARLIER = 4;
  static final int ORIGIN_IS_RESEND = 32;
  private static final int REDIRECTED = 16;
  private static final int HAS_ACKNOWLEDGMENTS = 64;

  static final int LAST_VERSION = 4;

  /** Version 1 has its latest envelope between the expiry and the creation time. */
  private static final int VERSION_1_ENVELOPE_BYTES = 8 + 8 + 4 * 4 + 1;

  static OldOutboxEntry decode(int recordId, ByteBuffer input, long state) {
    int version = Fields.getVersion(input, LAST_VERSION);
    long channelId = input.getLong();
    long messageId = input.getLong();
    long idempotencyHash = input.getLong();
    long expirySeconds = Fields.getSeconds(input);
    Fields.getBytes(input, version == 1 ? VERSION_1_ENVELOPE_BYTES : 0);
    long createdSeconds = Fields.getSeconds(input);
    // A full store has the same few names in 100,000 records.
    String channelName = Fields.getString(input).intern();
    int textOffset = input.position();
    Fields.getVariable(input);
    long stream = version > 1 ? Fields.getLongVarint(input) : 0;
    int sequence = version > 1 ? Fields.getVarint(input) : 0;
    int recipientCount = version > 1 ? Fields.getVarint(input) : 0;
    OldGroupProgress progress =
        recipientCount == 0
            ? null
            : version == 2
                ? OldGroupProgress.decodeVersion2(input, recipientCount)
                : OldGroupProgress.decode(input);
    Transmission transmission =
        version > 1
            ? Transmission.decode(input, version == 2 && progress != null)
            : Transmission.NONE;
    int options = version > 2 ? Fields.getVarint(input) : 0;
    boolean hasOrigin = version > 3 && input.get() != 0;
    return new OldOutboxEntry(
        recordId,
        state,
        version,
        channelId,
        messageId,
        idempotencyHash,
        expirySeconds,
        createdSeconds,
        channelName,
        textOffset,
        stream,
        sequence,
        progress,
        transmission,
        options,
        hasOrigin ? new Origin(input.getLong(), Fields.getSeconds(input), input.getLong()) : null,
        (options & REDIRECTED) != 0 ? Fields.getSeconds(input) : 0,
        (options & HAS_ACKNOWLEDGMENTS) != 0 ? Fields.getLongList(input) : Fields.NO_LONGS);
  }

  /** Identifies its position in its conversation. */
  List<Long> getNumber() {
    return List.of(channelId, stream, (long) sequence);
  }

  boolean hasOption(int option) {
    return (options & option) != 0;
  }

  /** Returns whether a copy of this send or of an earlier one may have left. */
  boolean hasEverLeft() {
    return hasOption(LEFT_EARLIER) || hasAnyFlag(LEFT | DELIVERED | REFUSED);
  }

  /** Returns whether it is a cancelled message that was deleted, or its pending cancellation. */
  boolean keepsCancelledNumber() {
    return hasAnyFlag(UNLISTED)
        && sequence > 0
        && !transmission.isForGroup()
        && (isUnfinished() || (hasAnyFlag(CANCELLED) && hasAnyFlag(RESENT)));
  }

  /** Returns whether it was neither answered, cancelled nor sent again. It may have expired. */
  boolean isUnfinished() {
    return !hasAnyFlag(FINISHED | RESENT);
  }

  @Override
  public long getStoredSeconds() {
    return createdSeconds;
  }
}
