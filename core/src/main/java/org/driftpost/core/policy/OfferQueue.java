package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.driftpost.core.carry.Attributes;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;

/**
 * Orders one round's offers and copies, and stops offering where the peer lacks too little.
 *
 * <p>The candidates are stratified by value and by how often their last offers found them held. A
 * stratum's answers so far estimate the share of it that the peer lacks. Two phones that have just
 * met therefore exchange a small sample, with no state that could identify either. A {@link Source}
 * adds candidates between the offers. journal/selection.md has the measurements.
 */
public final class OfferQueue {
  /** Finds further candidates from the answers. */
  interface Source {
    Source NONE = new Source() {};

    /** Records that the peer lacks a copy of {@code value}, which was found at {@code slot}. */
    default void handleWanted(Label label, int slot, float value) {}

    /** Adds what the answers call for. No offer is open. */
    default void addCandidates(OfferQueue queue) {}
  }

  public static final int NONE = -1;

  /** The level of flooded copies. Each further level halves the value. */
  static final int FLOOD_LEVEL = 0;

  /** The positions to which a source keeps. They take 320 kB, and a phone serves 16 links. */
  static final int MAX_SIZE = 20_480;

  private static final int LEVEL_COUNT = 32;

  /** Level 1 has the values from 8. */
  private static final int FIRST_LEVEL_EXPONENT = 3;

  /** By the offers in a row that have found a copy held: none, one or two, and more. */
  private static final int CLASS_COUNT = 3;

  private static final int STRATUM_COUNT = LEVEL_COUNT * CLASS_COUNT;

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

  private static final int BACKOFF_BITS = 2;
  private static final int MANTISSA_BITS = 23;
  private static final int EXPONENT_COUNT = 256;
  private static final byte[] STRATA = createStrata();

  private final Selection selection;
  private final Source source;
  private final float price;
  private final long floodAllowanceBytes;

  /** By position, the next one of its stack: its stratum's candidates, or its wanted copies. */
  private int[] nextPositions = {};

  // By stratum.
  private final int[] candidateTops = new int[STRATUM_COUNT];
  private final int[] candidateCounts = new int[STRATUM_COUNT];
  private final int[] wantedTops = new int[STRATUM_COUNT];
  private final int[] wantedCounts = new int[STRATUM_COUNT];
  private final int[] offeredCounts = new int[STRATUM_COUNT];
  private final float[] usefulCounts = new float[STRATUM_COUNT];

  /** By stratum, the value that its next entries move per byte, and the same if they pay or 0. */
  private final float[] scores = new float[STRATUM_COUNT];

  private final float[] payingScores = new float[STRATUM_COUNT];

  /**
   * By a value's biased exponent and then the back-off, the stratum to which {@link #addCandidates}
   * adds a copy, or {@link #NONE}.
   */
  private final byte[] admittedStrata = STRATA.clone();

  private final boolean[] admitted = new boolean[STRATUM_COUNT];

  /** Bit n is set if level n has a wanted copy. */
  private int wantedLevelBits;

  /** No later stratum has had a candidate. */
  private int endStratum;

  private boolean sourceDue;
  private long floodBytes;
  private long ordinaryBytes;

  /**
   * @param floodAllowanceBytes what flooding may take, however little else is sent
   */
  OfferQueue(CopyStore copies, Source source, float price, long floodAllowanceBytes) {
    selection = new Selection(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    this.source = source;
    this.price = price;
    this.floodAllowanceBytes = floodAllowanceBytes;
    Arrays.fill(admitted, true);
    for (int stratum = 0; stratum < STRATUM_COUNT; stratum++) {
      updateScore(stratum);
    }
  }

  public Selection getSelection() {
    return selection;
  }

  /** Returns whether an offer is due: fewer than {@code count} wanted copies are as valuable. */
  public boolean needsOffer(int count) {
    pollSource();
    int best = findBestStratum(payingScores);
    if (best == NONE) {
      return false;
    }
    int wantedCount = 0;
    for (int stratum = getFirstStratum(); stratum / CLASS_COUNT <= best / CLASS_COUNT; stratum++) {
      wantedCount += wantedCounts[stratum];
    }
    return wantedCount < count;
  }

  /**
   * Returns the positions of the next offer. Until their answers they count as held.
   *
   * @param padded whether the offer has {@code maxCount} entries anyway, so that each one is free
   */
  public IntArrayList pollOffered(int maxCount, boolean padded) {
    pollSource();
    IntArrayList positions = new IntArrayList(maxCount);
    int stratum;
    while (positions.size() < maxCount
        && (stratum = findBestStratum(padded ? scores : payingScores)) != NONE) {
      int count = Math.min(4 + offeredCounts[stratum] / 4, maxCount - positions.size());
      count = Math.min(count, candidateCounts[stratum]);
      int position = candidateTops[stratum];
      for (int i = 0; i < count; i++) {
        positions.add(position);
        position = nextPositions[position];
      }
      candidateTops[stratum] = position;
      candidateCounts[stratum] -= count;
      offeredCounts[stratum] += count;
      updateScore(stratum);
    }
    return positions;
  }

  private void pollSource() {
    if (sourceDue) {
      sourceDue = false;
      source.addCandidates(this);
    }
  }

  public void handleWanted(int position) {
    int stratum = selection.getRank(position);
    usefulCounts[stratum]++;
    updateScore(stratum);
    nextPositions[position] = wantedTops[stratum];
    wantedTops[stratum] = position;
    wantedCounts[stratum]++;
    int level = stratum / CLASS_COUNT;
    wantedLevelBits |= 1 << level;
    source.handleWanted(
        selection.getLabel(position), selection.getSelectedSlot(position), getValue(level));
    sourceDue = true;
  }

  public void handleVaccinated(int position) {
    usefulCounts[selection.getRank(position)] += VACCINE_USEFULNESS;
    updateScore(selection.getRank(position));
  }

  /** Returns the position of the most valuable wanted copy that may leave now, or none. */
  public int peekWanted() {
    int levelBits = wantedLevelBits & (-1 << (getFirstStratum() / CLASS_COUNT));
    return levelBits == 0
        ? NONE
        : wantedTops[findWantedStratum(Integer.numberOfTrailingZeros(levelBits))];
  }

  private int findWantedStratum(int level) {
    for (int stratum = level * CLASS_COUNT; stratum < (level + 1) * CLASS_COUNT; stratum++) {
      if (wantedCounts[stratum] > 0) {
        return stratum;
      }
    }
    return NONE;
  }

  /** Records that the copy from {@link #peekWanted} has taken {@code length} bytes of the link. */
  public void handleSent(int position, int length) {
    int stratum = selection.getRank(position);
    assert position == wantedTops[stratum] : "the position is not the one from peekWanted";
    wantedTops[stratum] = nextPositions[position];
    int level = stratum / CLASS_COUNT;
    if (--wantedCounts[stratum] == 0 && findWantedStratum(level) == NONE) {
      wantedLevelBits &= ~(1 << level);
    }
    if (level == FLOOD_LEVEL) {
      floodBytes += length;
    } else {
      ordinaryBytes += length;
    }
  }

  private int getFirstStratum() {
    boolean flooding = floodBytes < Math.max(floodAllowanceBytes, ordinaryBytes / FLOOD_DIVISOR);
    return flooding ? 0 : CLASS_COUNT;
  }

  /** Returns the stratum with candidates that has the highest positive score, or none. */
  private int findBestStratum(float[] stratumScores) {
    int best = NONE;
    float bestScore = 0;
    for (int stratum = getFirstStratum(); stratum < endStratum; stratum++) {
      if (stratumScores[stratum] > bestScore && candidateCounts[stratum] > 0) {
        best = stratum;
        bestScore = stratumScores[stratum];
      }
    }
    return best;
  }

  private void updateScore(int stratum) {
    int level = stratum / CLASS_COUNT;
    float value = getValue(level);
    float lacked = estimateLackedShare(stratum);
    float efficiency = lacked / (lacked + ENTRY_COST);
    // Every candidate is above its own price, so it is worth at least one offer in two.
    float minEfficiency =
        level == FLOOD_LEVEL ? 1 / FLOOD_PRICE_RATIO : Math.min(0.5f, price / value);
    scores[stratum] = efficiency * value;
    payingScores[stratum] = efficiency > minEfficiency ? scores[stratum] : 0;
  }

  private float estimateLackedShare(int stratum) {
    return (usefulCounts[stratum] + PRIOR_USEFUL_COUNT) / (offeredCounts[stratum] + 1);
  }

  /**
   * Makes {@link #addCandidates} drop what the round will not offer: the strata that no longer pay,
   * and the levels from that which leaves no space for {@code addedCount} more candidates, or
   * completes {@code maxWantedCount} that the peer is expected to lack.
   */
  void restrictAdmission(int addedCount, int maxWantedCount) {
    int maxCandidateCount = MAX_SIZE - addedCount - selection.getSize();
    for (int stratum = CLASS_COUNT; stratum < endStratum; stratum++) {
      maxCandidateCount += candidateCounts[stratum];
    }
    int candidateCount = 0;
    float wantedCount = 0;
    boolean changed = false;
    for (int start = CLASS_COUNT; start < STRATUM_COUNT; start += CLASS_COUNT) {
      for (int stratum = start; stratum < start + CLASS_COUNT; stratum++) {
        if (payingScores[stratum] > 0 && candidateCounts[stratum] > 0) {
          candidateCount += candidateCounts[stratum];
          wantedCount += candidateCounts[stratum] * estimateLackedShare(stratum);
        }
        wantedCount += wantedCounts[stratum];
      }
      boolean reachable = candidateCount < maxCandidateCount && wantedCount < maxWantedCount;
      for (int stratum = start; stratum < start + CLASS_COUNT; stratum++) {
        boolean wasAdmitted = admitted[stratum];
        admitted[stratum] = reachable && payingScores[stratum] > 0;
        changed |= admitted[stratum] != wasAdmitted;
      }
    }
    for (int i = 0; changed && i < STRATA.length; i++) {
      admittedStrata[i] = STRATA[i] != NONE && admitted[STRATA[i]] ? STRATA[i] : NONE;
    }
  }

  /** The exponent 0 is that of a rejected copy's value. */
  private static byte[] createStrata() {
    byte[] strata = new byte[EXPONENT_COUNT << BACKOFF_BITS];
    for (int i = 0; i < strata.length; i++) {
      float value = Float.intBitsToFloat((i >> BACKOFF_BITS) << MANTISSA_BITS);
      strata[i] = (byte) (value == 0 ? NONE : getStratum(getLevel(value), i % (1 << BACKOFF_BITS)));
    }
    return strata;
  }

  void addCandidate(CopyIndex index, int slot, int level) {
    int key = Selection.createKey(slot, getStratum(level, index.getBackoff(slot)));
    pushCandidates(index, new int[] {key}, 1);
  }

  /**
   * Adds those of the first {@code count} slots whose value is positive and admitted. The last is
   * offered first. It overwrites {@code slots}.
   */
  void addCandidates(
      CopyIndex index, int[] slots, long[] attributes, int count, OfferValuation values) {
    int acceptedCount = 0;
    byte[] strata = admittedStrata;
    for (int i = 0; i < count; i++) {
      long word = attributes[i];
      int exponent = Float.floatToRawIntBits(values.computeRank(word)) >>> MANTISSA_BITS;
      int stratum = strata[(exponent << BACKOFF_BITS) + Attributes.getBackoff(word)];
      slots[acceptedCount] = Selection.createKey(slots[i], stratum);
      // A branch would be mispredicted for every third copy.
      acceptedCount += ~stratum >>> (Integer.SIZE - 1);
    }
    pushCandidates(index, slots, acceptedCount);
  }

  /** The capacity doubles, but stops at {@link #MAX_SIZE} while that is enough. */
  void reserveCandidates(int count) {
    int size = selection.getSize() + count;
    if (size > nextPositions.length) {
      int capacity = 2 * nextPositions.length;
      capacity = Math.max(size, size > MAX_SIZE ? capacity : Math.min(capacity, MAX_SIZE));
      selection.setCapacity(capacity);
      nextPositions = Arrays.copyOf(nextPositions, capacity);
    }
  }

  /** Beyond {@link #MAX_SIZE}, they replace the worst candidates that are no longer admitted. */
  private void pushCandidates(CopyIndex index, int[] keys, int count) {
    int excessCount = Math.min(count, selection.getSize() + count - MAX_SIZE);
    int pushedCount = 0;
    for (int stratum = endStratum - 1; stratum >= 0 && pushedCount < excessCount; stratum--) {
      while (!admitted[stratum] && candidateCounts[stratum] > 0 && pushedCount < excessCount) {
        int position = candidateTops[stratum];
        candidateTops[stratum] = nextPositions[position];
        candidateCounts[stratum]--;
        pushCandidate(position, index, keys[pushedCount++]);
      }
    }
    reserveCandidates(count - pushedCount);
    for (int position = selection.getSize(); pushedCount < count; position++) {
      pushCandidate(position, index, keys[pushedCount++]);
    }
  }

  private void pushCandidate(int position, CopyIndex index, int key) {
    selection.setCopy(position, index, key);
    int stratum = selection.getRank(position);
    nextPositions[position] = candidateTops[stratum];
    candidateTops[stratum] = position;
    candidateCounts[stratum]++;
    endStratum = Math.max(endStratum, stratum + 1);
  }

  static int getLevel(float value) {
    return Math.max(
        1, Math.min(LEVEL_COUNT - 1, FIRST_LEVEL_EXPONENT + 1 - Math.getExponent(value)));
  }

  /** Returns the least value of {@code level}. */
  private static float getValue(int level) {
    return (float) (1 << (FIRST_LEVEL_EXPONENT + 1)) / (1L << level);
  }

  private static int getStratum(int level, int backoff) {
    return level * CLASS_COUNT + (backoff + 1) / 2;
  }
}
