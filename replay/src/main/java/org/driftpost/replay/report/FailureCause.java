package org.driftpost.replay.report;

/** Why a message was not delivered, judged by its first envelope. */
public enum FailureCause {
  /** The sender refused it, or had been destroyed. */
  REFUSED,
  /** No other device took a copy. */
  NEVER_LEFT,
  /** No copy was held for the recipient's village. */
  IN_TRANSIT,
  /** Its last copy was evicted before expiry. */
  EVICTED,
  /** A resident or the relay of the recipient's village held a copy, which was not fetched. */
  NOT_FETCHED
}
