package org.driftpost.core.link;

import static org.driftpost.core.link.FrameFormat.ACK_BITS;
import static org.driftpost.core.link.FrameFormat.ACK_MASK;
import static org.driftpost.core.link.FrameFormat.WINDOW_SEGMENTS;
import static org.driftpost.core.link.FrameFormat.getSlot;

/**
 * The unacknowledged segments. A segment counts as lost only when the peer reports a later packet
 * without it, never by timeout, so a slow or busy channel causes no spurious retransmission.
 */
final class SendWindow {

  /** The offset of each segment in the stream, whose bytes the {@link RecordWriter} keeps. */
  private final long[] offsets = new long[WINDOW_SEGMENTS];

  private final long[] packetNumbers = new long[WINDOW_SEGMENTS];
  private long firstSequence;
  private long nextSequence;
  private long sentBytes;

  /** Bit i of both bitmaps describes segment {@code firstSequence + i}. */
  private long ackedBitmap;

  private long lostBitmap;

  /** Applies the acknowledgment that starts {@code plaintext}. Returns false if it is invalid. */
  boolean handleAck(byte[] plaintext, long nextPacketNumber) {
    int advance = (int) ((plaintext[0] - firstSequence) & ACK_MASK);
    if (advance > nextSequence - firstSequence) {
      return false;
    }
    firstSequence += advance;
    ackedBitmap >>>= advance;
    lostBitmap >>>= advance;
    int extensionCode = (plaintext[0] & 0xff) >> ACK_BITS;
    if (extensionCode == 0) {
      return true;
    }
    for (int i = 0; i < FrameFormat.getBitmapBytes(extensionCode); i++) {
      ackedBitmap |= (plaintext[2 + i] & 0xffL) << (Byte.SIZE * i + 1);
    }
    int segmentCount = (int) (nextSequence - firstSequence);
    long largestReceived = nextPacketNumber - 1 - ((nextPacketNumber - 1 - plaintext[1]) & 0xff);
    for (int i = 0; i < segmentCount; i++) {
      if (packetNumbers[getSlot(firstSequence + i)] <= largestReceived) {
        lostBitmap |= 1L << i;
      }
    }
    lostBitmap &= ~ackedBitmap;
    return ackedBitmap >>> segmentCount == 0;
  }

  /**
   * Adds the next {@code length} bytes of the stream as a segment, and returns its sequence number.
   */
  long addSegment(int length, long packetNumber) {
    offsets[getSlot(nextSequence)] = sentBytes;
    sentBytes += length;
    packetNumbers[getSlot(nextSequence)] = packetNumber;
    return nextSequence++;
  }

  /** Returns the oldest lost segment's sequence number, and records its retransmission. */
  long takeLostSequence(long packetNumber) {
    long sequence = firstSequence + Long.numberOfTrailingZeros(lostBitmap);
    lostBitmap &= lostBitmap - 1;
    packetNumbers[getSlot(sequence)] = packetNumber;
    return sequence;
  }

  /** Returns the offset in the stream of an unacknowledged segment, or of the next one. */
  long getOffset(long sequence) {
    return sequence == nextSequence ? sentBytes : offsets[getSlot(sequence)];
  }

  /** Returns the length of the stream's prefix that the peer has acknowledged. */
  long getAcknowledgedBytes() {
    return getOffset(firstSequence);
  }

  boolean hasLostSegment() {
    return lostBitmap != 0;
  }

  boolean isFull() {
    return nextSequence - firstSequence == WINDOW_SEGMENTS;
  }

  boolean isEmpty() {
    return nextSequence == firstSequence;
  }
}
