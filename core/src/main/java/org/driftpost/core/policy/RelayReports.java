package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;

/** Decides how many phones get each of a blind relay's own envelopes. */
public final class RelayReports {
  private static final float MIN_WEIGHT = 0.004f;
  private static final float DECAY = 0.75f;

  private RelayReports() {}

  /**
   * Returns up to {@code maxCount} private copies for one phone: the least sent, and the newest.
   */
  public static Selection selectReports(CopyStore copies, int maxCount) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    Selection.Builder builder = new Selection.Builder(copies);

    for (int slot = 0; slot < index.getSize(); slot++) {
      if (!isEligible(copies, index, slot)) {
        continue;
      }
      if (index.hasFlag(slot, CopyIndex.CONTROL)) {
        // No report is readable without the handshakes, which are a relay's only control envelopes.
        builder.addAtRank(index, slot, 0);
      } else {
        int remainingHours = index.getExpiryHour(slot) - copies.getNowHour();
        builder.add(index, slot, index.getWeight(slot) * Valuation.getAgeFactor(remainingHours));
      }
    }
    return builder.build(maxCount);
  }

  /**
   * Counts a phone with the zone key. Any other cannot put a report into the log, and may be one
   * neighbor that stays in range.
   */
  public static void lowerWeights(Selection reports) {
    for (int position = 0; position < reports.getSize(); position++) {
      CopyIndex index = reports.getIndex(position);
      int slot = reports.findSlot(position);
      if (slot != CopyIndex.ABSENT) {
        index.setWeight(slot, index.getWeight(slot) * DECAY);
      }
    }
  }

  private static boolean isEligible(CopyStore copies, CopyIndex index, int slot) {
    return index.getWeight(slot) >= MIN_WEIGHT && index.getExpiryHour(slot) > copies.getNowHour();
  }
}
