package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.DeviceStatus;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.platform.RandomSource;

/**
 * Tells apart the devices that hold copies of one end of a channel. The original is instance 0, and
 * each restore draws a new number. The newest instance that proves to be running gets the channel.
 */
public final class RestoreState {
  /** Longer than a handshake of an earlier restore, and the answer to it, can be in transit. */
  private static final int CONTEST_SECONDS = 7 * Epochs.EPOCH_SECONDS;

  private static final int MAX_PEER_INSTANCES = 8;
  private static final int[] ONLY_ORIGINAL = {0};

  public int ownInstance;

  /** Until this confirmed time, this instance does not yield the channel to another. */
  private long contestUntilSeconds;

  /** The contact's instances, in the order in which this node learned of them. */
  private int[] peerInstances = ONLY_ORIGINAL;

  /** How many of those a later instance has replaced for good. */
  private int retiredCount;

  /** The instance of the contact's latest handshake message, and its own time of the restore. */
  public int peerInstance;

  public long peerRestoreSeconds;

  /** When this node last learned of a new instance, or 0. */
  public long peerRestoreNoticeSeconds;

  /** The latest recovery handshake whose pre-shared key this node lacks, and its sender's zones. */
  public long unconfirmedSessionId;

  public int unconfirmedZones;

  /** Whether the owner has yet to decide on that handshake. */
  public boolean awaitsConfirmation;

  public void startInstance(RandomSource random) {
    ownInstance = 1 + random.nextInt(Integer.MAX_VALUE);
    contestUntilSeconds = Epochs.NEVER;
  }

  /** Returns whether the contact has yet to answer this instance. */
  public boolean isCatchingUp() {
    return contestUntilSeconds == Epochs.NEVER;
  }

  public void handleHandshakeCompletion(long confirmedSeconds) {
    awaitsConfirmation = false;
    if (isCatchingUp()) {
      contestUntilSeconds = confirmedSeconds + CONTEST_SECONDS;
    }
  }

  /** Returns whether the contact's answer to {@code addressedInstance} ends this instance's use. */
  public boolean mustYieldTo(int addressedInstance, long confirmedSeconds) {
    return addressedInstance != Initiation.UNKNOWN_INSTANCE
        && addressedInstance != ownInstance
        && confirmedSeconds > contestUntilSeconds;
  }

  public boolean isRetired(int instance) {
    int index = findIndex(instance);
    return index >= 0 && index < retiredCount;
  }

  /** Returns the contact's instance that this node learned of last. */
  public int getNewestPeerInstance() {
    return peerInstances[peerInstances.length - 1];
  }

  public void addPeerStatus(DeviceStatus status, long nowSeconds) {
    peerInstance = status.instance();
    peerRestoreSeconds = status.restoreSeconds();
    if (findIndex(peerInstance) < 0) {
      int start = peerInstances.length < MAX_PEER_INSTANCES ? 0 : 1;
      peerInstances = Arrays.copyOfRange(peerInstances, start, peerInstances.length + 1);
      peerInstances[peerInstances.length - 1] = peerInstance;
      retiredCount = Math.max(0, retiredCount - start);
      peerRestoreNoticeSeconds = nowSeconds;
    }
  }

  /**
   * Records that {@code instance} answered a handshake that began when {@code newestAtStart} was
   * the newest. It has then outlived the creation of every instance known before it.
   */
  public void handleProofOfLife(int instance, int newestAtStart) {
    int index = findIndex(instance);
    if (index <= findIndex(newestAtStart)) {
      retiredCount = Math.max(retiredCount, index);
    }
  }

  void encode(ByteBuffer output) {
    Fields.putVarints(
        output,
        ownInstance,
        (int) contestUntilSeconds,
        retiredCount,
        peerInstance,
        (int) peerRestoreSeconds,
        (int) peerRestoreNoticeSeconds,
        unconfirmedZones,
        awaitsConfirmation ? 1 : 0);
    Fields.putIntList(output.putLong(unconfirmedSessionId), peerInstances);
  }

  void decode(ByteBuffer input) {
    ownInstance = Fields.getVarint(input);
    contestUntilSeconds = Integer.toUnsignedLong(Fields.getVarint(input));
    retiredCount = Fields.getVarint(input);
    peerInstance = Fields.getVarint(input);
    peerRestoreSeconds = Integer.toUnsignedLong(Fields.getVarint(input));
    peerRestoreNoticeSeconds = Integer.toUnsignedLong(Fields.getVarint(input));
    unconfirmedZones = Fields.getVarint(input);
    awaitsConfirmation = Fields.getVarint(input) != 0;
    unconfirmedSessionId = input.getLong();
    int[] instances = Fields.getIntList(input);
    peerInstances = Arrays.equals(instances, ONLY_ORIGINAL) ? ONLY_ORIGINAL : instances;
  }

  private int findIndex(int instance) {
    int index = peerInstances.length - 1;
    while (index >= 0 && peerInstances[index] != instance) {
      index--;
    }
    return index;
  }
}
