package org.driftpost.core.link;

import static org.driftpost.core.link.FrameFormat.ACK_REQUEST;
import static org.driftpost.core.link.FrameFormat.SEQUENCE_MASK;

import java.util.List;

/** An established link's frames: an acknowledgment, then at most one segment of the stream. */
final class ReliableStream {
  /** A fast link's window must refill while it drains, or each window costs an idle round trip. */
  private static final int FAST_ACK_INTERVAL_SEGMENTS = 8;

  private static final int FAST_BYTES_PER_SECOND = 100_000;

  private final boolean fast;
  private final FrameCipher cipher;
  private final int maxPlaintextBytes;
  private final RecordWriter writer;
  private final SendWindow sendWindow = new SendWindow();
  private final ReorderBuffer receiveWindow;

  ReliableStream(FrameCipher cipher, LinkProperties properties, Link.Handler handler) {
    this.cipher = cipher;
    maxPlaintextBytes = properties.mtuBytes() - FrameCipher.OVERHEAD_BYTES;
    fast = properties.bytesPerSecond() >= FAST_BYTES_PER_SECOND;
    writer = new RecordWriter(handler);
    receiveWindow = new ReorderBuffer(new RecordSplitter(handler));
  }

  /**
   * Returns false if the first {@code length} bytes of {@code plaintext} break the format.
   *
   * @param newest whether no later frame has arrived. An overtaken acknowledgment is out of date.
   */
  boolean handlePlaintext(byte[] plaintext, int length, boolean newest) {
    int ackBytes = FrameFormat.getAckBytes((plaintext[0] & 0xff) >> FrameFormat.ACK_BITS);
    if (ackBytes > length
        || (newest && !sendWindow.handleAck(plaintext, cipher.getNextSendNumber()))) {
      return false;
    }
    writer.releaseRecords(sendWindow.getAcknowledgedBytes());
    return ackBytes == length || receiveWindow.handleSegment(plaintext, ackBytes, length);
  }

  /** Writes a lost segment, a new one, or else an empty one if {@code probeDue}; or returns 0. */
  int pollSegmentFrame(byte[] frame, boolean probeDue) {
    if (sendWindow.hasLostSegment()) {
      return writeRetransmission(frame, probeDue);
    }
    int headerIndex = receiveWindow.getAckBytes();
    int start = headerIndex + 1;
    int end = sendWindow.isFull() ? start : writer.write(frame, start, maxPlaintextBytes);
    if (end > start) {
      long sequence = sendWindow.addSegment(end - start, cipher.getNextSendNumber());
      frame[headerIndex] = encodeSegmentHeader(sequence, probeDue);
    } else if (probeDue) {
      frame[headerIndex] = (byte) ACK_REQUEST;
    } else {
      return 0;
    }
    return sealWithAck(frame, end);
  }

  private int writeRetransmission(byte[] frame, boolean probeDue) {
    long sequence = sendWindow.takeLostSequence(cipher.getNextSendNumber());
    long offset = sendWindow.getOffset(sequence);
    int length = (int) (sendWindow.getOffset(sequence + 1) - offset);
    int headerIndex = receiveWindow.getAckBytes();
    if (headerIndex + 1 + length <= maxPlaintextBytes) {
      receiveWindow.writeAck(frame, cipher.getLargestReceivedNumber());
    } else {
      receiveWindow.writeCumulativeAck(frame);
      headerIndex = 1;
    }
    frame[headerIndex] = encodeSegmentHeader(sequence, probeDue);
    writer.rewrite(offset, frame, headerIndex + 1, length);
    return cipher.seal(frame, headerIndex + 1 + length);
  }

  /** Requests an acknowledgment on the last frame of a burst, and within it on a fast link. */
  private byte encodeSegmentHeader(long sequence, boolean probeDue) {
    boolean moreFollows =
        sendWindow.hasLostSegment() || (writer.hasPartialRecord() && !sendWindow.isFull());
    boolean due = probeDue || !moreFollows || (fast && sequence % FAST_ACK_INTERVAL_SEGMENTS == 0);
    return (byte) ((due ? ACK_REQUEST : 0) | (int) (sequence & SEQUENCE_MASK));
  }

  /** Writes a frame with only an acknowledgment if one is due, or returns 0. */
  int pollAckFrame(byte[] frame) {
    return receiveWindow.isAckDue() ? sealWithAck(frame, receiveWindow.getAckBytes()) : 0;
  }

  private int sealWithAck(byte[] frame, int length) {
    receiveWindow.writeAck(frame, cipher.getLargestReceivedNumber());
    return cipher.seal(frame, length);
  }

  /** Returns whether a segment, or the initiator's first transport frame, is unanswered. */
  boolean isAwaitingAck() {
    return !sendWindow.isEmpty() || cipher.getLargestReceivedNumber() < 0;
  }

  List<byte[]> listUnacknowledgedRecords() {
    return writer.listUnacknowledgedRecords();
  }

  boolean isIdle() {
    return !isAwaitingAck() && !writer.hasPartialRecord();
  }
}
