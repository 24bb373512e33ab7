package org.driftpost.core.channel.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.driftpost.core.channel.wire.Epochs;

/** IDs whose work is due now or at a deadline. It is not stored: a start marks everything. */
public final class DueSet {
  /** What {@link #poll} returns if nothing is due. */
  public static final long NONE = 0;

  private record Deadline(long seconds, long id) {}

  private final TreeSet<Deadline> ordered =
      new TreeSet<>(Comparator.comparingLong(Deadline::seconds).thenComparingLong(Deadline::id));
  private final Map<Long, Deadline> byId = new HashMap<>(0);

  public void mark(long id) {
    markAt(id, 0);
  }

  /** An ID has only its earliest deadline, so its work must set the next one when it runs. */
  public void markAt(long id, long seconds) {
    Deadline previous = byId.get(id);
    if (id == NONE || seconds >= (previous == null ? Epochs.NEVER : previous.seconds())) {
      return;
    }
    if (previous != null) {
      ordered.remove(previous);
    }
    Deadline deadline = new Deadline(seconds, id);
    ordered.add(deadline);
    byId.put(id, deadline);
  }

  public boolean isDue(long nowSeconds) {
    return !ordered.isEmpty() && ordered.first().seconds() <= nowSeconds;
  }

  /** Removes and returns an ID that is due at {@code nowSeconds}, or returns {@link #NONE}. */
  public long poll(long nowSeconds) {
    if (!isDue(nowSeconds)) {
      return NONE;
    }
    long id = Objects.requireNonNull(ordered.pollFirst()).id();
    byId.remove(id);
    return id;
  }
}
