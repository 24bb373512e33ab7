package org.driftpost.core.network;

/**
 * The set of routing, announcement and eviction rules that a network uses. The ordinal is stored.
 */
public enum Design {
  BASELINE,
  ZONED
}
