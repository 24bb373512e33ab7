package org.driftpost.core.model;

/** Why a node stopped carrying an envelope. */
public enum RemovalReason {
  EXPIRED,
  HANDED_OVER,
  ADJUSTED_TO_ZERO,
  EVICTED,
  RESTORED
}
