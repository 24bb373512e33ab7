package org.driftpost.core.channel.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.wire.Packet;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResumedStreamTest {
  private static final long DEVICE_HASH = 7;
  private static final long LATER_STREAM = 1L << 40;

  private final ReceiveOrder order = new ReceiveOrder();

  @Test
  void lateMessageOfAnEarlierSessionPrecedesAResumedStream() {
    long laterKey = deliverMessage(LATER_STREAM, 1, false);
    order.startSession(DEVICE_HASH);
    order.resumeLatestStream(DEVICE_HASH);

    long secondKey = deliverMessage(0, 2, true);
    long firstKey = deliverMessage(0, 1, true);

    assertThat(new long[] {firstKey, secondKey, laterKey}).isSorted().doesNotHaveDuplicates();
    assertThat(deliverMessage(LATER_STREAM, 2, false)).isEqualTo(laterKey + 1);
  }

  @Test
  @ExpectedToFail(
      value = "a session whose handshake arrives last ranks its streams last",
      withExceptions = AssertionError.class)
  void messageOfAnOvertakenSessionPrecedesThatOfItsSuccessor() {
    long laterKey = deliverMessage(LATER_STREAM, 1, false);
    order.startSession(DEVICE_HASH);

    assertThat(deliverMessage(LATER_STREAM / 2, 1, false)).isLessThan(laterKey);
  }

  /** Returns the message's order key. */
  private long deliverMessage(long streamId, int sequence, boolean hasFormerStream) {
    Packet packet = new Packet(Packet.Kind.MESSAGE);
    packet.stream = streamId;
    packet.sequence = sequence;
    packet.hasFormerStream = hasFormerStream;
    long stream = order.selectStream(packet, DEVICE_HASH);
    order.markDelivered(stream, sequence);
    return order.getOrderKey(stream, sequence);
  }
}
