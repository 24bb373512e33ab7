package org.driftpost.core.network;

/** The set of routing, announcement and eviction rules that a network uses. */
public enum Design {
  BASELINE,
  ZONED
}
