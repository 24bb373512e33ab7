package org.driftpost.core.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.driftpost.core.model.MalformedDataException;
import org.junit.jupiter.api.Test;

class BinaryFuseFilterTest {
  @Property(tries = 500, seed = "1")
  void containsEveryHashDespiteDuplicates(
      @ForAll long seed, @ForAll @IntRange(max = 3000) int count, @ForAll boolean duplicates) {
    long[] hashes = new Random(seed).longs(count, 0, duplicates ? 500 : Long.MAX_VALUE).toArray();
    BinaryFuseFilter filter = BinaryFuseFilter.decode(BinaryFuseFilter.build(hashes, count));
    assertThat(Arrays.stream(hashes).filter(filter::contains).count()).isEqualTo(count);
  }

  @Test
  void hasTheExpectedSizeAndFalsePositiveRate() {
    Random random = new Random(1);
    byte[] encoded = BinaryFuseFilter.build(random.longs(60_000).toArray(), 60_000);
    BinaryFuseFilter filter = BinaryFuseFilter.decode(encoded);
    assertThat(encoded.length * 8.0 / 60_000).isLessThan(19.5);
    assertThat(random.longs(100L << 16).filter(filter::contains).count()).isBetween(65L, 135L);
  }

  @Test
  void emptyFilterContainsNothing() {
    BinaryFuseFilter filter = BinaryFuseFilter.decode(BinaryFuseFilter.build(new long[0], 0));
    assertThat(new Random(1).longs(500_000).filter(filter::contains).count()).isZero();
  }

  @Test
  void rejectsAWrongLengthVersionOrSegmentSize() {
    for (byte[] encoded : new byte[][] {{}, {2, 0, 0}, {1, 0, 40}, {1, 0, 0, 7}, {1, 0, 0, 7, 7}}) {
      assertThatThrownBy(() -> BinaryFuseFilter.decode(encoded))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
