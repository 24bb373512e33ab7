package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import org.driftpost.core.model.Position;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.scenario.LinkType;

/** The binary form of an event on its way to a worker. */
final class EventCodec {
  static final int MAX_EVENT_BYTES = 2 + Long.BYTES + 7 * Integer.BYTES;

  private static final int ENCOUNTER = 0;
  private static final int SEND = 1;
  private static final int CRASH = 2;
  private static final int DESTROY = 3;

  private static final int KIND_MASK = 7;
  private static final LinkType[] LINK_TYPES = LinkType.values();
  private static final int POSITION_FLAG = 16;
  private static final int NODE_CRASHES_FLAG = 32;
  private static final int PEER_CRASHES_FLAG = 64;

  /** An event for one worker. {@code otherWorker} has the other side, or is the recipient. */
  record RoutedEvent(Event event, int otherWorker) {}

  private EventCodec() {}

  static void write(Event event, int otherWorker, ByteBuffer target) {
    target.put((byte) getTag(event)).putInt(event.timeSeconds()).putInt(event.node());
    if (event instanceof Event.EncounterSlice slice) {
      target.putLong(slice.id()).putInt(slice.airtimeMillis());
      target.putInt(slice.peer()).putInt(otherWorker).put((byte) slice.link().ordinal());
      Position position = slice.position();
      if (position != null) {
        target.putInt(position.xMetres()).putInt(position.yMetres());
      }
    } else if (event instanceof Event.Send send) {
      target
          .putInt(send.message())
          .putInt(send.recipient())
          .putInt(send.sizeBytes())
          .putInt(send.listRow());
    }
  }

  static RoutedEvent read(ByteBuffer source, int ownWorker) {
    int tag = source.get();
    int timeSeconds = source.getInt();
    int node = source.getInt();
    if (tag == SEND) {
      return new RoutedEvent(
          new Event.Send(
              source.getInt(),
              timeSeconds,
              node,
              source.getInt(),
              source.getInt(),
              source.getInt()),
          ownWorker);
    }
    if ((tag & KIND_MASK) != ENCOUNTER) {
      return new RoutedEvent(new Event.PowerLoss(timeSeconds, node, tag == DESTROY), ownWorker);
    }
    long id = source.getLong();
    int airtimeMillis = source.getInt();
    int peer = source.getInt();
    int otherWorker = source.getInt();
    LinkType link = LINK_TYPES[source.get()];
    Position position =
        (tag & POSITION_FLAG) == 0 ? null : new Position(source.getInt(), source.getInt());
    return new RoutedEvent(
        new Event.EncounterSlice(
            id,
            timeSeconds,
            airtimeMillis,
            node,
            peer,
            link,
            position,
            (tag & NODE_CRASHES_FLAG) != 0,
            (tag & PEER_CRASHES_FLAG) != 0),
        otherWorker);
  }

  private static int getTag(Event event) {
    if (event instanceof Event.EncounterSlice slice) {
      return ENCOUNTER
          | (slice.position() != null ? POSITION_FLAG : 0)
          | (slice.nodeCrashes() ? NODE_CRASHES_FLAG : 0)
          | (slice.peerCrashes() ? PEER_CRASHES_FLAG : 0);
    }
    if (event instanceof Event.PowerLoss fault) {
      return fault.destroyed() ? DESTROY : CRASH;
    }
    return SEND;
  }
}
