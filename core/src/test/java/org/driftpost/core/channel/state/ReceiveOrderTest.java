package org.driftpost.core.channel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReceiveOrderTest {
  @Test
  void receiveOrderAgreesWithASetOfArrivals() {
    Random random = new Random(1);
    ReceiveOrder order = new ReceiveOrder();
    BitSet arrived = new BitSet();
    for (int step = 0; step < 200; step++) {
      int sequence = 1 + random.nextInt(80);
      order.markDelivered(0, sequence);
      arrived.set(sequence);
      assertThat(order.countMissing(0, Long.MAX_VALUE))
          .isEqualTo(arrived.length() - 1 - arrived.cardinality());
      assertThat(order.hasArrived(0, step % 80 + 1)).isEqualTo(arrived.get(step % 80 + 1));
    }
  }

  @Test
  void messageClosesItsGapAfterManyStreamsWithoutMessages() {
    ReceiveOrder order = new ReceiveOrder();
    order.markWritten(1, 1);
    for (int stream = 2; stream < 20; stream++) {
      order.markWritten(stream, 0);
    }

    order.markDelivered(1, 1);

    assertThat(order.countMissing(0, Long.MAX_VALUE)).isZero();
  }

  @Test
  void contactThatNamesEverNewStreamsCannotOverflowTheRecord() {
    ReceiveOrder order = new ReceiveOrder();
    for (int stream = 1; stream < 10_000; stream++) {
      order.markWritten(stream, 1);
    }
    ByteBuffer record = ByteBuffer.allocate(8192);
    order.encode(record);
    ReceiveOrder decoded = new ReceiveOrder();
    decoded.decode(ByteBuffer.wrap(record.array()), 4);
    assertThat(decoded.countMissing(0, Long.MAX_VALUE))
        .isEqualTo(order.countMissing(0, Long.MAX_VALUE))
        .isPositive();
  }
}
