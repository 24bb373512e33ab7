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

  /** How many available markers the repetition after a restart leaves for new envelopes. */
  private static final int RESERVED_COUNT = 2;

  /**
   * The stored byte has {@link #sealedCount}, an index of {@link #STORED_LOOKAHEADS} and a flag.
   */
  private static final int LOOKAHEAD_SHIFT = 5;

  private static final int URGENT_MARKER_BIT = 0x80;

  /** Lower bounds of {@link #lookaheadEnd} less the used count. The first stands for none. */
  private static final int[] STORED_LOOKAHEADS = {-1, 0, 8, 32};

  /** The used marker addresses. */
  private int sealedCount;

  /** The latest marker leads to the indexes below this one. After a restart it is a lower bound. */
  private int lookaheadEnd;

  /** The used count at the restart. While it holds, only the restart makes a marker due. */
  private int loadedCount;

  /** Whether an urgent marker has followed the latest urgent envelope. */
  private boolean hasUrgentMarker;

  /**
   * The content and the time of the latest marker; 0 if this node may no longer carry it. Neither
   * is stored, so a restart causes a new marker.
   */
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
    int reservedCount = usedCount == loadedCount && isRepeat(usedCount) ? RESERVED_COUNT : 0;
    return !isCurrent(usedCount)
        && sealedCount < countAvailable(epoch, nowSeconds) - reservedCount
        && (usedCount > CountMarker.getLookaheadEnd(statedCount)
            || Math.abs(nowSeconds - sealedSeconds) >= INTERVAL_SECONDS);
  }

  /**
   * Returns whether an urgent envelope at {@code index} needs an urgent marker, since the envelopes
   * and markers that lead to it travel at ordinary speed.
   */
  public boolean isUrgentDue(int index, int epoch, long nowSeconds) {
    // With the flag, one is due only after a restart, which may have cost it the urgent bit.
    long availableCount =
        countAvailable(epoch, nowSeconds)
            + (hasUrgentMarker ? -RESERVED_COUNT : URGENT_ADVANCE_COUNT);
    return index >= CountMarker.getLookaheadEnd(urgentCount)
        && sealedCount < Math.min(CountMarker.MAX_COUNT, availableCount);
  }

  private static long countAvailable(int epoch, long nowSeconds) {
    long elapsedSeconds = Math.max(0, nowSeconds - (long) epoch * Epochs.EPOCH_SECONDS);
    return BURST_COUNT + elapsedSeconds / INTERVAL_SECONDS;
  }

  /** Returns whether a new marker follows one that leads to all used indexes. */
  public boolean isRepeat(int usedCount) {
    return usedCount <= lookaheadEnd;
  }

  public boolean hasSealedMarker() {
    return sealedCount > 0;
  }

  /** Returns the index of a new marker that states {@code usedCount}. */
  public int takeIndex(int usedCount, boolean isUrgent, long nowSeconds) {
    urgentCount = isUrgent ? usedCount : urgentCount;
    hasUrgentMarker |= isUrgent;
    statedCount = usedCount;
    lookaheadEnd = CountMarker.getLookaheadEnd(usedCount);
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

  public void addUrgentEnvelope() {
    hasUrgentMarker = false;
  }

  void forgetLatest() {
    statedCount = 0;
    urgentCount = 0;
    lookaheadEnd = 0;
    hasUrgentMarker = false;
  }

  /** Returns the byte that is stored with {@code usedCount}. */
  int encodeState(int usedCount) {
    int index = STORED_LOOKAHEADS.length - 1;
    while (index > 0
        && (lookaheadEnd == 0 || lookaheadEnd - usedCount < STORED_LOOKAHEADS[index])) {
      index--;
    }
    return sealedCount | index << LOOKAHEAD_SHIFT | (hasUrgentMarker ? URGENT_MARKER_BIT : 0);
  }

  void decodeState(int state, int usedCount) {
    sealedCount = state & ((1 << LOOKAHEAD_SHIFT) - 1);
    loadedCount = usedCount;
    int index = (state & ~URGENT_MARKER_BIT) >>> LOOKAHEAD_SHIFT;
    lookaheadEnd = index == 0 ? 0 : usedCount + STORED_LOOKAHEADS[index];
    hasUrgentMarker = (state & URGENT_MARKER_BIT) != 0;
  }
}
