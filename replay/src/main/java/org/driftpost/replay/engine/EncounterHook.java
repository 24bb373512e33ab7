package org.driftpost.replay.engine;

import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.platform.Clock;

/**
 * Lets a measurement observe or replace a node's side of its encounters, in a replay within one
 * process. Calls for one node come in trace order and never overlap; calls for different nodes come
 * from several threads at once.
 */
public interface EncounterHook {
  EncounterHook NONE = (side, original) -> original;

  /** One side of an encounter. {@code clock} is the node's own, and advances with the link. */
  record Side(Event.EncounterSlice slice, int nodeIndex, int peerIndex, Node node, Clock clock) {}

  /** Returns {@code original}, a wrapper that observes it, or a replacement. */
  Participant intercept(Side side, Participant original);

  /** Returns the events that replace {@code event}. One thread calls this, in trace order. */
  default List<Event> expandEvent(Event event) {
    return List.of(event);
  }
}
