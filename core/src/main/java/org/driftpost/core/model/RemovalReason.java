package org.driftpost.core.model;

/** Why a node stopped carrying an envelope. */
public enum RemovalReason {
  EXPIRED(Counter.ENVELOPES_EXPIRED),
  HANDED_OVER(Counter.ENVELOPES_HANDED_OVER),
  ADJUSTED_TO_ZERO(Counter.ENVELOPES_ADJUSTED_TO_ZERO),
  EVICTED(Counter.ENVELOPES_EVICTED),
  RESTORED(Counter.ENVELOPES_DROPPED_BY_RESTORE),
  /** A vaccine proved that it was delivered. */
  VACCINATED(Counter.ENVELOPES_VACCINATED),
  /** Its author withdrew it, or a phone with private travel left its zone. */
  WITHDRAWN(Counter.ENVELOPES_WITHDRAWN);

  private final Counter counter;

  RemovalReason(Counter counter) {
    this.counter = counter;
  }

  public Counter getCounter() {
    return counter;
  }
}
