package org.driftpost.core.model;

/** The steps of a handoff that change a count. */
public enum HandoffStep {
  /** The receiver added its provisional copies. */
  PROVISIONAL_ADD,
  /** The giver subtracted the copies that it gave. */
  SUBTRACT,
  /** The receiver added the remainder and its secret adjustment. */
  FINAL_ADD,
  /** The receiver discarded copies above the count cap. */
  CAP
}
