package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import org.driftpost.core.model.Position;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.scenario.LinkType;

/** The binary form of an event on its way to a worker. */
final class EventCodec {
  private static final int ENCOUNTER = 0;
  private static final int SEND = 1;
  private static final int POWER_LOSS = 2;
  private static final LinkType[] LINK_TYPES = LinkType.values();

  private EventCodec() {}

  static void write(Event event, ByteBuf target) {
    target.writeInt(event.timeSeconds()).writeInt(event.node());
    if (event instanceof Event.EncounterSlice slice) {
      Position position = slice.position();
      target.writeByte(ENCOUNTER).writeLong(slice.id()).writeInt(slice.airtimeMillis());
      target.writeInt(slice.peer()).writeByte(slice.link().ordinal());
      target.writeBoolean(position != null);
      if (position != null) {
        target.writeInt(position.xMetres()).writeInt(position.yMetres());
      }
      target.writeBoolean(slice.nodeCrashes()).writeBoolean(slice.peerCrashes());
    } else if (event instanceof Event.Send send) {
      target.writeByte(SEND).writeInt(send.message()).writeInt(send.recipient());
      target.writeInt(send.sizeBytes()).writeInt(send.listRow());
    } else if (event instanceof Event.PowerLoss fault) {
      target.writeByte(POWER_LOSS).writeBoolean(fault.destroyed());
    }
  }

  static Event read(ByteBuf input) {
    int seconds = input.readInt();
    int node = input.readInt();
    return switch (input.readByte()) {
      case POWER_LOSS -> new Event.PowerLoss(seconds, node, input.readBoolean());
      case SEND ->
          new Event.Send(
              input.readInt(), seconds, node, input.readInt(), input.readInt(), input.readInt());
      default ->
          new Event.EncounterSlice(
              input.readLong(),
              seconds,
              input.readInt(),
              node,
              input.readInt(),
              LINK_TYPES[input.readByte()],
              input.readBoolean() ? new Position(input.readInt(), input.readInt()) : null,
              input.readBoolean(),
              input.readBoolean());
    };
  }
}
