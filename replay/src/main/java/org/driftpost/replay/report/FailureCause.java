package org.driftpost.replay.report;

/** Why a message was not delivered, judged by its first envelope. */
public enum FailureCause {
  /** The sender refused it, or had been destroyed. */
  REFUSED,
  /** No other device took a copy. */
  NEVER_LEFT,
  /** No copy reached a village in which the recipient then had an encounter. */
  IN_TRANSIT,
  /** Its last copy was evicted before expiry. */
  EVICTED,
  /** A copy reached such a village before the expiry, and was not fetched. */
  NOT_FETCHED
}
