package org.driftpost.replay.engine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one side of a half-duplex link sent before it yielded the channel. Times are microseconds
 * from the start of the encounter.
 *
 * <p>The sides alternate, so a side reuses one turn and its frame buffers: within a process a frame
 * is neither allocated nor copied. The receiver may read the turn on another thread while the
 * sender still fills it; it reads the other fields only after {@link #waitForFrame} has returned
 * null.
 */
public final class Turn {

  private static final int SILENT_FLAG = 1;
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

  private volatile FrameSlot[] slots = {};

  /** The number of frames that were not lost. */
  private volatile int frameCount;

  private volatile boolean complete;
  private volatile boolean abandoned;

  /** How long the sender transmitted, lost frames included. */
  long airtimeMicros;

  long endMicros;

  /** When the sender's next timeout is due. */
  long deadlineMicros = Long.MAX_VALUE;

  /** Whether the sender transmitted nothing. */
  boolean silent;

  /** Whether the sender has nothing left to do. */
  boolean idle;

  /** Whether the encounter ends with this turn. */
  boolean last;

  /** Returns the empty turn with which the initiator starts. */
  static Turn createFirst() {
    Turn first = new Turn();
    first.markComplete();
    return first;
  }

  /** Returns the slot after the last frame. {@code capacity} is the same for a reused turn. */
  FrameSlot getFreeSlot(int capacity) {
    if (frameCount == slots.length) {
      FrameSlot[] grown = Arrays.copyOf(slots, frameCount + 1);
      grown[frameCount] = new FrameSlot(capacity);
      slots = grown;
    }
    return slots[frameCount];
  }

  /** Adds the frame in the free slot. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the sender writes it.
  void addFrame() {
    frameCount++;
  }

  void markComplete() {
    complete = true;
  }

  /** Returns the frame at {@code index}, or null once the turn is complete without one. */
  @Nullable FrameSlot waitForFrame(int index) {
    for (int attempt = 0; !complete && index >= frameCount && !abandoned; attempt++) {
      BusyWait.pause(attempt);
    }
    return index < frameCount ? slots[index] : null;
  }

  /** Empties the turn. Whoever has consumed it calls this, before the sender can fill it again. */
  void clear() {
    frameCount = 0;
    complete = false;
  }

  /** Releases the receiver for good, when the sender's thread has failed. */
  void abandon() {
    last = true;
    abandoned = true;
  }

  /** Returns the number of bytes that {@link #write} writes. */
  public int getEncodedBytes() {
    int total = 3 * Long.BYTES + 1 + Integer.BYTES;
    for (FrameSlot frame : Arrays.copyOf(slots, frameCount)) {
      total += Long.BYTES + Integer.BYTES + frame.length;
    }
    return total;
  }

  public void write(ByteBuffer target) {
    int flags = (silent ? SILENT_FLAG : 0) | (idle ? IDLE_FLAG : 0) | (last ? LAST_FLAG : 0);
    target.putLong(airtimeMicros).putLong(endMicros).putLong(deadlineMicros);
    target.put((byte) flags).putInt(frameCount);
    for (FrameSlot frame : Arrays.copyOf(slots, frameCount)) {
      target.putInt(frame.length).putLong(frame.arrivalMicros).put(frame.buffer, 0, frame.length);
    }
  }

  public static Turn read(ByteBuffer source) {
    Turn turn = new Turn();
    turn.airtimeMicros = source.getLong();
    turn.endMicros = source.getLong();
    turn.deadlineMicros = source.getLong();
    int flags = source.get();
    turn.silent = (flags & SILENT_FLAG) != 0;
    turn.idle = (flags & IDLE_FLAG) != 0;
    turn.last = (flags & LAST_FLAG) != 0;
    for (int count = source.getInt(); turn.frameCount < count; turn.addFrame()) {
      FrameSlot frame = turn.getFreeSlot(source.getInt());
      frame.length = frame.buffer.length;
      frame.arrivalMicros = source.getLong();
      source.get(frame.buffer);
    }
    turn.markComplete();
    return turn;
  }
}
