package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;

/** Decides how many phones get each of a blind relay's own envelopes. */
public final class RelayReports {
  private static final float MIN_WEIGHT = 0.004f;
  private static final float DECAY = 0.75f;

  private RelayReports() {}

  /** Returns up to {@code maxCount} private copies for one phone, and lowers their weights. */
  public static Selection take(CopyStore copies, int maxCount) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    Selection.Builder builder = new Selection.Builder(copies);
    int handshakeSlot = findLatestHandshake(copies, index);
    for (int slot = 0; slot < index.getSize(); slot++) {
      if (slot == handshakeSlot) {
        builder.addAtRank(index, slot, 0);
      } else if (isEligible(copies, index, slot)) {
        builder.add(index, slot, index.getWeight(slot));
      }
    }
    Selection selection = builder.build(maxCount);
    for (int position = 0; position < selection.getSize(); position++) {
      int slot = selection.findSlot(position);
      index.setWeight(slot, index.getWeight(slot) * DECAY);
    }
    return selection;
  }

  /** No report is readable without the handshake, which is a relay's only control envelope. */
  private static int findLatestHandshake(CopyStore copies, CopyIndex index) {
    int latestSlot = CopyIndex.ABSENT;
    for (int slot = 0; slot < index.getSize(); slot++) {
      if (index.hasFlag(slot, CopyIndex.CONTROL)
          && isEligible(copies, index, slot)
          && (latestSlot == CopyIndex.ABSENT
              || index.getExpiryHour(slot) > index.getExpiryHour(latestSlot))) {
        latestSlot = slot;
      }
    }
    return latestSlot;
  }

  private static boolean isEligible(CopyStore copies, CopyIndex index, int slot) {
    return index.getWeight(slot) >= MIN_WEIGHT && index.getExpiryHour(slot) > copies.getNowHour();
  }
}
