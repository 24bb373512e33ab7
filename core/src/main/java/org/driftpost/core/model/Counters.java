package org.driftpost.core.model;

/** One value per {@link Counter}. Not thread-safe. */
public final class Counters {
  private final long[] values = new long[Counter.values().length];

  public void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public long get(Counter counter) {
    return values[counter.ordinal()];
  }
}
