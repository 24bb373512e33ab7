package org.driftpost.replay.engine;

import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.replay.report.Usage;
import org.jspecify.annotations.Nullable;

/** One device's part in one encounter, from its position fix to reading what arrived. */
final class EncounterSide {

  private final Event.EncounterSlice slice;
  private final ReplayDevice device;
  private final boolean initiator;
  private @Nullable Participant participant;
  private @Nullable LinkSide link;

  private record NodeParticipant(Node node) implements Participant {
    @Override
    public @Nullable Encounter startEncounter(LinkProperties properties) {
      return node.startEncounter(properties);
    }

    @Override
    public @Nullable Encounter acceptEncounter(
        LinkProperties properties, byte[] frame, int length) {
      return node.acceptEncounter(properties, frame, length);
    }
  }

  EncounterSide(
      Event.EncounterSlice slice, ReplayDevice device, RunSettings settings, EncounterHook hook) {
    this.slice = slice;
    this.device = device;
    initiator = slice.node() == device.getIndex();
    if (initiator) {
      device.getLog().addUsage(Usage.INITIATED_ENCOUNTERS, 1);
    }
    device.travelTo(slice);
    device.callNode(node -> begin(node, settings, hook));
  }

  private void begin(Node node, RunSettings settings, EncounterHook hook) {
    int peer = initiator ? slice.peer() : slice.node();
    participant =
        hook.intercept(
            new EncounterHook.Side(slice, device.getIndex(), peer, node, device.getClock()),
            new NodeParticipant(node));
    device.getObserver().setParticipant(participant);
    link =
        new LinkSide(
            participant,
            initiator,
            settings.scenario().getLink(slice.link()),
            slice.airtimeMillis(),
            device.getClock(),
            device.getBudget(slice.link()),
            Seeds.createRandom(settings.seed(), Seeds.Purpose.LOSS, slice.id(), peer));
  }

  /** Handles the peer's turn and returns this side's, or null if the peer's was the last. */
  @Nullable Turn takeTurn(Turn incoming) {
    try {
      if (link != null) {
        return link.takeTurn(incoming);
      }
    } catch (RuntimeException e) {
      link = null;
      device.handleException(e);
    }
    // The device has failed, so the link is gone.
    Turn abort = new Turn();
    abort.last = true;
    return incoming.last ? null : abort;
  }

  void end() {
    LinkSide endedLink = link;
    if (endedLink != null) {
      device.getLog().addUsage(Usage.getAirtime(slice.link()), endedLink.getAirtimeMicros());
      device.getLog().addUsage(Usage.FRAME_BYTES, endedLink.getFrameBytes());
    }
    if (initiator ? slice.nodeCrashes() : slice.peerCrashes()) {
      device.crash();
    } else if (endedLink != null) {
      device.callNode(node -> endedLink.close());
    }
    device.getObserver().setParticipant(null);
    if (participant != null) {
      participant.handleEnd();
    }
    device.receiveMessages();
  }
}
