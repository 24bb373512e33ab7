package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.driftpost.core.carry.Attributes;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Weight;

/**
 * Orders one round's offers and copies, and stops offering where the peer lacks too little.
 *
 * <p>The candidates are stratified by value, by age and by how often their last offers found them
 * held. Each stratum is offered in a pseudorandom order, so its answers so far estimate the share
 * that the peer lacks. Two phones that have just met therefore exchange a small sample, with no
 * state that could identify either. journal/phone-round.md has the measurements.
 */
public final class OfferQueue {
  public static final int NONE = -1;

  /** The level of flooded copies. Each further level halves the value. */
  static final int FLOOD_LEVEL = 0;

  private static final int LEVEL_COUNT = 32;
  private static final int LEVEL_SHIFT = 8;

  /** Level 1 has the values from 8. */
  private static final int FIRST_LEVEL_EXPONENT = 3;

  /** Recent copies that no offer has found held, other recent ones, and two classes of older. */
  private static final int CLASS_COUNT = 4;

  private static final int FIRST_OLDER_CLASS = 2;

  /** The classes of older copies by back-off, and then those of recent ones. */
  private static final byte[] CLASSES = {2, 2, 2, 3, 0, 1, 1, 1};

  /** A peer that lacks this many older copies of a sample is worth a pass over the whole store. */
  private static final int MAX_SAMPLED_WANTED_COUNT = 48;

  private static final int STRATUM_COUNT = LEVEL_COUNT * CLASS_COUNT;

  /** Bounds a round's memory. It is more than Wi-Fi carries in half a minute. */
  private static final int MAX_CANDIDATE_COUNT = 49_152;

  /**
   * The cost of an offer's entry and its answer, in envelopes of mean length. Its bytes are far
   * less, but the optimizer of journal/value-function.md found their airtime better spent on a
   * lower price.
   */
  private static final float ENTRY_COST = 0.5f;

  /** The useful answers that a stratum is assumed to have before its first offer. */
  private static final float PRIOR_USEFUL_COUNT = 0.5f;

  /** A vaccine saves this share of a transfer that its copy would have caused. */
  private static final float VACCINE_USEFULNESS = 0.5f;

  /** A flooded copy is looked for as long as one of this multiple of the price. */
  private static final float FLOOD_PRICE_RATIO = 30;

  /** Flooding gets one byte for this many others: a fifth of the link. */
  private static final int FLOOD_DIVISOR = 4;

  /** A prime above the size of any stratum, so that its multiples visit every position. */
  private static final int STRIDE = 1_000_003;

  private final Selection selection;
  private final int[] starts;
  private final float price;
  private final long floodAllowanceBytes;
  private final int rotation;
  private final boolean sampled;
  private final int[] offeredCounts = new int[STRATUM_COUNT];
  private final float[] usefulCounts = new float[STRATUM_COUNT];

  /**
   * By stratum, the value that its next entries move per byte; and the same if they pay, else 0.
   */
  private final float[] scores = new float[STRATUM_COUNT];

  private final float[] payingScores = new float[STRATUM_COUNT];
  private final BitSet wanted = new BitSet();
  private final int[] wantedCountsByLevel = new int[LEVEL_COUNT];

  /** The strata that have candidates, ascending. */
  private final int[] strata;

  private int olderWantedCount;
  private long floodBytes;
  private long ordinaryBytes;

  /**
   * @param sampled whether the candidates come from a part of the store
   * @param floodAllowanceBytes what flooding may take, however little else is sent
   */
  OfferQueue(
      Selection.Builder candidates,
      boolean sampled,
      float price,
      long floodAllowanceBytes,
      long seed) {
    this.price = price;
    this.floodAllowanceBytes = floodAllowanceBytes;
    selection = candidates.build(MAX_CANDIDATE_COUNT);
    starts = selection.rankStarts;
    strata = IntStream.range(0, STRATUM_COUNT).filter(i -> starts[i] < starts[i + 1]).toArray();
    this.sampled = sampled;
    rotation = (int) (seed >>> (Integer.SIZE + 1));
    Arrays.stream(strata).forEach(this::updateScore);
  }

  public Selection getSelection() {
    return selection;
  }

  /** Returns whether the candidates are a sample of a store of which the peer lacks much. */
  public boolean needsWholeStore() {
    return sampled && olderWantedCount >= MAX_SAMPLED_WANTED_COUNT;
  }

  /** Takes over the round from {@code previous}, whose wanted copies become candidates again. */
  public OfferQueue continueFrom(OfferQueue previous) {
    floodBytes = previous.floodBytes;
    ordinaryBytes = previous.ordinaryBytes;
    return this;
  }

  /** Returns whether an offer is due: fewer than {@code count} wanted copies are as valuable. */
  public boolean needsOffer(int count) {
    int stratum = findBestStratum(false);
    if (stratum == NONE) {
      return false;
    }
    int wantedCount = 0;
    for (int level = getFirstStratum() / CLASS_COUNT; level <= stratum / CLASS_COUNT; level++) {
      wantedCount += wantedCountsByLevel[level];
    }
    return wantedCount < count;
  }

  /**
   * Returns the positions of the next offer. Until their answers they count as held.
   *
   * @param padded whether the offer has {@code maxCount} entries anyway, so that each one is free
   */
  public IntArrayList pollOffered(int maxCount, boolean padded) {
    IntArrayList positions = new IntArrayList(maxCount);
    int stratum;
    while (positions.size() < maxCount && (stratum = findBestStratum(padded)) != NONE) {
      int size = starts[stratum + 1] - starts[stratum];
      int offered = offeredCounts[stratum];
      int end = Math.min(size, offered + Math.min(4 + offered / 4, maxCount - positions.size()));
      int step = STRIDE % size;
      int offset = (int) ((rotation + (long) offered * STRIDE) % size);
      for (int i = offered; i < end; i++) {
        positions.add(starts[stratum] + offset);
        offset += step - size;
        offset += size & offset >> (Integer.SIZE - 1);
      }
      offeredCounts[stratum] = end;
      updateScore(stratum);
    }
    return positions;
  }

  public void handleWanted(int position) {
    int stratum = selection.getRank(position);
    usefulCounts[stratum]++;
    updateScore(stratum);
    olderWantedCount += stratum % CLASS_COUNT >= FIRST_OLDER_CLASS ? 1 : 0;
    wanted.set(position);
    wantedCountsByLevel[stratum / CLASS_COUNT]++;
  }

  public void handleVaccinated(int position) {
    usefulCounts[selection.getRank(position)] += VACCINE_USEFULNESS;
    updateScore(selection.getRank(position));
  }

  /** Returns the position of the most valuable wanted copy that may leave now, or none. */
  public int peekWanted() {
    for (int level = getFirstStratum() / CLASS_COUNT; level < LEVEL_COUNT; level++) {
      if (wantedCountsByLevel[level] > 0) {
        return wanted.nextSetBit(starts[level * CLASS_COUNT]);
      }
    }
    return NONE;
  }

  /** Records that the wanted copy has taken {@code length} bytes of the link. */
  public void handleSent(int position, int length) {
    wanted.clear(position);
    wantedCountsByLevel[selection.getRank(position) / CLASS_COUNT]--;
    if (position < starts[CLASS_COUNT]) {
      floodBytes += length;
    } else {
      ordinaryBytes += length;
    }
  }

  private int getFirstStratum() {
    boolean flooding = floodBytes < Math.max(floodAllowanceBytes, ordinaryBytes / FLOOD_DIVISOR);
    return flooding ? 0 : CLASS_COUNT;
  }

  /** Returns the stratum whose next entries move the most value per byte, if they pay at all. */
  private int findBestStratum(boolean free) {
    float[] candidates = free ? scores : payingScores;
    int best = NONE;
    float bestScore = 0;
    int firstStratum = getFirstStratum();
    for (int stratum : strata) {
      if (stratum >= firstStratum && candidates[stratum] > bestScore) {
        best = stratum;
        bestScore = candidates[stratum];
      }
    }
    return best;
  }

  private void updateScore(int stratum) {
    int level = stratum / CLASS_COUNT;
    float value = Weight.decode(Weight.CODE_LIMIT - (level << LEVEL_SHIFT));
    float lacked = (usefulCounts[stratum] + PRIOR_USEFUL_COUNT) / (offeredCounts[stratum] + 1);
    float efficiency = lacked / (lacked + ENTRY_COST);
    // Every candidate is above its own price, so it is worth at least one offer in two.
    float minEfficiency = level == 0 ? 1 / FLOOD_PRICE_RATIO : Math.min(0.5f, price / value);
    boolean exhausted = offeredCounts[stratum] == starts[stratum + 1] - starts[stratum];
    scores[stratum] = exhausted ? 0 : efficiency * value;
    payingScores[stratum] = efficiency > minEfficiency ? scores[stratum] : 0;
  }

  /** Adds a copy to {@code candidates} with its stratum as the rank. */
  static void addCandidate(Selection.Builder candidates, CopyIndex index, int slot, float value) {
    addAtLevel(candidates, index, slot, getLevel(value));
  }

  /**
   * As {@link #addCandidate} for each of {@code slots} whose value is positive. It consumes the
   * list.
   */
  static void addCandidates(
      Selection.Builder candidates, CopyIndex index, IntArrayList slots, OfferValuation values) {
    for (int i = 0; i < slots.size(); i++) {
      int slot = slots.buffer[i];
      long attributes = index.getAttributes(slot);
      float value = values.computeRank(attributes);
      // All ones for the value 0. A branch would be mispredicted for every third copy.
      int rejected = (Float.floatToRawIntBits(value) - 1) >> (Integer.SIZE - 1);
      int stratum = getStratum(attributes, index.getRecentBit(slot), getLevel(value));
      slots.buffer[i] = Selection.Builder.rankSlot(slot, stratum | rejected);
    }
    candidates.addRanked(index, slots);
  }

  static void addAtLevel(Selection.Builder candidates, CopyIndex index, int slot, int level) {
    candidates.addAtRank(
        index, slot, getStratum(index.getAttributes(slot), index.getRecentBit(slot), level));
  }

  static boolean isWithheld(CopyIndex index, int slot) {
    return index.hasFlag(slot, CopyIndex.QUARANTINED);
  }

  private static int getLevel(float value) {
    return Math.max(
        1, Math.min(LEVEL_COUNT - 1, FIRST_LEVEL_EXPONENT + 1 - Math.getExponent(value)));
  }

  private static int getStratum(long attributes, int recentBit, int level) {
    int classIndex = recentBit * (CLASSES.length / 2) + Attributes.getBackoff(attributes);
    return level * CLASS_COUNT + CLASSES[classIndex];
  }
}
