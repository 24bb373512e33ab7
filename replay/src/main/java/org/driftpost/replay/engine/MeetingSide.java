package org.driftpost.replay.engine;

import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/** One device's part in one encounter, from its position fix to reading what arrived. */
final class MeetingSide {
  /** The answer of a device that has failed: the link is gone. */
  private static final Turn ABORT = new Turn(List.of(), 0, true, true, Long.MAX_VALUE, true);

  private final Event.Meeting meeting;
  private final Device device;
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

  MeetingSide(Event.Meeting meeting, Device device, RunSettings settings, EncounterHook hook) {
    this.meeting = meeting;
    this.device = device;
    initiator = meeting.node() == device.getIndex();
    if (initiator) {
      device.getLog().countInitiatedMeeting();
    }
    device.getClock().advanceTo(meeting.timeSeconds() * 1000L);
    device.callNode(node -> begin(node, settings, hook));
  }

  private void begin(Node node, RunSettings settings, EncounterHook hook) {
    Position position = meeting.position();
    if (position != null && device.getRole() == Role.PHONE) {
      node.setPosition(position);
    }
    int peer = initiator ? meeting.peer() : meeting.node();
    participant =
        hook.intercept(
            new EncounterHook.Side(meeting, device.getIndex(), peer, node, device.getClock()),
            new NodeParticipant(node));
    device.getObserver().setParticipant(participant);
    link =
        new LinkSide(
            participant,
            initiator,
            settings.scenario().getLink(meeting.link()),
            meeting.airtimeMillis(),
            device.getClock(),
            Seeds.createRandom(settings.seed(), Seeds.Purpose.LOSS, meeting.id(), peer));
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
    return incoming.last() ? null : ABORT;
  }

  void end() {
    LinkSide endedLink = link;
    if (initiator ? meeting.nodeCrashes() : meeting.peerCrashes()) {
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
