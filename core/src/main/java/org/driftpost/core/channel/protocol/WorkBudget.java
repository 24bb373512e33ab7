package org.driftpost.core.channel.protocol;

/**
 * Limits how much one call of the node schedules and seals. It counts steps and not time, so that
 * runs stay deterministic. It has no limit until a host asks for one.
 */
public final class WorkBudget {
  /** Sealing an item takes about 0.2 ms, and the run of an idle channel a small part of that. */
  private static final int UNITS_PER_ITEM = 8;

  private static final int UNITS_PER_CALL = 128 * UNITS_PER_ITEM;

  private boolean isLimited;
  private int remainingUnits = UNITS_PER_CALL;

  public void enableLimit() {
    isLimited = true;
  }

  boolean isLimited() {
    return isLimited;
  }

  public void refill() {
    remainingUnits = UNITS_PER_CALL;
  }

  /** Returns whether work may have been left for a later call. */
  public boolean isExhausted() {
    return remainingUnits <= 0;
  }

  int getMaxChannelCount() {
    return isLimited ? remainingUnits : Integer.MAX_VALUE;
  }

  void chargeChannel() {
    remainingUnits -= isLimited ? 1 : 0;
  }

  void chargeItem() {
    remainingUnits -= isLimited ? UNITS_PER_ITEM : 0;
  }
}
