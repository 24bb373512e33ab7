package org.driftpost.core.carry;

import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.HandoffStep;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * The count arithmetic of the four-step handoff, in protocol order. Each open handoff locks its
 * copies, so that they are neither offered twice, nor removed, nor capped.
 *
 * @param countCap the most copies of an envelope that a node keeps under each label
 */
public record HandoffLedger(
    CopyStore copies, RandomSource random, double adjustmentProbability, int countCap) {
  /** The most copies that one handoff moves. */
  public static final int MAX_GIVEN_COUNT = 255;

  /** One side of one open handoff. */
  public record Handoff(long id, Label label, long address, int givenCount) {}

  /** Step 1, giver: reserves copies in memory. */
  public Handoff reserve(long id, Label label, long address, int givenCount) {
    Handoff handoff = new Handoff(id, label, address, givenCount);
    changeLockedCount(handoff, givenCount);
    return handoff;
  }

  /**
   * Step 2, receiver: stages the provisional copies as local ones. Commit before acknowledging.
   * Returns null if a different envelope with the same address has a count here.
   */
  public @Nullable Handoff addProvisional(long id, byte[] buffer, int offset, int givenCount) {
    Handoff handoff = new Handoff(id, Label.LOCAL, Envelope.getAddress(buffer, offset), givenCount);
    CopyIndex index = copies.getCopies(Label.LOCAL);
    int slot = index.find(handoff.address());
    int bound = getAdjustmentBound(givenCount);
    if (slot == CopyIndex.ABSENT || !index.hasFlag(slot, CopyIndex.COUNTED)) {
      copies.addCounted(index, buffer, offset, bound, 0);
      reportStep(handoff, HandoffStep.PROVISIONAL_ADD, bound);
    } else if (copies.hasPayload(index, slot, buffer, offset)) {
      applyStep(handoff, HandoffStep.PROVISIONAL_ADD, bound);
    } else {
      return null;
    }
    changeLockedCount(handoff, bound);
    return handoff;
  }

  /**
   * Step 3, giver: stages the subtraction, and returns whether a copy remains to be offered. Commit
   * before confirming.
   */
  public boolean subtract(Handoff handoff) {
    changeLockedCount(handoff, -handoff.givenCount());
    applyStep(handoff, HandoffStep.SUBTRACT, -handoff.givenCount());
    CopyIndex index = copies.getCopies(handoff.label());
    boolean keptCopy = copies.getAvailableCount(index, index.find(handoff.address())) > 0;
    finishHandoff(handoff, RemovalReason.HANDED_OVER);
    return keptCopy;
  }

  /**
   * Step 4, receiver: stages the remaining copies and the secret adjustment. With {@code caching},
   * a count of 0 leaves a cache copy, since the giver has passed half of the weight on.
   */
  public void addRemainder(Handoff handoff, boolean giverKeptCopy, boolean caching) {
    int bound = getAdjustmentBound(handoff.givenCount());
    // Custody of a single copy is exact, because an adjustment could remove the last one.
    boolean adjustable = giverKeptCopy || handoff.givenCount() > 1;
    int adjustment = adjustable ? sampleAdjustment(bound) : 0;
    changeLockedCount(handoff, -bound);
    applyStep(handoff, HandoffStep.FINAL_ADD, handoff.givenCount() + adjustment - bound);
    if (caching && copies.counted.getCount(getRecordId(handoff)) == 0) {
      copies.demote(handoff.label(), handoff.address(), RemovalReason.ADJUSTED_TO_ZERO);
    } else {
      finishHandoff(handoff, RemovalReason.ADJUSTED_TO_ZERO);
    }
  }

  /** Giver: the handoff was declined or cut, so the reserved copies stay here. */
  public void releaseReservation(Handoff handoff) {
    changeLockedCount(handoff, -handoff.givenCount());
    finishHandoff(handoff, RemovalReason.HANDED_OVER);
  }

  /** Receiver: no confirmation came, so the provisional copies become ordinary ones. */
  public void releaseProvisional(Handoff handoff) {
    changeLockedCount(handoff, -getAdjustmentBound(handoff.givenCount()));
    finishHandoff(handoff, RemovalReason.HANDED_OVER);
  }

  /** Returns a value of mean 0 in [-{@code bound}, {@code bound}]. */
  public int sampleAdjustment(int bound) {
    if (bound == 0 || random.nextDouble() >= adjustmentProbability) {
      return 0;
    }
    int draw = random.nextInt(2 * bound) - bound;
    return draw < 0 ? draw : draw + 1;
  }

  private void finishHandoff(Handoff handoff, RemovalReason reasonIfEmpty) {
    CopyIndex index = copies.getCopies(handoff.label());
    int slot = index.find(handoff.address());
    int count = copies.getCount(index, slot);
    if (count == 0) {
      copies.remove(index, slot, reasonIfEmpty);
    } else if (count > countCap && !copies.isLocked(index, slot)) {
      applyStep(handoff, HandoffStep.CAP, countCap - count);
      copies.listener.onCapApplied(copies.getCount(index, slot));
    }
  }

  private void changeLockedCount(Handoff handoff, int change) {
    copies.counted.changeLockedCount(getRecordId(handoff), change);
  }

  private void applyStep(Handoff handoff, HandoffStep step, int change) {
    copies.counted.changeCount(getRecordId(handoff), change);
    copies.reportCount(handoff.address());
    reportStep(handoff, step, change);
  }

  private void reportStep(Handoff handoff, HandoffStep step, int change) {
    copies.listener.onHandoffStep(
        handoff.id(), handoff.address(), step, handoff.givenCount(), change);
  }

  private int getRecordId(Handoff handoff) {
    CopyIndex index = copies.getCopies(handoff.label());
    int slot = index.find(handoff.address());
    assert slot != CopyIndex.ABSENT && index.hasFlag(slot, CopyIndex.COUNTED)
        : "a copy with an open handoff was removed";
    return index.getLocation(slot);
  }

  private static int getAdjustmentBound(int givenCount) {
    return (givenCount + 1) / 2;
  }
}
