package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;

/** Finds the visible copies whose value to a peer exceeds the link's price. */
final class OfferSelector {
  /** The slots of an index that are examined until the peer turns out to lack many copies. */
  private static final int SAMPLED_COUNT = 8192;

  /** A fifth of the shortest encounter. */
  private static final float FLOOD_SECONDS = 2;

  private final WeightedForwarding round;
  private final OfferValuation values;

  /** Most copies are too light for any offer, and one comparison of integers skips them. */
  private final int[] minWeightCodes;

  OfferSelector(WeightedForwarding round) {
    this.round = round;
    values = new OfferValuation(round);
    minWeightCodes = values.getMinWeightCodes();
  }

  OfferQueue select(boolean whole) {
    Selection.Builder builder = new Selection.Builder(round.copies());
    boolean sampled = false;
    if (round.disclosure().authoredCopies()) {
      CopyIndex index = round.copies().getCopies(Label.PRIVATE);
      index.forEachAuthored(
          slot -> {
            if (round.isDisclosable(index, slot)) {
              addCandidate(builder, index, slot);
            }
          });
    }
    for (Label label : round.disclosure().labels()) {
      CopyIndex index = round.copies().getCopies(label);
      int maxCount = whole ? Integer.MAX_VALUE : SAMPLED_COUNT;
      sampled |= index.getSize() > maxCount;
      IntArrayList slots = index.findHeavier(minWeightCodes, maxCount, round.seed());
      for (int i = 0; i < slots.size(); i++) {
        addCandidate(builder, index, slots.buffer[i]);
      }
      if (round.showsUrgency()) {
        index.forEachUrgent(
            slot -> {
              if (!isWithheld(index, slot)) {
                OfferQueue.addAtLevel(builder, index, slot, OfferQueue.FLOOD_LEVEL);
              }
            });
      }
      index.ageRecent(round.seed());
    }
    int floodBytes = round.budget().getBytes(FLOOD_SECONDS);
    return new OfferQueue(builder, sampled, values.getMinPrice(), floodBytes, round.seed());
  }

  private void addCandidate(Selection.Builder builder, CopyIndex index, int slot) {
    float rank = isWithheld(index, slot) ? 0 : values.computeRank(index, slot);
    if (rank > 0) {
      OfferQueue.addCandidate(builder, index, slot, rank);
    }
  }

  private static boolean isWithheld(CopyIndex index, int slot) {
    return index.hasFlag(slot, CopyIndex.QUARANTINED);
  }
}
