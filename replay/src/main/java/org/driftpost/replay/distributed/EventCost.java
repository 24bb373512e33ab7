package org.driftpost.replay.distributed;

import java.util.function.IntPredicate;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.scenario.LinkType;

/**
 * Estimates of the work for an event, in units of one side of a local radio encounter between
 * phones. An encounter's sides are its nodes. The estimates only guide the placement, and the
 * measured speeds absorb their error.
 */
enum EventCost {
  /** Between neighbours, its turns share packets with those of many other encounters. */
  PHONE_RADIO(1, 3),

  PHONE_WIFI(7, 8),

  /** A relay's other encounters wait for each turn's round trip, which counts as a cost. */
  RELAY_RADIO(2, 16),

  /** The relay streams megabytes, in hundreds of turns. */
  RELAY_WIFI(12, 80),

  /** A send or a fault. */
  NEGLIGIBLE(0, 0);

  /** The shutdown and the boot of a node at the start of a period. */
  static final int RESTART_COST = 5;

  /** Sending a megabyte of a snapshot takes about 10 ms, and a store is seldom full. */
  private static final int MOVE_COST_PER_MEGABYTE = 6;

  final int sideCost;

  /** What each side pays in addition if the two are on different workers. */
  final int networkCost;

  EventCost(int sideCost, int networkCost) {
    this.sideCost = sideCost;
    this.networkCost = networkCost;
  }

  static EventCost classify(Event event, IntPredicate isRelay) {
    if (!(event instanceof Event.EncounterSlice slice)) {
      return NEGLIGIBLE;
    }
    boolean radio = slice.link() == LinkType.RADIO;
    if (isRelay.test(slice.node()) || isRelay.test(slice.peer())) {
      return radio ? RELAY_RADIO : RELAY_WIFI;
    }
    return radio ? PHONE_RADIO : PHONE_WIFI;
  }

  /** Returns what each of two workers pays to move a node with a store of {@code storageBytes}. */
  static long computeMoveCost(long storageBytes) {
    return RESTART_COST + 1 + MOVE_COST_PER_MEGABYTE * storageBytes / 1_000_000;
  }

  /** Returns the cost for a worker that has one side if {@code remote}, and otherwise both. */
  int getWorkerCost(boolean remote) {
    return sideCost + (remote ? networkCost : sideCost);
  }
}
