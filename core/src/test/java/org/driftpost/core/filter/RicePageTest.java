package org.driftpost.core.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.driftpost.core.model.MalformedDataException;
import org.junit.jupiter.api.Test;

class RicePageTest {
  /** A large {@code clusterBits} leaves few distinct values, with long quotients between them. */
  @Property(tries = 2000, seed = "1")
  void decodesTheSortedValues(
      @ForAll long seed,
      @ForAll @IntRange(max = 1024) int count,
      @ForAll @IntRange(min = 12, max = 31) int valueBits,
      @ForAll @IntRange(max = 31) int clusterBits) {
    int[] values =
        new Random(seed)
            .ints(count)
            .map(value -> (value | ((1 << clusterBits) - 1)) >>> (32 - valueBits))
            .toArray();
    byte[] page = RicePage.encode(values, valueBits);
    int[] decoded = RicePage.decode(ByteBuffer.wrap(page), valueBits);
    assertThat(decoded).isEqualTo(Arrays.stream(values).sorted().toArray());
    assertThat(page.length).isLessThanOrEqualTo(RicePage.getMaxEncodedBytes(count, valueBits));
  }

  @Test
  void encodesTheDocumentedExample() {
    assertThat(RicePage.encode(new int[] {3000, 5}, 12)).asHexString().isEqualTo("0258006707");
  }

  @Test
  void rejectsTruncatedAndExtendedPagesAndTooManyValues() {
    byte[] page = RicePage.encode(new Random(1).ints(100, 0, 1 << 22).toArray(), 22);
    byte[] extended = Arrays.copyOf(page, page.length + 1);
    for (int i = 0; i <= extended.length; i++) {
      ByteBuffer body = ByteBuffer.wrap(extended.clone(), 0, i);
      if (i == page.length) {
        body.putShort(0, (short) -1);
      }
      assertThatThrownBy(() -> RicePage.decode(body, 22))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesAValueOutOfRange() {
    assertThatThrownBy(() -> RicePage.encode(new int[] {4096}, 12))
        .hasMessage("value 4096 exceeds valueBits 12");
  }
}
