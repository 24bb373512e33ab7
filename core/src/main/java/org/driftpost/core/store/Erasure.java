package org.driftpost.core.store;

import org.driftpost.core.platform.AlarmSpace;

/**
 * One {@link RecordStore#eraseDeadRecords}, in parts between which the store stays usable. It
 * covers the bodies that are dead at its first part, so that later commits cannot prolong it.
 */
public final class Erasure {
  /** The outcome of a part. */
  public enum Result {
    FINISHED,
    UNFINISHED,

    /** The part has erased nothing, since that would take the {@link AlarmSpace} of a full disk. */
    NO_DISK_SPACE
  }

  private final RecordStore store;
  private final SegmentLog log;

  /** The segments after this one were started after the first part's commit. */
  private long lastSequence = Long.MAX_VALUE;

  private boolean isRotatingKey;

  Erasure(RecordStore store, SegmentLog log) {
    this.store = store;
    this.log = log;
  }

  /** Commits, and continues until it has rewritten or re-encrypted {@code maxBytes}. */
  public Result runPart(long maxBytes) {
    // The reserve exists for this, and a failure in between would leave the bodies on disk.
    boolean hadReserve = log.deleteReserve();
    store.commit();
    long headSequence = log.getHeadSequence();
    Result result = isRotatingKey ? Result.FINISHED : log.eraseDeadSecrets(lastSequence, maxBytes);
    lastSequence = Math.min(lastSequence, headSequence);
    if (result == Result.FINISHED && !log.rotateKey(!isRotatingKey, maxBytes)) {
      isRotatingKey = true;
      result = Result.UNFINISHED;
    }
    if (hadReserve) {
      log.hasDiskSpace(false);
    }
    return result;
  }
}
