package org.driftpost.replay.fault;

import org.driftpost.core.Node;
import org.driftpost.core.model.Role;

/** A carrier that is killed passes on about as many envelopes as one that is closed first. */
record ForwardingChecker(SimulationContext context, Topology topology, boolean isGateway) {
  /** A kill may cost the routing state of "the last few minutes". */
  private static final long SAVE_MILLIS = 10 * SimulationContext.MINUTE_MILLIS;

  /** Below this count, the random choices of two encounters can differ by half. */
  private static final int MIN_COMPARED_COUNT = 8;

  void check(Device carrier) {
    carrier.moveTo(carrier.homeSite);
    context.nowMillis += SAVE_MILLIS;
    carrier.callNode(Node::runDueTasks);
    Device killed = carrier.startClone();
    carrier.callNode(Node::close);
    Device closed = carrier.startClone();
    carrier.cyclePower();
    int killedCount = countForwarded(killed);
    int closedCount = countForwarded(closed);
    // A copy whose weight is lost gets a high one, so a lost state can also raise the count.
    int maxCount = Math.max(killedCount, closedCount);
    if (context.countIf(maxCount >= MIN_COMPARED_COUNT, Statistic.KILLS_COMPARED_WITH_A_CLOSE)
        && 2 * Math.min(killedCount, closedCount) < maxCount) {
      String format = "%s forwards %s envelopes after a kill, %s after a close";
      throw new Violation("forwarding", format, carrier, killedCount, closedCount);
    }
  }

  private int countForwarded(Device carrier) {
    carrier.cyclePower();
    carrier.moveTo(carrier.homeSite);
    int site = isGateway ? 1 - carrier.homeSite : carrier.homeSite;
    Device peer = new Device(context, topology, "empty", Role.PHONE, 400_000, site);
    peer.createCarrier(isGateway);
    if (isGateway) {
      LinkGroup.runGatewayLink(carrier, peer, LinkGroup.PERFECT);
    } else {
      LinkGroup.runEncounter(carrier, peer, LinkGroup.PERFECT, LinkGroup.FAST_LINK);
    }
    return peer.getNode().getStatus().envelopeCount();
  }
}
