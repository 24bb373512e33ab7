package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/**
 * A node's open encounters. Peers that stay in range never end theirs, and a closed one returns at
 * once. So at the limit a link that is between rounds is suspended: it stays open, and waits for a
 * slot when its next round is due. The slots bound the memory of the rounds. Failing that, a link
 * is closed: first one that proved nothing, and among equals the oldest.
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

  /** The silence within a round after which a link is closed for the sake of a suspended one. */
  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** The age from which any encounter can be replaced. A handoff is safe wherever it is cut. */
  private static final long MIN_BUSY_AGE_MILLIS = 10 * 60_000;

  /** A phone keeps at most this many links to unproved peers against a new peer. */
  private static final int MAX_UNPROVED_COUNT = CAPACITY / 4;

  private record Entry(LinkEncounter encounter, long startMillis) {}

  private final Clock clock;

  /** In the order in which they last got a slot. */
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

  /** Returns whether a round has records to send, or frames that await their acknowledgment. */
  public boolean hasRoundTraffic() {
    return entries.stream().anyMatch(entry -> entry.encounter().hasRoundTraffic());
  }

  public boolean canAdd() {
    List<Entry> competitors = listCompetitors();
    return competitors.isEmpty()
        || findSuspendableForNewPeer(competitors) != null
        || findReplaceable(competitors, MIN_IDLE_AGE_MILLIS) != null;
  }

  /** Adds and returns {@code encounter}. The caller has checked {@link #canAdd}. */
  public Encounter add(LinkEncounter encounter) {
    List<Entry> competitors = listCompetitors();
    freeSlot(findSuspendableForNewPeer(competitors), competitors, MIN_IDLE_AGE_MILLIS);
    encounter.setResumeRequest(this::resumeEncounters);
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

  /** Assigns slots to the suspended links with a due round, the least recently served first. */
  private void resumeEncounters() {
    for (Entry entry : new ArrayList<>(entries)) {
      if (entry.encounter().isAwaitingSlot()) {
        if (!tryFreeSlotForRound()) {
          return;
        }
        entries.remove(entry);
        entries.add(new Entry(entry.encounter(), clock.getMonotonicMillis()));
        entry.encounter().resume();
      }
    }
  }

  /** Late answers to hellos can exceed the capacity, so this may have to free several slots. */
  private boolean tryFreeSlotForRound() {
    for (List<Entry> visits = listVisits(); visits.size() >= CAPACITY; visits = listVisits()) {
      if (!freeSlot(findSuspendable(visits, MIN_IDLE_AGE_MILLIS), visits, STALL_TIMEOUT_MILLIS)) {
        return false;
      }
    }
    return true;
  }

  /** Suspends {@code suspendable}, or else closes a competitor. Returns whether it did either. */
  private boolean freeSlot(
      @Nullable LinkEncounter suspendable, List<Entry> competitors, long minSilenceMillis) {
    if (suspendable != null) {
      suspendable.suspend();
      return true;
    }
    Encounter replaced = findReplaceable(competitors, minSilenceMillis);
    if (replaced != null) {
      replaced.close();
    }
    return replaced != null;
  }

  /** Returns the entries that have a slot. */
  private List<Entry> listVisits() {
    removeClosed();
    List<Entry> visits = new ArrayList<>(entries);
    visits.removeIf(entry -> entry.encounter().isPersistent());
    return visits;
  }

  /** Returns the entries of which a new encounter must replace one; none if a slot is free. */
  private List<Entry> listCompetitors() {
    if (getOpenCount() < CAPACITY) {
      return List.of();
    }
    List<Entry> visits = listVisits();
    if (visits.size() >= CAPACITY) {
      return visits;
    }
    return isFull() ? entries : List.of();
  }

  private boolean isFull() {
    return entries.size() >= CAPACITY + PERSISTENT_CAPACITY;
  }

  /** No minimum age applies, so that a crowd's rounds cannot keep a new peer out. */
  private @Nullable LinkEncounter findSuspendableForNewPeer(List<Entry> competitors) {
    return isFull() ? null : findSuspendable(competitors, 0);
  }

  private @Nullable LinkEncounter findSuspendable(List<Entry> visits, long minAgeMillis) {
    long nowMillis = clock.getMonotonicMillis();
    for (Entry entry : visits) {
      if (nowMillis - entry.startMillis() >= minAgeMillis && entry.encounter().canSuspend()) {
        return entry.encounter();
      }
    }
    return null;
  }

  /** A link that awaits its peer within a round is idle after {@code minSilenceMillis}. */
  private @Nullable Encounter findReplaceable(List<Entry> competitors, long minSilenceMillis) {
    long nowMillis = clock.getMonotonicMillis();
    if (prefersProvedPeers) {
      List<Entry> unproved = new ArrayList<>(competitors);
      // A crowd's open handshakes must not displace the link to a relay.
      unproved.removeIf(
          entry -> entry.encounter().hasProvedPeer() || !entry.encounter().isEstablished());
      if (unproved.size() > MAX_UNPROVED_COUNT
          && nowMillis - unproved.get(0).startMillis() >= MIN_IDLE_AGE_MILLIS) {
        return unproved.get(0).encounter();
      }
    }
    for (Entry entry : competitors) {
      LinkEncounter encounter = entry.encounter();
      boolean idle =
          !encounter.isEstablished()
              || encounter.canSuspend()
              || (encounter.isIdle() && encounter.getSilenceMillis() >= minSilenceMillis);
      long minAgeMillis = idle ? MIN_IDLE_AGE_MILLIS : MIN_BUSY_AGE_MILLIS;
      if (nowMillis - entry.startMillis() >= minAgeMillis) {
        return encounter;
      }
    }
    return null;
  }
}
