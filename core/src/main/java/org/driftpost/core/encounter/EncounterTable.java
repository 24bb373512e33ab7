package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/**
 * A node's open encounters. Peers that stay in range never end theirs, so at the limit a new peer
 * replaces one that has been served: first one that proved nothing, and among equals the oldest.
 */
public final class EncounterTable {
  public static final int CAPACITY = 32;

  /** The age from which an idle encounter can be replaced. It bounds the rate of handshakes. */
  private static final long MIN_IDLE_AGE_MILLIS = 2_000;

  /** The age from which any encounter can be replaced. A handoff is safe wherever it is cut. */
  private static final long MIN_BUSY_AGE_MILLIS = 10 * 60_000;

  /** A phone keeps at most this many links to unproved peers against a new peer. */
  private static final int MAX_UNPROVED_COUNT = CAPACITY / 4;

  private record Entry(LinkEncounter encounter, long startMillis) {}

  private final Clock clock;

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>();

  private final boolean prefersProvedPeers;

  /** A phone {@code prefersProvedPeers}: links to relays, however busy, must keep no phone out. */
  public EncounterTable(Clock clock, boolean prefersProvedPeers) {
    this.clock = clock;
    this.prefersProvedPeers = prefersProvedPeers;
  }

  /** Drops the closed encounters, whose buffers must not wait for the next one. */
  public void removeClosed() {
    entries.removeIf(entry -> entry.encounter().isClosed());
  }

  public int getOpenCount() {
    removeClosed();
    return entries.size();
  }

  public boolean canAdd() {
    return getOpenCount() < CAPACITY || findReplaceable() != null;
  }

  /** Adds and returns {@code encounter}. The caller has checked {@link #canAdd}. */
  public Encounter add(LinkEncounter encounter) {
    Encounter replaced = getOpenCount() < CAPACITY ? null : findReplaceable();
    if (replaced != null) {
      replaced.close();
    }
    entries.add(new Entry(encounter, clock.getMonotonicMillis()));
    return encounter;
  }

  public void closeAll() {
    while (!entries.isEmpty()) {
      entries.remove(0).encounter().close();
    }
  }

  private @Nullable Encounter findReplaceable() {
    long nowMillis = clock.getMonotonicMillis();
    if (prefersProvedPeers) {
      List<Entry> unproved = new ArrayList<>(entries);
      unproved.removeIf(entry -> entry.encounter().hasProvedPeer());
      if (unproved.size() > MAX_UNPROVED_COUNT
          && nowMillis - unproved.get(0).startMillis() >= MIN_IDLE_AGE_MILLIS) {
        return unproved.get(0).encounter();
      }
    }
    for (Entry entry : entries) {
      long minAgeMillis = entry.encounter().isIdle() ? MIN_IDLE_AGE_MILLIS : MIN_BUSY_AGE_MILLIS;
      if (nowMillis - entry.startMillis() >= minAgeMillis) {
        return entry.encounter();
      }
    }
    return null;
  }
}
