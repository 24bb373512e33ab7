package org.driftpost.core.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The frames that a connection has sent and its peer has not confirmed. Their limit follows the
 * delay, so that buffers on a slow link hold only seconds, and an urgent copy can overtake.
 */
final class FrameWindow {
  /** Fills 2,400 bit/s at a round trip of 12 s. */
  static final int MIN_BYTES = 4096;

  static final int MAX_BYTES = 256 * 1024;

  /** The silence after which a fast link counts as failed. */
  static final long MIN_TIMEOUT_MILLIS = 10_000;

  /** With more, the first confirmations would wait behind data on a link that soon breaks. */
  private static final int INITIAL_BYTES = 1000;

  /** The window grows while frames wait for less than this beyond the shortest round trip. */
  private static final long MAX_QUEUEING_MILLIS = 2000;

  private static final int MIN_BYTES_PER_SECOND = 300;

  /** The time that a packet takes at that rate. */
  private static final long PACKET_MILLIS = 4000;

  private static final int ROUND_TRIPS_PER_TIMEOUT = 3;

  private record SentFrame(int length, long sentMillis, Consumer<Boolean> outcomeListener) {}

  private final ArrayDeque<SentFrame> frames = new ArrayDeque<>();
  private final int maxBytes;
  private int limitBytes = INITIAL_BYTES;
  private int unconfirmedBytes;
  private long minRoundTripMillis;
  private long smoothedRoundTripMillis;

  /** {@code roundTripMillis} is the handshake's, or 0 if it is unknown. */
  FrameWindow(int maxBytes, long roundTripMillis) {
    this.maxBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, maxBytes));
    minRoundTripMillis = roundTripMillis > 0 ? roundTripMillis : Integer.MAX_VALUE;
    smoothedRoundTripMillis = roundTripMillis;
  }

  boolean hasSpace() {
    return unconfirmedBytes < limitBytes;
  }

  int getFrameCount() {
    return frames.size();
  }

  /** Returns when the oldest frame left. The window must not be empty. */
  long getOldestSentMillis() {
    return frames.getFirst().sentMillis();
  }

  long getTimeoutMillis() {
    return Math.max(MIN_TIMEOUT_MILLIS, ROUND_TRIPS_PER_TIMEOUT * smoothedRoundTripMillis);
  }

  void addFrame(Frame frame, long nowMillis) {
    frames.add(new SentFrame(frame.bytes().length, nowMillis, frame.outcomeListener()));
    unconfirmedBytes += frame.bytes().length;
  }

  /** Removes the oldest {@code count} frames, which it must have. */
  void confirmFrames(int count, long nowMillis) {
    for (int i = 0; i < count; i++) {
      SentFrame frame = frames.removeFirst();
      long roundTripMillis = nowMillis - frame.sentMillis();
      minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
      smoothedRoundTripMillis =
          Math.max(roundTripMillis, (3 * smoothedRoundTripMillis + roundTripMillis) / 4);
      boolean queueing = roundTripMillis > minRoundTripMillis + MAX_QUEUEING_MILLIS;
      int floorBytes = getFloorBytes();
      limitBytes =
          queueing && limitBytes >= floorBytes
              ? Math.max(floorBytes, limitBytes - frame.length() / 2)
              : Math.min(maxBytes, limitBytes + frame.length());
      unconfirmedBytes -= frame.length();
      frame.outcomeListener().accept(true);
    }
  }

  /** Returns what fills the slowest link. A link that breaks wastes all that is in flight. */
  private int getFloorBytes() {
    long bytes = MIN_BYTES_PER_SECOND * (minRoundTripMillis + PACKET_MILLIS) / 1000;
    return (int) Math.max(INITIAL_BYTES, Math.min(MIN_BYTES, bytes));
  }

  /** Reports every frame as lost, the newest first. */
  void abandonFrames() {
    while (!frames.isEmpty()) {
      frames.removeLast().outcomeListener().accept(false);
    }
  }
}
