package org.driftpost.replay.engine;

import static java.util.Objects.requireNonNull;

import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;
import org.jspecify.annotations.Nullable;

/** One device's part in one encounter, from its position fix to reading what arrived. */
public final class EncounterSide {
  private final Event.EncounterSlice slice;
  private final ReplayDevice device;
  private final boolean initiator;

  /** A visit of a batch has its own clock and random stream. Null for any other encounter. */
  private final @Nullable RandomSource visitRandom;

  private int bootCount;
  private @Nullable Participant participant;
  private @Nullable LinkSide link;

  private record NodeParticipant(Node node, Clock linkClock) implements Participant {
    @Override
    public @Nullable Encounter startEncounter(LinkProperties properties) {
      return node.startEncounter(properties);
    }

    @Override
    public @Nullable Encounter acceptEncounter(
        LinkProperties properties, byte[] frame, int length) {
      return node.acceptEncounter(properties, frame, length, linkClock);
    }
  }

  /** The gateway is the initiator. */
  private record GatewayParticipant(@Nullable Encounter connection) implements Participant {
    @Override
    public @Nullable Encounter startEncounter(LinkProperties properties) {
      return connection;
    }

    @Override
    public @Nullable Encounter acceptEncounter(
        LinkProperties properties, byte[] frame, int length) {
      requireNonNull(connection).handleFrame(frame, length);
      return connection;
    }
  }

  public EncounterSide(Event.EncounterSlice slice, ReplayDevice device, EncounterHook hook) {
    this.slice = slice;
    this.device = device;
    initiator = slice.node() == device.index;
    synchronized (device) {
      if (initiator) {
        device.log.addUsage(Usage.INITIATED_ENCOUNTERS, 1);
      }
      boolean batched = device.logFrozen;
      visitRandom =
          batched ? RandomStream.VISIT.create(device.settings.seed(), slice.id(), 0) : null;
      device.linkRandom = visitRandom;
      device.travelTo(slice);
      VirtualClock clock = batched ? device.state.clock.createCopy() : device.state.clock;
      clock.advanceTo(slice.timeSeconds() * 1000L);
      device.callNode(node -> begin(node, clock, hook));
    }
  }

  private void begin(Node node, VirtualClock clock, EncounterHook hook) {
    int peer = initiator ? slice.peer() : slice.node();
    participant =
        slice.link() == LinkType.INTERNET
            ? new GatewayParticipant(device.openConnection())
            : hook.intercept(
                new EncounterHook.Side(slice, device.index, peer, node, clock),
                new NodeParticipant(node, clock));
    device.observer.participant = participant;
    LinkSettings model = device.settings.scenario().getLink(slice.link());
    bootCount = device.state.bootCount;
    TransmitBudget budget = device.state.budgets.get(slice.link());
    link =
        new LinkSide(
            participant,
            initiator,
            model,
            slice.airtimeMillis(),
            clock,
            visitRandom == null && !device.isHub()
                ? requireNonNull(budget)
                : new TransmitBudget(model),
            RandomStream.LOSS.create(device.settings.seed(), slice.id(), peer));
  }

  /** Handles the peer's turn and returns this side's, or null if the peer's was the last. */
  public @Nullable Turn takeTurn(Turn incoming) {
    synchronized (device) {
      device.linkRandom = visitRandom;
      try {
        if (link != null && bootCount == device.state.bootCount) {
          return link.takeTurn(incoming);
        }
      } catch (RuntimeException e) {
        device.handleException(e);
      }
    }
    // The device has failed, so the link is gone.
    Turn abort = new Turn();
    abort.last = true;
    return incoming.last ? null : abort;
  }

  /** With {@code continued}, the node keeps its hash tables for a task that follows at once. */
  public void end(boolean continued) {
    synchronized (device) {
      device.linkRandom = visitRandom;
      LinkSide endedLink = bootCount == device.state.bootCount ? link : null;
      if (endedLink != null) {
        device.log.addUsage(Usage.getAirtime(slice.link()), endedLink.airtimeMicros);
        device.log.addUsage(Usage.FRAME_BYTES, endedLink.frameBytes);
      }
      if (initiator ? slice.nodeCrashes() : slice.peerCrashes()) {
        device.crash();
      } else if (endedLink != null) {
        device.callNode(node -> endedLink.close());
      }
      device.observer.participant = null;
      if (participant != null) {
        participant.handleEnd();
      }
      device.receiveMessages();
      device.logReleaseCompletion();
      if (!continued) {
        device.callNode(Node::releaseTables);
      }
    }
  }
}
