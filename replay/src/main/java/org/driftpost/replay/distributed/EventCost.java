package org.driftpost.replay.distributed;

import java.util.function.IntPredicate;
import org.driftpost.replay.engine.Event;

/**
 * Estimates of the work for an event, in units of one side of a local encounter between phones. An
 * encounter's sides are its nodes; a restart's are the shutdown and the boot. The estimates only
 * guide the placement, and the measured speeds absorb their error.
 */
enum EventCost {
  /** Between neighbours, its turns share packets with those of many other encounters. */
  PHONE_ENCOUNTER(1, 1),

  /** It has twice the turns, and each is a packet of its own. */
  RELAY_ENCOUNTER(2, 16),

  /** Across workers it passes the node's snapshot. */
  RESTART(5, 8),

  /** A send or a fault. */
  NEGLIGIBLE(0, 0);

  final int sideCost;

  /** What each side pays in addition if the two are on different workers. */
  final int networkCost;

  EventCost(int sideCost, int networkCost) {
    this.sideCost = sideCost;
    this.networkCost = networkCost;
  }

  static EventCost classify(Event event, IntPredicate isRelay) {
    if (event instanceof Event.Meeting slice) {
      return isRelay.test(slice.node()) || isRelay.test(slice.peer())
          ? RELAY_ENCOUNTER
          : PHONE_ENCOUNTER;
    }
    return NEGLIGIBLE;
  }

  /** Returns the cost for a worker that has one side if {@code remote}, and otherwise both. */
  int getWorkerCost(boolean remote) {
    return sideCost + (remote ? networkCost : sideCost);
  }
}
