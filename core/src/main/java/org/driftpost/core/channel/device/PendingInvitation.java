package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * An invitation that this node has created or accepted, with its handshake. Its keys pass to a
 * {@link Device} when that succeeds, and it then names that device until it is removed.
 */
public final class PendingInvitation extends Channel {
  /** The ordinal is stored. */
  public enum State {
    /** This node has created it, and nobody has used it. */
    OPEN,
    /** This node has accepted it, and the inviter has not answered. */
    ACCEPTED,
    /** Its device has used or answered it. */
    SUCCEEDED,
    /** The inviter has reported that someone else used it. */
    REJECTED,
    /** Its device has other keys, and has not answered for 30 days. */
    TIMED_OUT,
    /** This node has replaced it unused, and rejects its holders. No contact refers to it. */
    REVOKED
  }

  private static final int VERSION = 1;
  private static final int FROM_BACKUP = 1;
  private static final int REPLACES_UNCONFIRMED_USE = 2;

  private final long contactId;
  State state;
  long deviceId;
  boolean isFromBackup;
  boolean replacesUnconfirmedUse;
  private final SendStream sendStream;

  /** The device with {@link #deviceId}. Not stored. */
  @Nullable Device device;

  /** Not stored, so a loaded invitation assumes it. */
  boolean hasOverlappedHandshake = true;

  PendingInvitation(long id, long contactId, State state, SendStream sendStream) {
    super(id);
    this.contactId = contactId;
    this.state = state;
    this.sendStream = sendStream;
  }

  /** Returns the contact that is marked in {@code Changes} when the state changes. */
  public long getContactId() {
    return contactId;
  }

  public State getState() {
    return state;
  }

  /** Returns the inviter or the device that has used it; null while it is open. */
  @Override
  public @Nullable Device findDevice() {
    return device;
  }

  void setDevice(Device peer) {
    device = peer;
    deviceId = peer.getId();
    peer.invitations.add(this);
  }

  /** Returns whether an earlier incarnation created it, and so may have seen it used. */
  public boolean isFromBackup() {
    return isFromBackup;
  }

  /** Returns whether its user had used an earlier invitation, and has not confirmed the reply. */
  public boolean replacesUnconfirmedUse() {
    return replacesUnconfirmedUse;
  }

  /** Returns the hash of an accepted one's secret, or 0 once its keys have passed to its device. */
  public long getAbandonedSecretHash() {
    return getSession().acceptedInvitationHash;
  }

  /** Returns whether another handshake with its device may have run beside its own. */
  public boolean hasOverlappedHandshake() {
    return hasOverlappedHandshake;
  }

  /** Returns the stream of the messages that are written while it is open. */
  public SendStream getSendStream() {
    return sendStream;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.INVITATION;
  }

  @Override
  protected void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(getId()).putLong(contactId).put((byte) state.ordinal());
    sendStream.encode(output);
    int flags =
        (isFromBackup ? FROM_BACKUP : 0) | (replacesUnconfirmedUse ? REPLACES_UNCONFIRMED_USE : 0);
    encodeChannel(output.putLong(deviceId).put((byte) flags));
  }

  static PendingInvitation decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    PendingInvitation invitation =
        new PendingInvitation(
            input.getLong(),
            input.getLong(),
            State.values()[input.get()],
            SendStream.decode(input));
    invitation.deviceId = input.getLong();
    int flags = input.get();
    invitation.isFromBackup = (flags & FROM_BACKUP) != 0;
    invitation.replacesUnconfirmedUse = (flags & REPLACES_UNCONFIRMED_USE) != 0;
    invitation.decodeChannel(input);
    return invitation;
  }
}
