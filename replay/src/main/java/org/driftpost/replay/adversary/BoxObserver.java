package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.BitMixer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.Participant;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Logs every encounter between a relay box and a phone. In an active run it also replaces the box's
 * side.
 */
final class BoxObserver implements EncounterHook {
  private final Scenario scenario;
  private final NetworkFile network;
  private final boolean active;
  private final long seed;

  /** By node. The engine never overlaps the calls for one node. */
  private final List<List<Sighting>> logs;

  BoxObserver(Scenario scenario, NetworkFile network, boolean active, long seed) {
    this.scenario = scenario;
    this.network = network;
    this.active = active;
    this.seed = seed;
    logs = Stream.<List<Sighting>>generate(ArrayList::new).limit(scenario.getNodeCount()).toList();
  }

  /** Returns the pooled logs, in time order. */
  List<Sighting> listSightings() {
    return logs.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(sighting -> sighting.observation().timeSeconds()))
        .toList();
  }

  @Override
  public Participant intercept(Side side, Participant original) {
    return scenario.isRelay(side.nodeIndex()) && !scenario.isRelay(side.peerIndex())
        ? new BoxSide(side, original)
        : original;
  }

  private final class BoxSide implements Participant {
    private final Side side;
    private final Participant original;
    private final RecordParser parser;
    private final SplittableRandom random;

    BoxSide(Side side, Participant original) {
      this.side = side;
      this.original = original;
      parser =
          new RecordParser(
              network.getDesign() == Design.BASELINE,
              side.meeting().node() == side.peerIndex(),
              side.clock().getWallMillis() / 1000);
      random = new SplittableRandom(BitMixer.mix64(BitMixer.mix64(seed) + side.meeting().id()));
    }

    @Override
    public @Nullable Encounter startEncounter(LinkProperties properties) {
      return active ? createPosingEncounter(properties, true) : original.startEncounter(properties);
    }

    @Override
    public @Nullable Encounter acceptEncounter(
        LinkProperties properties, byte[] frame, int length) {
      if (!active) {
        return original.acceptEncounter(properties, frame, length);
      }
      PosingEncounter encounter = createPosingEncounter(properties, false);
      return encounter.tryHandleFrame(frame, length) ? encounter : null;
    }

    private PosingEncounter createPosingEncounter(LinkProperties properties, boolean initiator) {
      Position position = scenario.getNode(side.nodeIndex()).position();
      int zone = position == null ? 0 : network.getZoneMap().findZone(position);
      return new PosingEncounter(
          network, zone, initiator, properties, side.clock(), random::nextLong, parser);
    }

    @Override
    public void handleRecord(
        byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
      parser.handleRecord(handshakeHash, sent, buffer, offset, length);
    }

    @Override
    public void handleEnd() {
      Event.Meeting meeting = side.meeting();
      float airtimeBytes =
          meeting.airtimeMillis()
              / 1000f
              * scenario.getSettings().getLink(meeting.link()).bytesPerSecond();
      logs.get(side.nodeIndex())
          .add(
              new Sighting(
                  side.peerIndex(),
                  parser.finish(side.nodeIndex(), meeting.timeSeconds(), airtimeBytes)));
    }
  }
}
