package org.driftpost.core.policy;

import java.util.function.Function;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** A phone's decisions in one round with a blind relay: what to upload, and what to keep. */
public final class RelayVisit {
  /** What a relay's inventory says about an address. */
  public enum Listing {
    ABSENT,
    ENVELOPE,
    VACCINE
  }

  /** The least weight x time factor that is worth an upload. */
  private static final float FAST_PRICE = 0.0017f;

  private static final float SLOW_PRICE = 0.01f;

  /** The part of its weight that a copy gives the relay, once in a stay. */
  private static final float UPLOAD_SHARE = 0.5f;

  private static final float THIS_ZONE_FACTOR = 2;

  private static final int MAX_UPLOAD_COUNT = 16384;
  private static final float UPLOAD_SECONDS = 12;
  private static final int MEAN_ITEM_BYTES = 180;

  /** The part of a streamed envelope's priority that becomes its weight. */
  private static final float STREAMED_SHARE = 0.5f;

  private static final float MIN_KEPT_VALUE = 0.003f;

  private static final float PLAIN_WEIGHT = 0.25f;

  private final CopyStore copies;
  private final Valuation valuation;
  private final float[] utilities;
  private final RandomSource random;
  private final LinkBudget budget;
  private final CacheBudget cacheBudget;
  private final boolean isolated;

  /** An {@code isolated} phone has no other way to send within its zone. */
  RelayVisit(
      CopyStore copies,
      Valuation valuation,
      Claim own,
      LinkBudget budget,
      CacheBudget cacheBudget,
      boolean isolated,
      RandomSource random) {
    this.random = random;
    this.copies = copies;
    this.valuation = valuation;
    this.budget = budget;
    this.cacheBudget = cacheBudget;
    this.isolated = isolated;
    utilities = valuation.computeUtilities(own);
  }

  public boolean isIsolated() {
    return isolated;
  }

  /** Returns whether the phone has the airtime left for the relay's stream. */
  public boolean wantsStream() {
    return !budget.isThrottled();
  }

  /** {@code inventory} gives the listing of each slot of an index; null if the relay sent none. */
  public Selection selectUploads(@Nullable Function<CopyIndex, Listing[]> inventory, int maxCount) {
    Selection.Builder builder =
        new Selection.Builder(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    float price = budget.fast ? FAST_PRICE : SLOW_PRICE;
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      Listing[] listings = inventory == null ? null : inventory.apply(index);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (listings != null && listings[slot] != Listing.ABSENT) {
          markAtRelay(index, slot);
        } else if (listings != null || !index.hasFlag(slot, CopyIndex.AT_RELAY)) {
          addUpload(builder, index, slot, price);
        }
      }
    }
    return builder.build(
        Math.min(
            Math.min(MAX_UPLOAD_COUNT, maxCount),
            budget.getBytes(UPLOAD_SECONDS) / MEAN_ITEM_BYTES));
  }

  private void addUpload(Selection.Builder builder, CopyIndex index, int slot, float price) {
    int destination = index.getZone(slot);
    int remainingHours = valuation.getRemainingHours(index, slot);
    boolean local = valuation.isLocal(destination);
    boolean authored = index.hasFlag(slot, CopyIndex.AUTHORED);
    // The recipient may request an authored one from this relay, which would then know both ends.
    // A relay could recognize one that it streamed, and so follow the phone.
    if ((authored && local && !isolated) || index.hasFlag(slot, CopyIndex.FROM_RELAY)) {
      return;
    }
    float value = index.getWeight(slot) * Valuation.getTimeFactor(remainingHours);
    if (value > price || (remainingHours > 0 && copies.isUnsent(index, slot))) {
      builder.add(
          index, slot, value * (local ? THIS_ZONE_FACTOR : Valuation.getAgeFactor(remainingHours)));
    }
  }

  /** Returns the vaccines for the envelopes that the relay lists. */
  public Selection selectVaccines(@Nullable Function<CopyIndex, Listing[]> inventory) {
    Selection.Builder builder =
        new Selection.Builder(copies.getVaccines(Label.LOCAL), copies.getVaccines(Label.PRIVATE));
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getVaccines(label);
      Listing[] listings = inventory == null ? new Listing[0] : inventory.apply(index);
      for (int slot = 0; slot < listings.length; slot++) {
        if (listings[slot] == Listing.ENVELOPE && !index.hasFlag(slot, CopyIndex.AUTHORED)) {
          builder.add(index, slot, index.getWeight(slot));
        }
      }
    }
    return builder.build(MAX_UPLOAD_COUNT);
  }

  public boolean isForThisZone(CopyIndex index, int slot) {
    return valuation.isLocal(index.getZone(slot));
  }

  /** Applies an upload, and returns the priority that goes with it. */
  public float handleUpload(CopyIndex index, int slot) {
    float share = index.getWeight(slot) * UPLOAD_SHARE;
    // A relay that keeps asking for a copy must not drain it.
    if (!index.hasFlag(slot, CopyIndex.AT_RELAY)) {
      index.setWeight(slot, index.getWeight(slot) - share);
    }
    // What is new to a relay is rarer in its zone than the copy's own weight says.
    float priority = valuation.isAhead(index, slot) ? share : 1;
    markAtRelay(index, slot);
    return Weight.roundToPowerOfTwo(priority, random);
  }

  /** Returns the weight at which to keep a streamed envelope, or 0 to drop it. */
  public float getKeptWeight(float priority, int destination, int expiryHour) {
    float weight = priority * STREAMED_SHARE;
    float value =
        weight
            * utilities[destination]
            * CacheBudget.getTimeAndAgeFactor(
                expiryHour - valuation.nowHour, valuation.isLocal(destination));
    return value > MIN_KEPT_VALUE && value > cacheBudget.getAdmissionValue() ? weight : 0;
  }

  public void handleKept(CopyIndex index, int slot, float weight, boolean uploadable) {
    index.setWeight(slot, weight);
    index.setFlag(slot, CopyIndex.FROM_RELAY, !uploadable);
    markAtRelay(index, slot);
  }

  /** Applies the arrival of an envelope that the relay wrote, whose weight it must not choose. */
  public void handlePlainReceived(CopyIndex index, int slot) {
    index.setWeight(slot, PLAIN_WEIGHT);
    index.setFlag(slot, CopyIndex.FROM_RELAY, true);
  }

  private void markAtRelay(CopyIndex index, int slot) {
    index.setFlag(slot, CopyIndex.AT_RELAY, true);
    valuation.markDeposited(index, slot);
  }
}
