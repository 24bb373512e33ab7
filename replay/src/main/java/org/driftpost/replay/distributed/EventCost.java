package org.driftpost.replay.distributed;

import java.util.function.IntPredicate;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.scenario.LinkType;

/**
 * Estimates of the work for an event, in units of one side of a local radio encounter between
 * phones. An encounter's sides are its nodes. The estimates only guide the placement, and {@link
 * LoadEstimator} corrects them for each node. Every stationary node counts as a relay.
 */
enum EventCost {
  /** Between neighbours, its turns share packets with those of many other encounters. */
  PHONE_RADIO(1, 1, 3),

  PHONE_WIFI(5, 5, 8),

  /** Its turns are sent at once, since a relay's next batch of visits waits for them. */
  RELAY_RADIO(3, 2, 8),

  /** The relay streams megabytes, in hundreds of turns. */
  RELAY_WIFI(34, 12, 36),

  /** A send or a fault. */
  NEGLIGIBLE(0, 0, 0);

  /** The time of a unit until it is measured, and of a unit of network cost or move cost. */
  static final int NOMINAL_MICROS = 1000;

  /** The shutdown and the boot of a node at the start of a period. */
  static final int RESTART_COST = 5;

  /** Sending a megabyte of a snapshot takes about 10 ms. */
  private static final int MOVE_COST_PER_MEGABYTE = 6;

  /** A worker sends few snapshots at once, and the peers of a queued node wait for it. */
  private static final int MOVE_DELAY_FACTOR = 3;

  /** Between two phones, both are the cost of a side. */
  private final int phoneCost;

  private final int relayCost;

  /** What each side pays in addition if the two are on different workers. */
  final int networkCost;

  EventCost(int phoneCost, int relayCost, int networkCost) {
    this.phoneCost = phoneCost;
    this.relayCost = relayCost;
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

  /** Returns what each of two workers pays to move a node whose files take {@code storedBytes}. */
  static long computeMoveCost(long storedBytes) {
    return MOVE_DELAY_FACTOR
        * (RESTART_COST + 1 + MOVE_COST_PER_MEGABYTE * storedBytes / 1_000_000);
  }

  int getSideCost(boolean relay) {
    return relay ? relayCost : phoneCost;
  }

  /** Includes the network cost of a {@code remote} peer. */
  int getSideCost(boolean relay, boolean remote) {
    return getSideCost(relay) + (remote ? networkCost : 0);
  }
}
