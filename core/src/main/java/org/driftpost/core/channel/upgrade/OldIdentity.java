package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.wire.Fields;

/**
 * An {@code IDENTITY} record of releases 0.1.0 to 0.4.0, which have versions 1 to 4.
 *
 * @param deduplicationFloorSeconds a message that expires by then may have been forgotten
 * @param resendFloorSeconds a message that was written by then may have been forgotten
 * @param restoreListNumber the cursor numbers since the latest restore follow it; 0 without one
 */
record OldIdentity(
    byte[] privateKey,
    long restoreSeconds,
    long lastListNumber,
    int retentionDays,
    int[] urgentSeconds,
    long deduplicationFloorSeconds,
    long resendFloorSeconds,
    long restoreListNumber,
    boolean isRestorePending) {
  /** This bit of the state word has the same meaning in the present record. */
  static final int RESTORE_PENDING = 1;

  private static final int LAST_VERSION = 4;
  private static final int URGENT_COUNT = 3;
  private static final int LIST_NUMBER_RATE_BITS = 10;

  /** Stands for a record that damage has lost, which has the effect of a restore. */
  static OldIdentity createLost(byte[] privateKey) {
    return new OldIdentity(
        privateKey, 0, 0, Messenger.DEFAULT_RETENTION_DAYS, new int[URGENT_COUNT], 0, 0, 0, true);
  }

  static OldIdentity decode(ByteBuffer input, long state) {
    int version = Fields.getVersion(input, LAST_VERSION);
    byte[] privateKey = Fields.getBytes(input, Fields.KEY_BYTES);
    long restoreSeconds = Fields.getSeconds(input);
    long floorSeconds = state >>> Integer.SIZE;
    return new OldIdentity(
        privateKey,
        restoreSeconds,
        version > 1 ? input.getLong() : 0,
        version > 1 ? Fields.getUnsignedShort(input) : Messenger.DEFAULT_RETENTION_DAYS,
        version > 2 ? Fields.getInts(input, URGENT_COUNT) : new int[URGENT_COUNT],
        floorSeconds,
        // Version 4 has its own floor, and the one at its upgrade from an earlier release.
        version > 3 ? Math.max(Fields.getSeconds(input), Fields.getSeconds(input)) : floorSeconds,
        version > 3 ? input.getLong() : restoreSeconds << LIST_NUMBER_RATE_BITS,
        (state & RESTORE_PENDING) != 0);
  }
}
