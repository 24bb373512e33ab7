package org.driftpost.replay.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one side of a half-duplex link sent before it yielded the channel. Times are microseconds
 * from the start of the encounter.
 *
 * <p>The sides alternate, so a side reuses one turn and its frame buffers: within a process a frame
 * is neither allocated nor copied.
 */
public final class Turn {
  private static final int DRAINED_FLAG = 1;
  private static final int IDLE_FLAG = 2;
  private static final int LAST_FLAG = 4;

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
  boolean last;

  /** Creates the turn with which the initiator starts. */
  Turn() {}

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

  /** Returns the number of bytes that {@link #write} writes. */
  public int getEncodedBytes() {
    int total = 3 * Long.BYTES + 1 + Integer.BYTES;
    for (FrameSlot frame : slots.subList(0, frameCount)) {
      total += Long.BYTES + Integer.BYTES + frame.length;
    }
    return total;
  }

  public void write(ByteBuffer target) {
    int flags = (drained ? DRAINED_FLAG : 0) | (idle ? IDLE_FLAG : 0) | (last ? LAST_FLAG : 0);
    target.putLong(airtimeMicros).putLong(endMicros).putLong(deadlineMicros);
    target.put((byte) flags).putInt(frameCount);
    for (FrameSlot frame : slots.subList(0, frameCount)) {
      target.putInt(frame.length).putLong(frame.arrivalMicros).put(frame.buffer, 0, frame.length);
    }
  }

  public static Turn read(ByteBuffer source) {
    Turn turn = new Turn();
    turn.airtimeMicros = source.getLong();
    turn.endMicros = source.getLong();
    turn.deadlineMicros = source.getLong();
    int flags = source.get();
    turn.drained = (flags & DRAINED_FLAG) != 0;
    turn.idle = (flags & IDLE_FLAG) != 0;
    turn.last = (flags & LAST_FLAG) != 0;
    for (int count = source.getInt(); turn.frameCount < count; turn.frameCount++) {
      FrameSlot frame = turn.getFreeSlot(source.getInt());
      frame.length = frame.buffer.length;
      frame.arrivalMicros = source.getLong();
      source.get(frame.buffer);
    }
    return turn;
  }
}
