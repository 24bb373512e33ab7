package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.ResetId;
import org.jspecify.annotations.Nullable;

/** The {@link Generations} of both ends of a session, and what the owner must decide about them. */
public final class Recovery {
  /** Longer than the reset of an earlier restore, and the answer to it, can be in transit. */
  private static final int STALE_RESET_SECONDS = 7 * Epochs.EPOCH_SECONDS;

  private static final byte[] NO_RESET = new byte[0];

  ResetId ownId = ResetId.NONE;

  /** The highest reset of the contact since this node's last restore. */
  ResetId peerId = ResetId.NONE;

  /** The generation of the contact's latest reset, which a restore of this node keeps. */
  private long peerGeneration;

  /**
   * Until this confirmed time, a higher generation of this end may be a lost disk's. It is {@link
   * Epochs#NEVER} until the contact confirms this one.
   */
  long staleUntilSeconds;

  /** The random bits of the generation that this one last exceeded, or -1. */
  private int exceededBits = -1;

  /** The latest reset whose recovery key this node lacks, and its sender's zones. */
  private byte[] unverifiedReset = NO_RESET;

  int unverifiedZones;
  boolean awaitsDecision;

  public int getUnverifiedZones() {
    return unverifiedZones;
  }

  public ResetId getPeerId() {
    return peerId;
  }

  public ResetId getOwnId() {
    return ownId;
  }

  public boolean awaitsDecision() {
    return awaitsDecision;
  }

  /** The contact's stored generation may be a lost disk's, which its present one never exceeded. */
  public void startGeneration(long generation) {
    ownId = new ResetId(generation, 0);
    peerId = ResetId.NONE;
    staleUntilSeconds = Epochs.NEVER;
    exceededBits = -1;
  }

  /** The time keeps the serial growing across a rollback that this node has not detected. */
  public void startReset(long nowSeconds) {
    ownId = new ResetId(ownId.generation(), Math.max(ownId.serial() + 1, nowSeconds));
  }

  /** Returns whether the contact has yet to confirm this node's latest restore. */
  public boolean isUnconfirmed() {
    return staleUntilSeconds == Epochs.NEVER;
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

  public void acceptPeerId(ResetId id) {
    peerId = id;
    peerGeneration = id.generation();
  }

  public long getPeerGeneration() {
    return peerGeneration;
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
    Fields.putVarints(output, staleUntilSeconds, exceededBits + 1, peerGeneration);
    output.putInt(unverifiedZones).put((byte) (awaitsDecision ? 1 : 0));
    Fields.putVariable(output, unverifiedReset);
  }

  void decode(ByteBuffer input) {
    ownId = ResetId.decode(input);
    peerId = ResetId.decode(input);
    staleUntilSeconds = Fields.getLongVarint(input);
    exceededBits = Fields.getVarint(input) - 1;
    peerGeneration = Fields.getLongVarint(input);
    unverifiedZones = input.getInt();
    awaitsDecision = input.get() != 0;
    unverifiedReset = Fields.getVariable(input);
  }
}
