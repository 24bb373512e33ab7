package org.driftpost.replay.fault;

import org.driftpost.core.Node;

/** Moves the phones of a {@link ConversationRun} between its two sites. */
record Trips(SimulationContext context, Topology topology) {
  /** Returns a travelling phone, or else starts a trip, which its owner may not state. */
  void startOrEndTrip(Device phone) {
    if (isTravelling(phone)) {
      endTrip(phone);
    } else if (context.drawChance(0.7)) {
      startStatedTrip(phone, context.random.nextLong(1, 72) * SimulationContext.HOUR_MILLIS);
    } else {
      context.recordEvent(Statistic.TRIPS, "%s leaves without stating a trip", phone);
      phone.moveTo(1 - phone.site);
    }
  }

  void startStatedTrip(Device phone, long durationMillis) {
    context.recordEvent(Statistic.TRIPS, "%s states a trip of %s ms", phone, durationMillis);
    int site = 1 - phone.site;
    long untilSeconds = (context.nowMillis + durationMillis) / 1000;
    phone.retryCall(node -> node.setTrip(topology.getZone(site), untilSeconds));
    phone.moveTo(site);
  }

  /** Returns {@code phone} to its home, also before the stated end of its trip. */
  void endTrip(Device phone) {
    if (isTravelling(phone)) {
      context.log("%s returns home", phone);
      phone.moveTo(1 - phone.site);
    }
  }

  /** A long stay that is not stated as a trip moves the home, as docs/routing.md says. */
  private boolean isTravelling(Device phone) {
    phone.retryCall(Node::getStatus);
    return phone.getNode().getStatus().homeZone() != topology.getZone(phone.site);
  }
}
