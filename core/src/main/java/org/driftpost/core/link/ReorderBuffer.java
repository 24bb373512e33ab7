package org.driftpost.core.link;

import static org.driftpost.core.link.FrameFormat.ACK_BITS;
import static org.driftpost.core.link.FrameFormat.ACK_MASK;
import static org.driftpost.core.link.FrameFormat.SEQUENCE_MASK;
import static org.driftpost.core.link.FrameFormat.WINDOW_SEGMENTS;
import static org.driftpost.core.link.FrameFormat.getSlot;

import java.util.Arrays;

/** Puts segments in order, and decides when an acknowledgment is worth a frame of its own. */
final class ReorderBuffer {
  /** Segments between unrequested acknowledgments: half a window, so the sender never stalls. */
  private static final int ACK_INTERVAL_SEGMENTS = WINDOW_SEGMENTS / 2;

  /** The same while a gap holds back records, which the end of the encounter would waste. */
  private static final int GAP_ACK_INTERVAL_SEGMENTS = 4;

  private final RecordSplitter reader;
  private final byte[][] segments = new byte[WINDOW_SEGMENTS][];
  private long nextSequence;

  /** Bit i is set if segment {@code nextSequence + i} waits in {@code segments}. */
  private int bufferedBitmap;

  private int unackedCount;
  private boolean ackDue;
  private boolean probed;

  ReorderBuffer(RecordSplitter reader) {
    this.reader = reader;
  }

  /** Handles the segment whose header is at {@code start}. Returns false if it is invalid. */
  boolean handleSegment(byte[] plaintext, int start, int end) {
    ackDue |= (plaintext[start] & FrameFormat.ACK_REQUEST) != 0;
    if (start + 1 == end) {
      probed = true;
      return true;
    }
    int distance = (int) ((plaintext[start] - nextSequence) & SEQUENCE_MASK);
    if (distance >= WINDOW_SEGMENTS) {
      ackDue = true; // A repeat of a segment that was delivered.
      return true;
    }
    unackedCount++;
    if (distance > 0) {
      boolean opensGap = bufferedBitmap >>> (distance - 1) == 0;
      ackDue |= opensGap || unackedCount >= GAP_ACK_INTERVAL_SEGMENTS;
      bufferedBitmap |= 1 << distance;
      segments[getSlot(nextSequence + distance)] = Arrays.copyOfRange(plaintext, start + 1, end);
      return true;
    }
    ackDue |= unackedCount >= ACK_INTERVAL_SEGMENTS;
    boolean valid = deliverSegment(plaintext, start + 1, end);
    while (valid && (bufferedBitmap & 1) != 0) {
      byte[] segment = segments[getSlot(nextSequence)];
      valid = deliverSegment(segment, 0, segment.length);
    }
    return valid;
  }

  private boolean deliverSegment(byte[] segment, int start, int end) {
    nextSequence++;
    bufferedBitmap >>>= 1;
    return reader.read(segment, start, end);
  }

  boolean isAckDue() {
    return ackDue;
  }

  /** Returns the size of the complete acknowledgment. */
  int getAckBytes() {
    return FrameFormat.getAckBytes(getExtensionCode());
  }

  /** Writes the complete acknowledgment at the start of {@code plaintext}. */
  void writeAck(byte[] plaintext, long largestPacketNumber) {
    int extensionCode = getExtensionCode();
    plaintext[0] = (byte) (extensionCode << ACK_BITS | (int) (nextSequence & ACK_MASK));
    if (extensionCode != 0) {
      plaintext[1] = (byte) largestPacketNumber;
      for (int i = 0; i < FrameFormat.getBitmapBytes(extensionCode); i++) {
        plaintext[2 + i] = (byte) (bufferedBitmap >>> (Byte.SIZE * i + 1));
      }
    }
    unackedCount = 0;
    ackDue = false;
    probed = false;
  }

  /** Writes only the first byte, for a frame without space for more. The rest remains due. */
  void writeCumulativeAck(byte[] plaintext) {
    plaintext[0] = (byte) (nextSequence & ACK_MASK);
  }

  private int getExtensionCode() {
    int bitmap = bufferedBitmap >>> 1;
    if (bitmap == 0 && !probed) {
      return 0;
    }
    return bitmap < 1 << 8 ? 1 : bitmap < 1 << 16 ? 2 : 3;
  }
}
