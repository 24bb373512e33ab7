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
            .ints(count + 1)
            .map(value -> (value | ((1 << clusterBits) - 1)) >>> (32 - valueBits))
            .toArray();
    byte[] page = RicePage.encode(values, 1, count, valueBits);
    int[] decoded = new int[count];
    assertThat(RicePage.decode(page, 0, page.length, valueBits, decoded)).isEqualTo(count);
    assertThat(decoded).isEqualTo(Arrays.stream(values).skip(1).sorted().toArray());
    assertThat(page.length).isLessThanOrEqualTo(RicePage.getMaxEncodedBytes(count, valueBits));
  }

  @Test
  void encodesTheDocumentedExample() {
    assertThat(RicePage.encode(new int[] {3000, 5}, 0, 2, 12))
        .asHexString()
        .isEqualTo("0258006707");
  }

  @Test
  void rejectsTruncatedAndExtendedPagesAndASmallOutput() {
    byte[] page = RicePage.encode(new Random(1).ints(100, 0, 1 << 22).toArray(), 0, 100, 22);
    byte[] extended = Arrays.copyOf(page, page.length + 1);
    for (int i = 0; i <= extended.length; i++) {
      int length = i;
      int[] output = new int[length == page.length ? 99 : 100];
      assertThatThrownBy(() -> RicePage.decode(extended, 0, length, 22, output))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesAValueOutOfRange() {
    assertThatThrownBy(() -> RicePage.encode(new int[] {4096}, 0, 1, 12))
        .hasMessage("value 4096 exceeds valueBits 12");
  }
}
