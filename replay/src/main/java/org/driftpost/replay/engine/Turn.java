package org.driftpost.replay.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one side of a half-duplex link sent before it yielded the channel. Times are microseconds
 * from the start of the encounter.
 *
 * @param frames the frames that were not lost
 * @param silent whether the sender transmitted nothing
 * @param idle whether the sender has nothing left to do
 * @param deadlineMicros when the sender's next timeout is due
 * @param last whether the encounter ends with this turn
 */
public record Turn(
    List<Frame> frames,
    long endMicros,
    boolean silent,
    boolean idle,
    long deadlineMicros,
    boolean last) {

  /** The turn with which the initiator starts. */
  static final Turn FIRST = new Turn(List.of(), 0, false, false, Long.MAX_VALUE, false);

  private static final int SILENT_FLAG = 1;
  private static final int IDLE_FLAG = 2;
  private static final int LAST_FLAG = 4;

  /** A frame, and the time at which its last byte arrives. */
  public record Frame(byte[] bytes, long arrivalMicros) {}

  /** Returns the number of bytes that {@link #write} writes. */
  public int getEncodedBytes() {
    int total = 2 * Long.BYTES + 1 + Integer.BYTES;
    for (Frame frame : frames) {
      total += Long.BYTES + Integer.BYTES + frame.bytes.length;
    }
    return total;
  }

  public void write(ByteBuffer target) {
    int flags = (silent ? SILENT_FLAG : 0) | (idle ? IDLE_FLAG : 0) | (last ? LAST_FLAG : 0);
    target.putLong(endMicros).putLong(deadlineMicros).put((byte) flags).putInt(frames.size());
    for (Frame frame : frames) {
      target.putLong(frame.arrivalMicros).putInt(frame.bytes.length).put(frame.bytes);
    }
  }

  public static Turn read(ByteBuffer source) {
    long endMicros = source.getLong();
    long deadlineMicros = source.getLong();
    int flags = source.get();
    List<Frame> frames = new ArrayList<>();
    for (int frameCount = source.getInt(); frameCount > 0; frameCount--) {
      long arrivalMicros = source.getLong();
      byte[] bytes = new byte[source.getInt()];
      source.get(bytes);
      frames.add(new Frame(bytes, arrivalMicros));
    }
    return new Turn(
        frames,
        endMicros,
        (flags & SILENT_FLAG) != 0,
        (flags & IDLE_FLAG) != 0,
        deadlineMicros,
        (flags & LAST_FLAG) != 0);
  }
}
