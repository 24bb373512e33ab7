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
      IntArrayList slots = new IntArrayList();
      index.forEachAuthored(
          slot -> {
            if (round.isDisclosable(index, slot)) {
              slots.add(slot);
            }
          });
      OfferQueue.addCandidates(builder, index, slots, values);
    }
    for (Label label : round.disclosure().labels()) {
      CopyIndex index = round.copies().getCopies(label);
      int maxCount = whole ? Integer.MAX_VALUE : SAMPLED_COUNT;
      sampled |= index.getSize() > maxCount;
      IntArrayList slots = index.findHeavier(minWeightCodes, maxCount, round.seed());
      OfferQueue.addCandidates(builder, index, slots, values);
      if (round.showsUrgency()) {
        index.forEachUrgent(
            slot -> {
              if (!OfferQueue.isWithheld(index, slot)) {
                OfferQueue.addAtLevel(builder, index, slot, OfferQueue.FLOOD_LEVEL);
              }
            });
      }
      index.ageRecent(round.seed());
    }
    int floodBytes = round.budget().getBytes(FLOOD_SECONDS);
    return new OfferQueue(builder, sampled, values.getMinPrice(), floodBytes, round.seed());
  }
}
