package org.driftpost.core.channel.state;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.wire.Epochs;

/** IDs whose work is due now or at a deadline. It is not stored: a start marks everything. */
public final class DueSet {
  /** What {@link #poll} returns if nothing is due. */
  public static final long NONE = 0;

  private record Deadline(long seconds, long id) implements Comparable<Deadline> {
    @Override
    public int compareTo(Deadline other) {
      return seconds != other.seconds
          ? Long.compare(seconds, other.seconds)
          : Long.compare(id, other.id);
    }
  }

  /** The IDs without a deadline, in the order of their marks, so that a start sorts nothing. */
  private final Set<Long> marked = new LinkedHashSet<>(0);

  private final TreeSet<Deadline> ordered = new TreeSet<>();
  private final Map<Long, Deadline> byId = new HashMap<>(0);

  public void mark(long id) {
    markAt(id, 0);
  }

  /** An ID has only its earliest deadline, so its work must set the next one when it runs. */
  public void markAt(long id, long seconds) {
    Deadline previous = byId.get(id);
    if (id == NONE
        || marked.contains(id)
        || seconds >= (previous == null ? Epochs.NEVER : previous.seconds())) {
      return;
    }
    if (previous != null) {
      ordered.remove(byId.remove(id));
    }
    if (seconds <= 0) {
      marked.add(id);
    } else {
      Deadline deadline = new Deadline(seconds, id);
      ordered.add(deadline);
      byId.put(id, deadline);
    }
  }

  public boolean isDue(long nowSeconds) {
    return marked.isEmpty()
        ? !ordered.isEmpty() && ordered.first().seconds() <= nowSeconds
        : nowSeconds >= 0;
  }

  /** Removes and returns an ID that is due at {@code nowSeconds}, or returns {@link #NONE}. */
  public long poll(long nowSeconds) {
    if (!isDue(nowSeconds)) {
      return NONE;
    }
    long id =
        marked.isEmpty()
            ? Objects.requireNonNull(ordered.pollFirst()).id()
            : marked.iterator().next();
    marked.remove(id);
    byId.remove(id);
    return id;
  }
}
