package org.driftpost.core.platform;

/**
 * Everything that a node takes from its host.
 *
 * @param heapBytes the most heap that the node may use, which limits its number of contacts
 */
public record Platform(
    Storage storage, Clock clock, RandomSource random, NodeListener listener, long heapBytes) {
  /** Sets no limit on the heap. */
  public Platform(Storage storage, Clock clock, RandomSource random, NodeListener listener) {
    this(storage, clock, random, listener, Long.MAX_VALUE);
  }
}
