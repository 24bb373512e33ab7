package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;

/**
 * What a team's creator has signed about one member. Of two entries for a member, every node keeps
 * the one that {@link #supersedes} the other, so rosters merge to the same result in any order.
 *
 * @param namedVersion the version of the removal, the leave or the revoked device that this entry
 *     follows, or 0
 * @param leaveHash the hash of the token with which the member can leave
 * @param leaveToken empty until the member leaves; the creator's signature does not cover it
 */
public record RosterEntry(
    long memberId,
    Kind kind,
    long version,
    long namedVersion,
    byte[] staticKey,
    int zone,
    String name,
    long leaveHash,
    byte[] signature,
    byte[] leaveToken) {
  /** The ordinal is the wire code. */
  public enum Kind {
    DEVICE,
    /** The device is cut off, and the member stays for a later entry with a new one. */
    DEVICE_REVOKED,
    REMOVED
  }

  public static final int LEAVE_TOKEN_BYTES = 16;
  public static final int MAX_NAME_BYTES = 72;
  public static final int MAX_BYTES =
      4 * 8
          + 1
          + Fields.KEY_BYTES
          + 2
          + 2
          + MAX_NAME_BYTES
          + Ed25519.SIGNATURE_BYTES
          + LEAVE_TOKEN_BYTES;

  public boolean isActive() {
    return kind == Kind.DEVICE && !isLeave();
  }

  public boolean isLeave() {
    return leaveToken.length > 0;
  }

  /** Returns whether the membership has ended, which only an entry that names this one undoes. */
  public boolean isEnded() {
    return kind == Kind.REMOVED || isLeave();
  }

  /** Returns the version that the member's next entry names. */
  public long getLatestEnd() {
    return isEnded() ? version : namedVersion;
  }

  public boolean supersedes(RosterEntry other) {
    if (getLatestEnd() != other.getLatestEnd()) {
      return getLatestEnd() > other.getLatestEnd();
    }
    if (isEnded() != other.isEnded()) {
      return other.isEnded();
    }
    return version != other.version ? version > other.version : computeHash() > other.computeHash();
  }

  public RosterEntry sign(long groupId, byte[] privateKey) {
    return copyWith(Ed25519.sign(privateKey, computeSignedDigest(groupId)), leaveToken);
  }

  public RosterEntry createLeave(byte[] token) {
    return copyWith(signature, token);
  }

  public boolean isAuthentic(long groupId, byte[] publicKey) {
    return Ed25519.verify(publicKey, computeSignedDigest(groupId), signature)
        && (!isLeave()
            || (kind == Kind.DEVICE
                && leaveToken.length == LEAVE_TOKEN_BYTES
                && Fields.hash64(leaveToken) == leaveHash));
  }

  /** Returns a value that identifies the entry in digests and inventories. */
  public long computeHash() {
    ByteBuffer output = ByteBuffer.allocate(MAX_BYTES);
    encode(output);
    return Fields.hash64(Fields.toArray(output));
  }

  public void encode(ByteBuffer output) {
    Fields.putVariable(encodeSignedFields(output).put(signature), leaveToken);
  }

  /** An unknown kind or an overlong name gives an entry that is not authentic. */
  public static RosterEntry decode(ByteBuffer input) {
    return new RosterEntry(
        input.getLong(),
        Kind.values()[Math.min(Fields.getUnsignedByte(input), Kind.REMOVED.ordinal())],
        input.getLong(),
        input.getLong(),
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        ContactNames.truncate(Fields.getString(input), MAX_NAME_BYTES),
        input.getLong(),
        Fields.getBytes(input, Ed25519.SIGNATURE_BYTES),
        Fields.getVariable(input));
  }

  private ByteBuffer encodeSignedFields(ByteBuffer output) {
    output.putLong(memberId).put((byte) kind.ordinal()).putLong(version).putLong(namedVersion);
    Fields.putString(output.put(staticKey).putShort((short) zone), name);
    return output.putLong(leaveHash);
  }

  private byte[] computeSignedDigest(long groupId) {
    return Kdf.derive(
        Fields.toArray(encodeSignedFields(ByteBuffer.allocate(MAX_BYTES))),
        "driftpost roster entry",
        Pack.longToBigEndian(groupId));
  }

  private RosterEntry copyWith(byte[] newSignature, byte[] token) {
    return new RosterEntry(
        memberId,
        kind,
        version,
        namedVersion,
        staticKey,
        zone,
        name,
        leaveHash,
        newSignature,
        token);
  }
}
