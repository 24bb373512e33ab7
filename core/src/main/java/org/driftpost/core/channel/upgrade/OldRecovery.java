package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.ResetId;

/**
 * The generations of both ends of an {@link OldSession}. A reset that awaits the owner's decision
 * is not kept: its sender repeats it in the new format, which asks the owner again.
 *
 * @param staleUntilSeconds {@link Epochs#NEVER} until the contact confirms this node's restore
 * @param peerInstance the low 32 bits of the contact's generation
 * @param peerRestoreSeconds the contact's latest restore, or else the first handshake
 * @param peerRestoreNoticeSeconds when this node last learned of such a restore, or 0
 */
record OldRecovery(
    ResetId ownId,
    ResetId peerId,
    long staleUntilSeconds,
    int exceededBitsPlusOne,
    long peerRestoreSeconds,
    long peerRestoreNoticeSeconds,
    int peerInstance) {
  static final OldRecovery NONE = new OldRecovery(ResetId.NONE, ResetId.NONE, 0, 0, 0, 0, 0);

  static final OldRecovery UNCONFIRMED =
      new OldRecovery(ResetId.NONE, ResetId.NONE, Epochs.NEVER, 0, 0, 0, 0);

  static OldRecovery decode(ByteBuffer input) {
    OldRecovery recovery =
        new OldRecovery(
            ResetId.decode(input),
            ResetId.decode(input),
            Fields.getLongVarint(input),
            Fields.getVarint(input),
            Fields.getLongVarint(input),
            Fields.getLongVarint(input),
            input.getInt());
    input.getInt();
    OldFields.skipVarints(input, 2);
    Fields.getVariable(input);
    return recovery;
  }

  /** The random instance numbers of release 0.2.0 become generations below all later ones. */
  static OldRecovery decodeVersion2(ByteBuffer input) {
    long[] fields = new long[8];
    Arrays.setAll(fields, index -> Fields.getLongVarint(input));
    input.getLong();
    Fields.getIntList(input);
    int peerInstance = (int) fields[3];
    return new OldRecovery(
        new ResetId((int) fields[0], 0),
        new ResetId(peerInstance, 0),
        fields[1],
        0,
        fields[4],
        fields[5],
        peerInstance);
  }

  boolean isUnconfirmed() {
    return staleUntilSeconds == Epochs.NEVER;
  }
}
