package org.driftpost.replay.engine;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * What one side of a half-duplex link sent before it yielded the channel. Times are microseconds
 * from the start of the encounter.
 *
 * <p>The sides alternate, so a side reuses one turn and its frame buffers: within a process a frame
 * is neither allocated nor copied. The initiator starts with an empty turn.
 */
public final class Turn {
  /** A frame in a reusable buffer, and the time at which its last byte arrives. */
  static final class FrameSlot {
    final byte[] buffer;
    int length;
    long arrivalMicros;

    FrameSlot(int capacity) {
      buffer = new byte[capacity];
    }
  }

  private final List<FrameSlot> slots = new ArrayList<>();

  /** The number of frames that were not lost. */
  int frameCount;

  /** How long the sender transmitted, lost frames included. */
  long airtimeMicros;

  long endMicros;

  /** When the sender's next timeout is due. */
  long deadlineMicros = Long.MAX_VALUE;

  /** Whether the sender has nothing more to transmit until a frame or a timeout. */
  boolean drained;

  /** Whether the sender has nothing left to do. */
  boolean idle;

  /** Whether the encounter ends with this turn. */
  public boolean last;

  /** Between processes, the sender's values for {@link TaskScheduler.NodeTask#joinPeer}. */
  public long startPathNanos;

  public long cpuNanos;

  FrameSlot getFrame(int index) {
    return slots.get(index);
  }

  /** Returns the slot after the last frame. {@code capacity} is the same for a reused turn. */
  FrameSlot getFreeSlot(int capacity) {
    if (frameCount == slots.size()) {
      slots.add(new FrameSlot(capacity));
    }
    return slots.get(frameCount);
  }

  public void write(ByteBuf target) {
    target.writeLong(airtimeMicros).writeLong(endMicros).writeLong(deadlineMicros);
    target.writeLong(startPathNanos).writeLong(cpuNanos);
    target.writeBoolean(drained).writeBoolean(idle).writeBoolean(last).writeInt(frameCount);
    for (FrameSlot frame : slots.subList(0, frameCount)) {
      target.writeInt(frame.length).writeLong(frame.arrivalMicros);
      target.writeBytes(frame.buffer, 0, frame.length);
    }
  }

  public static Turn read(ByteBuf source) {
    Turn turn = new Turn();
    turn.airtimeMicros = source.readLong();
    turn.endMicros = source.readLong();
    turn.deadlineMicros = source.readLong();
    turn.startPathNanos = source.readLong();
    turn.cpuNanos = source.readLong();
    turn.drained = source.readBoolean();
    turn.idle = source.readBoolean();
    turn.last = source.readBoolean();
    for (int count = source.readInt(); turn.frameCount < count; turn.frameCount++) {
      FrameSlot frame = turn.getFreeSlot(source.readInt());
      frame.length = frame.buffer.length;
      frame.arrivalMicros = source.readLong();
      source.readBytes(frame.buffer);
    }
    return turn;
  }
}
