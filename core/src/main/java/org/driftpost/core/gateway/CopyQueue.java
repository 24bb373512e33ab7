package org.driftpost.core.gateway;

import com.carrotsearch.hppc.IntArrayDeque;
import com.carrotsearch.hppc.LongArrayDeque;

/** The addresses of copies to send, in the order of their ranks. */
final class CopyQueue {
  /** The lowest rank. */
  static final int URGENT_RANK = 0;

  private final LongArrayDeque addresses = new LongArrayDeque();
  private final IntArrayDeque ranks = new IntArrayDeque();

  /** Call it in the order of rank. */
  void addCopy(long address, int rank) {
    addresses.addLast(address);
    ranks.addLast(rank);
  }

  void clear() {
    addresses.release();
    ranks.release();
  }

  boolean isEmpty() {
    return addresses.isEmpty();
  }

  int getFirstRank() {
    return ranks.getFirst();
  }

  boolean startsWithUrgentCopy() {
    return !isEmpty() && getFirstRank() == URGENT_RANK;
  }

  long removeFirstAddress() {
    ranks.removeFirst();
    return addresses.removeFirst();
  }
}
