package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.ResetId;
import org.jspecify.annotations.Nullable;

/** The {@link Generations} of both ends of a session, and what the owner must decide about them. */
public final class Recovery {
  /** Longer than the reset of an earlier restore, and the answer to it, can be in transit. */
  private static final int STALE_RESET_SECONDS = 7 * Epochs.EPOCH_SECONDS;

  private static final byte[] NO_RESET = new byte[0];

  private static final int ORIGINAL = 1;
  private static final int PEER_SENDS_LIST_COPIES = 2;

  public ResetId ownId = ResetId.NONE;

  /** The highest reset of the contact since this node's last restore. */
  public ResetId peerId = ResetId.NONE;

  /**
   * Until this confirmed time, a higher generation of this end may be a lost disk's. It is {@link
   * Epochs#NEVER} until the contact confirms this one.
   */
  long staleUntilSeconds;

  /** The random bits of the generation that this one last exceeded, or -1. */
  private int exceededBits = -1;

  /** Whether this device drew a secret of the session, and has not been restored since. */
  boolean original;

  /** The low 32 bits of the contact's generation. */
  public int peerInstance;

  /** No restore of the contact is later than this. */
  public long peerRestoreSeconds;

  /** When this node last learned of a restore of the contact, or 0. */
  public long peerRestoreNoticeSeconds;

  /** The latest reset whose recovery key this node lacks, and its sender's zones. */
  private byte[] unverifiedReset = NO_RESET;

  public int unverifiedZones;
  public boolean awaitsDecision;

  /** Whether the contact, unlike release 0.3.0, follows a restore with copies of list messages. */
  public boolean peerSendsListCopies;

  public void setPeerSendsListCopies(boolean sendsCopies) {
    peerSendsListCopies = sendsCopies;
  }

  public void markOriginal() {
    original = true;
  }

  /** The contact's device may have been restored at any time before the first handshake. */
  public void handleFirstHandshake(long nowSeconds) {
    peerRestoreSeconds = nowSeconds;
  }

  /** The contact's stored generation may be a lost disk's, which its present one never exceeded. */
  public void startGeneration(long generation) {
    ownId = new ResetId(generation, 0);
    peerId = ResetId.NONE;
    staleUntilSeconds = Epochs.NEVER;
    exceededBits = -1;
    original = false;
  }

  /** The time keeps the serial growing across a rollback that this node has not detected. */
  public void startReset(long nowSeconds) {
    ownId = new ResetId(ownId.generation(), Math.max(ownId.serial() + 1, nowSeconds));
  }

  /** Returns whether the contact has yet to confirm this node's latest restore. */
  public boolean isUnconfirmed() {
    return staleUntilSeconds == Epochs.NEVER;
  }

  /**
   * Returns whether a packet from before the contact knew of this end's restore can still arrive.
   */
  public boolean isRecentlyRestored(long confirmedSeconds) {
    return confirmedSeconds <= staleUntilSeconds;
  }

  /**
   * Returns whether the contact may take a message of this time for one from before its restore.
   */
  public boolean needsInstance(long createdSeconds) {
    return mayPrecedeRestore(createdSeconds)
        || (peerRestoreNoticeSeconds != 0
            && createdSeconds <= peerRestoreNoticeSeconds + STALE_RESET_SECONDS);
  }

  /**
   * Returns whether the two clocks alone leave it open if the message followed the contact's
   * restore.
   */
  public boolean mayPrecedeRestore(long createdSeconds) {
    return createdSeconds <= peerRestoreSeconds + Packet.MAX_LEAD_SECONDS;
  }

  public void confirmGeneration(long nowSeconds) {
    awaitsDecision = false;
    if (isUnconfirmed()) {
      staleUntilSeconds = nowSeconds + STALE_RESET_SECONDS;
    }
  }

  /** Returns whether {@code higher}, a generation of this end, belongs to a device that runs. */
  public boolean isSupersededBy(long higher, long confirmedSeconds) {
    boolean hasExceededBack =
        exceededBits >= 0 && higher == Generations.exceed(ownId.generation(), exceededBits);
    return higher > ownId.generation()
        && !isUnconfirmed()
        && (confirmedSeconds > staleUntilSeconds || hasExceededBack);
  }

  /** Makes this node's next reset follow {@code higher}. */
  public void exceedId(ResetId higher) {
    if (higher.generation() == ownId.generation()) {
      ownId = higher;
    } else {
      exceededBits = Generations.getRandomBits(higher.generation());
      ownId = new ResetId(Generations.exceed(higher.generation(), ownId.generation()), 0);
    }
  }

  /** Returns whether {@code id} shows a restore that this node did not know of. */
  public boolean acceptPeerId(ResetId id, long nowSeconds) {
    peerId = id;
    if (peerInstance == (int) id.generation()) {
      return false;
    }
    peerInstance = (int) id.generation();
    peerRestoreSeconds = Generations.getSeconds(id.generation());
    peerRestoreNoticeSeconds = nowSeconds;
    return true;
  }

  /** Records a restore of the contact that a first handshake has resolved, without a reset. */
  public void markPeerRestored(long nowSeconds) {
    peerRestoreNoticeSeconds = nowSeconds;
  }

  /** Returns whether a lost disk of the contact may have had a message of this time. */
  public boolean mayHaveReachedLostDisk(long createdSeconds) {
    return createdSeconds <= peerRestoreNoticeSeconds && mayPrecedeRestore(createdSeconds);
  }

  public void requestDecision(byte[] reset, int senderZones) {
    unverifiedReset = reset;
    unverifiedZones = senderZones;
    awaitsDecision = true;
  }

  /** The reset stays, so that its repeats do not ask again. */
  public void endDecision() {
    awaitsDecision = false;
  }

  public @Nullable Reset getUnverifiedReset() {
    return Reset.decode(unverifiedReset);
  }

  void encode(ByteBuffer output) {
    ownId.encode(output);
    peerId.encode(output);
    Fields.putVarints(
        output, staleUntilSeconds, exceededBits + 1, peerRestoreSeconds, peerRestoreNoticeSeconds);
    output.putInt(peerInstance).putInt(unverifiedZones);
    Fields.putVarints(
        output,
        awaitsDecision ? 1 : 0,
        (original ? ORIGINAL : 0) | (peerSendsListCopies ? PEER_SENDS_LIST_COPIES : 0));
    Fields.putVariable(output, unverifiedReset);
  }

  void decode(ByteBuffer input) {
    ownId = ResetId.decode(input);
    peerId = ResetId.decode(input);
    staleUntilSeconds = Fields.getLongVarint(input);
    exceededBits = Fields.getVarint(input) - 1;
    peerRestoreSeconds = Fields.getLongVarint(input);
    peerRestoreNoticeSeconds = Fields.getLongVarint(input);
    peerInstance = input.getInt();
    unverifiedZones = input.getInt();
    awaitsDecision = Fields.getVarint(input) != 0;
    int flags = Fields.getVarint(input);
    original = (flags & ORIGINAL) != 0;
    peerSendsListCopies = (flags & PEER_SENDS_LIST_COPIES) != 0;
    unverifiedReset = Fields.getVariable(input);
  }
}
