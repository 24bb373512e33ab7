package org.driftpost.core.encounter.wire;

/**
 * The records that both sides of a phone round read. A node states its revision in a bit of the
 * claim that {@link #BASE} ignores, and only to a resident, so no other peer learns it.
 */
public enum Revision {
  /** The records of release 0.5.0. */
  BASE,

  /** Also the records of release 0.6.0. */
  EXTENDED;

  private static final int EXTENDED_BIT = 0x40;

  /** Returns {@code claimFlags}, the first byte of a claim, with this revision. */
  public byte encode(byte claimFlags) {
    return (byte) (claimFlags | (this == EXTENDED ? EXTENDED_BIT : 0));
  }

  /** Returns the lower of this revision and the one that the peer's {@code claimFlags} state. */
  public Revision negotiate(byte claimFlags) {
    return (claimFlags & EXTENDED_BIT) == 0 ? BASE : this;
  }
}
