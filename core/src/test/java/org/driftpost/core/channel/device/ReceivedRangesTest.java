package org.driftpost.core.channel.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.device.ReceivedRanges.PRIVATE;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Random;
import org.driftpost.core.channel.device.ReceivedRanges.Gap;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.OrderKeys;
import org.junit.jupiter.api.Test;

class ReceivedRangesTest {
  private static final long STREAM = 7;
  private static final long LIST_ID = 9;
  private static final int SEQUENCE_COUNT = 80;

  private ReceivedRanges ranges = new ReceivedRanges();

  @Test
  void gapsAgreeWithASetOfArrivalsAndTheHighestVoidCounters() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      ranges = new ReceivedRanges();
      ranges.markStated(STREAM, 0, 0);
      BitSet arrived = new BitSet();
      int[] counters = new int[SEQUENCE_COUNT + 1];
      int lastSequence = 0;
      for (int step = 0; step < 200; step++) {
        int sequence = 1 + random.nextInt(SEQUENCE_COUNT);
        lastSequence = Math.max(lastSequence, sequence);
        if (random.nextBoolean()) {
          ranges.markArrived(PRIVATE, STREAM, sequence, getSeconds(sequence));
          arrived.set(sequence);
        } else {
          int counter = 1 + random.nextInt(4);
          ranges.applyVoid(PRIVATE, STREAM, sequence, counter, getSeconds(sequence));
          counters[sequence] = Math.max(counters[sequence], counter);
        }
        reload();
        assertGaps(arrived, counters, lastSequence);
      }
    }
  }

  /** Each run of missing numbers must sort directly before the message that follows it. */
  private void assertGaps(BitSet arrived, int[] counters, int lastSequence) {
    long totalCount = 0;
    long runCount = 0;
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      if (!arrived.get(sequence)) {
        runCount += 1 - counters[sequence] % 2;
        totalCount += 1 - counters[sequence] % 2;
      } else if (runCount > 0) {
        long orderKey = OrderKeys.pack(getSeconds(sequence), sequence);
        assertThat(ranges.listGaps(PRIVATE, 0)).contains(new Gap(orderKey - 1, runCount));
        runCount = 0;
      }
    }
    assertThat(countMissing(PRIVATE)).isEqualTo(totalCount);
  }

  @Test
  void streamOfAnotherDeviceShowsNoGap() {
    ranges.markArrived(PRIVATE, STREAM, 5, 1);

    assertThat(ranges.listGaps(PRIVATE, 0)).isEmpty();
  }

  @Test
  void listShowsOnlyTheGapsAfterItsStartAlsoIfACopyArrivesFirst() {
    ranges.markArrived(LIST_ID, STREAM, 8, 1);
    ranges.markListStated(LIST_ID, STREAM, 5, 0);

    assertThat(countMissing(LIST_ID)).isEqualTo(2);
    assertThat(ranges.listGaps(PRIVATE, 0)).isEmpty();
  }

  @Test
  void statedStreamOutlivesManyThatAreNotStated() {
    ranges.markStated(STREAM, 1, 1);
    for (int stream = 100; stream < 120; stream++) {
      ranges.markArrived(PRIVATE, stream, 1, 1);
    }
    assertThat(countMissing(PRIVATE)).isEqualTo(1);

    ranges.markArrived(PRIVATE, STREAM, 1, 1);

    assertThat(countMissing(PRIVATE)).isZero();
  }

  @Test
  void deviceThatNamesEverNewStreamsOrGapsCannotOverflowTheRecord() {
    for (int stream = 1; stream < 10_000; stream++) {
      ranges.markStated(stream, 1, 1);
    }
    for (int sequence = 2; sequence < 10_000; sequence += 2) {
      ranges.markArrived(PRIVATE, 9999, sequence, 1);
    }
    long missingCount = countMissing(PRIVATE);

    assertThat(Fields.encode(ranges::encode)).hasSizeLessThan(8192);
    reload();
    assertThat(countMissing(PRIVATE)).isEqualTo(missingCount).isPositive();
  }

  private static long getSeconds(int sequence) {
    return 1000L + sequence / 3;
  }

  private long countMissing(long groupId) {
    return ranges.listGaps(groupId, 0).stream().mapToLong(Gap::count).sum();
  }

  private void reload() {
    ranges = ReceivedRanges.decode(ByteBuffer.wrap(Fields.encode(ranges::encode)));
  }
}
