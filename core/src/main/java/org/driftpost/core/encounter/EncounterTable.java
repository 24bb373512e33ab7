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

  /**
   * A node also keeps this many {@linkplain LinkEncounter#isPersistent persistent} links, enough
   * for the phones of one subnet. A replaced peer would return at once, and replace the next.
   */
  private static final int PERSISTENT_CAPACITY = 256;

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

  /** Dials that no peer has answered. They have no slot. */
  private final List<LinkEncounter> dials = new ArrayList<>();

  private final boolean prefersProvedPeers;

  /** A phone {@code prefersProvedPeers}: links to relays, however busy, must keep no phone out. */
  public EncounterTable(Clock clock, boolean prefersProvedPeers) {
    this.clock = clock;
    this.prefersProvedPeers = prefersProvedPeers;
  }

  /** Drops the closed encounters, whose buffers must not wait for the next one. */
  public void removeClosed() {
    entries.removeIf(entry -> entry.encounter().isClosed());
    dials.removeIf(LinkEncounter::isClosed);
  }

  public int getOpenCount() {
    removeClosed();
    return entries.size();
  }

  public boolean canAdd() {
    List<Entry> competitors = listCompetitors();
    return competitors.isEmpty() || findReplaceable(competitors) != null;
  }

  /** Adds and returns {@code encounter}. The caller has checked {@link #canAdd}. */
  public Encounter add(LinkEncounter encounter) {
    Encounter replaced = findReplaceable(listCompetitors());
    if (replaced != null) {
      replaced.close();
    }
    entries.add(new Entry(encounter, clock.getMonotonicMillis()));
    return encounter;
  }

  /** Returns {@code encounter}, which takes a slot only once its peer answers. */
  public Encounter addDial(LinkEncounter encounter) {
    dials.add(encounter);
    encounter.setSlotRequest(
        () -> {
          dials.remove(encounter);
          boolean admitted = canAdd();
          if (admitted) {
            add(encounter);
          }
          return admitted;
        });
    return encounter;
  }

  public void closeAll() {
    while (!dials.isEmpty()) {
      dials.remove(0).close();
    }
    while (!entries.isEmpty()) {
      entries.remove(0).encounter().closeAndNotifyPeer();
    }
  }

  /** Returns the entries of which a new encounter must replace one; none if a slot is free. */
  private List<Entry> listCompetitors() {
    if (getOpenCount() < CAPACITY) {
      return List.of();
    }
    List<Entry> visits = new ArrayList<>(entries);
    visits.removeIf(entry -> entry.encounter().isPersistent());
    if (visits.size() >= CAPACITY) {
      return visits;
    }
    return entries.size() < CAPACITY + PERSISTENT_CAPACITY ? List.of() : entries;
  }

  private @Nullable Encounter findReplaceable(List<Entry> competitors) {
    long nowMillis = clock.getMonotonicMillis();
    if (prefersProvedPeers) {
      List<Entry> unproved = new ArrayList<>(competitors);
      unproved.removeIf(entry -> entry.encounter().hasProvedPeer());
      if (unproved.size() > MAX_UNPROVED_COUNT
          && nowMillis - unproved.get(0).startMillis() >= MIN_IDLE_AGE_MILLIS) {
        return unproved.get(0).encounter();
      }
    }
    for (Entry entry : competitors) {
      boolean idle = entry.encounter().isIdle() || !entry.encounter().isEstablished();
      long minAgeMillis = idle ? MIN_IDLE_AGE_MILLIS : MIN_BUSY_AGE_MILLIS;
      if (nowMillis - entry.startMillis() >= minAgeMillis) {
        return entry.encounter();
      }
    }
    return null;
  }
}
