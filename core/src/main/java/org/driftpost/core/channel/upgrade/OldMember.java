package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * A present or former member of an {@link OldGroup}.
 *
 * @param contactId 0 while no contact has its device, or {@link #SELF_ID}
 * @param arrivalSeconds in a team, when {@code entry} arrived
 * @param hasListKey whether it was given the list's current key
 * @param isUntrusted whether it was added while a thief may have had the creator's keys
 * @param hasDueNotice whether it has yet to acknowledge a notice about the group
 * @param entry null in a list, and in a team until its creator has signed one
 */
record OldMember(
    long contactId,
    long arrivalSeconds,
    boolean hasListKey,
    boolean isEnded,
    boolean isUntrusted,
    boolean hasDueNotice,
    @Nullable Entry entry) {
  /** The ordinal is stored. */
  enum Kind {
    DEVICE,
    /** The device is cut off, and the member awaits a new one. */
    DEVICE_REVOKED,
    REMOVED
  }

  /** The latest that a team's creator has signed about the member. */
  record Entry(
      long memberId,
      Kind kind,
      long signedSeconds,
      byte[] staticKey,
      int zone,
      String name,
      boolean hasLeft) {
    static Entry decode(ByteBuffer input) {
      long memberId = input.getLong();
      Kind kind = Kind.values()[input.get()];
      long signedSeconds = input.getLong() >>> VERSION_RANDOM_BITS;
      // The version that it follows.
      input.getLong();
      byte[] staticKey = Fields.getBytes(input, Fields.KEY_BYTES);
      int zone = Fields.getUnsignedShort(input);
      String name = Fields.getString(input);
      // The hash of the leave token, and the signature.
      Fields.getBytes(input, Long.BYTES + Ed25519.SIGNATURE_BYTES);
      return new Entry(
          memberId,
          kind,
          signedSeconds,
          staticKey,
          zone,
          name,
          Fields.getVariable(input).length > 0);
    }
  }

  static final long SELF_ID = 2;
  static final int MAX_CLOCK_LEAD_SECONDS = 15 * 60;

  private static final int VERSION_RANDOM_BITS = 31;
  private static final int ENDED = 1;
  private static final int HAS_ENTRY = 4;
  private static final int UNTRUSTED = 16;
  private static final int HAS_START_SEQUENCE = 32;

  static OldMember decode(ByteBuffer input) {
    long contactId = input.getLong();
    long arrivalSeconds = input.getLong();
    boolean hasListKey = input.getInt() != 0;
    // The session's mark, the zones and the first epoch of a list's key.
    Fields.getBytes(input, 4 + 4 + 2);
    int flags = input.get();
    Entry entry = (flags & HAS_ENTRY) != 0 ? Entry.decode(input) : null;
    boolean hasDueNotice = Fields.getInts(input, Fields.getVarint(input)).length > 0;
    Fields.getInts(input, (flags & HAS_START_SEQUENCE) != 0 ? 1 : 0);
    return new OldMember(
        contactId,
        arrivalSeconds,
        hasListKey,
        (flags & ENDED) != 0,
        (flags & UNTRUSTED) != 0,
        hasDueNotice,
        entry);
  }

  /** A removed member has the contact ID 0, and all have it if this node was removed. */
  static OldMember decodeVersion1(ByteBuffer input) {
    long contactId = input.getLong();
    boolean hasListKey = input.getInt() != 0;
    input.getInt();
    return new OldMember(contactId, 0, hasListKey, contactId == 0, false, false, null);
  }

  /** Returns whether it is a member, also if it awaits a new device. */
  boolean isPresent() {
    return entry == null ? !isEnded : entry.kind() != Kind.REMOVED && !entry.hasLeft();
  }

  /** Returns whether its creator has signed that it is not active on its first device. */
  boolean hasChanged() {
    return entry != null
        && (entry.kind() != Kind.DEVICE
            || entry.hasLeft()
            || entry.memberId() != Fields.hash64(entry.staticKey()));
  }

  /** Returns whether it was added before {@code seconds}, by any clock, and became known later. */
  boolean wasUnknownAt(long seconds) {
    return entry != null
        && arrivalSeconds > seconds
        && entry.signedSeconds() + MAX_CLOCK_LEAD_SECONDS < seconds;
  }
}
