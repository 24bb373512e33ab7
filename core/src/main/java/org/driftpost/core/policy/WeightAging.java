package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;

/** Changes weights for what time and the node's own movement say about an envelope's rarity. */
final class WeightAging {
  static final int SWEEP_HOURS = 2;

  /** An author raises its envelope to this weight again until a relay is known to have it. */
  private static final float AUTHORED_WEIGHT = 3;

  private static final float VACCINE_DECAY = 0.8f;

  /** Progress raises a weight to this power, less the saved cost over {@link #FULL_RENEWAL}. */
  private static final float RENEWAL_EXPONENT = 0.4f;

  private static final float FULL_RENEWAL = 5;

  private WeightAging() {}

  /** Applies {@link #SWEEP_HOURS} of time. */
  static void sweep(CopyStore copies, Valuation here) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int slot = 0; slot < index.getSize(); slot++) {
      if (index.hasFlag(slot, CopyIndex.AUTHORED)
          && !index.hasFlag(slot, CopyIndex.AT_RELAY | CopyIndex.CONTROL)
          && !here.isAhead(index, slot)) {
        index.setWeight(slot, Math.max(AUTHORED_WEIGHT, index.getWeight(slot)));
      }
    }
    for (Label label : Label.VALUES) {
      CopyIndex vaccines = copies.getVaccines(label);
      for (int slot = 0; slot < vaccines.getSize(); slot++) {
        vaccines.setWeight(slot, vaccines.getWeight(slot) * VACCINE_DECAY);
      }
    }
  }

  /** Renews the private copies for a move from where the route costs were {@code costsBefore}. */
  static void renewPrivate(CopyStore copies, float[] costsBefore, Valuation here) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int slot = 0; slot < index.getSize(); slot++) {
      int destination = index.getZone(slot);
      renewCopy(index, slot, costsBefore[destination], here.getCost(destination));
    }
  }

  /**
   * Applies a move of one copy between two route costs. A detour keeps the weight, since most
   * travellers come back.
   */
  private static void renewCopy(CopyIndex index, int slot, float costBefore, float costAfter) {
    float progress = costBefore - costAfter;
    if (progress > 0 && Valuation.computeHint(costAfter) < index.getHint(slot)) {
      float exponent = Math.max(0, RENEWAL_EXPONENT - progress / FULL_RENEWAL);
      index.setWeight(slot, Weight.raise(index.getWeight(slot), exponent));
    }
  }
}
