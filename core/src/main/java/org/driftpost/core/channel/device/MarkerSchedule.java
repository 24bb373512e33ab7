package org.driftpost.core.channel.device;

import java.util.BitSet;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;

/** The {@link CountMarker}s that a sender has sealed in one address space. */
public final class MarkerSchedule {
  /** Available from the start of the epoch. The others become available evenly until its end. */
  private static final int BURST_COUNT = CountMarker.MAX_COUNT / 2;

  private static final int INTERVAL_SECONDS =
      Epochs.EPOCH_SECONDS / (CountMarker.MAX_COUNT - BURST_COUNT);

  /** How many markers an urgent envelope may take before they are available. */
  private static final int URGENT_ADVANCE_COUNT = 2;

  /** The used marker addresses. It is the only stored field, so a restart causes a new marker. */
  int sealedCount;

  /** The content and the time of the latest marker; 0 if this node may no longer carry it. */
  private int statedCount;

  private long sealedSeconds;

  /** The content of the latest urgent marker, or 0. */
  private int urgentCount;

  /** The zones of a list's envelopes in this space, whose indexes are shared by all zones. */
  private final BitSet listZones = new BitSet(0);

  /** Returns whether the latest marker leads to {@code usedCount} indexes exactly. */
  public boolean isCurrent(int usedCount) {
    return usedCount <= Math.max(statedCount, CountMarker.MIN_LOOKAHEAD_COUNT)
        || sealedCount == CountMarker.MAX_COUNT;
  }

  /**
   * A marker that still leads to all {@code usedCount} indexes is replaced only in case of loss.
   */
  public boolean isDue(int usedCount, int epoch, long nowSeconds) {
    return !isCurrent(usedCount)
        && sealedCount < countAvailable(epoch, nowSeconds)
        && (usedCount > CountMarker.getLookaheadEnd(statedCount)
            || Math.abs(nowSeconds - sealedSeconds) >= INTERVAL_SECONDS);
  }

  /**
   * Returns whether an urgent envelope at {@code index} needs an urgent marker, since the envelopes
   * and markers that lead to it travel at ordinary speed.
   */
  public boolean isUrgentDue(int index, int epoch, long nowSeconds) {
    long availableCount = countAvailable(epoch, nowSeconds) + URGENT_ADVANCE_COUNT;
    return index >= CountMarker.getLookaheadEnd(urgentCount)
        && sealedCount < Math.min(CountMarker.MAX_COUNT, availableCount);
  }

  private static long countAvailable(int epoch, long nowSeconds) {
    long elapsedSeconds = Math.max(0, nowSeconds - (long) epoch * Epochs.EPOCH_SECONDS);
    return BURST_COUNT + elapsedSeconds / INTERVAL_SECONDS;
  }

  /** Returns whether a new marker follows a restart, or one that leads to all used indexes. */
  public boolean isRepeat(int usedCount) {
    return hasSealedMarker()
        && (sealedSeconds == 0 || usedCount <= CountMarker.getLookaheadEnd(statedCount));
  }

  public boolean hasSealedMarker() {
    return sealedCount > 0;
  }

  /** Returns the index of a new marker that states {@code usedCount}. */
  public int takeIndex(int usedCount, boolean isUrgent, long nowSeconds) {
    urgentCount = isUrgent ? usedCount : urgentCount;
    statedCount = usedCount;
    sealedSeconds = nowSeconds;
    return CountMarker.FIRST_INDEX + sealedCount++;
  }

  /**
   * Records a list's envelope. The first to a zone follows a run that no marker there has stated.
   */
  public void addListZone(int zone) {
    if (!listZones.get(zone)) {
      listZones.set(zone);
      forgetLatest();
    }
  }

  void forgetLatest() {
    statedCount = 0;
    urgentCount = 0;
  }
}
