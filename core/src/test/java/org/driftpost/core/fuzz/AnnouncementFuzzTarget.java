package org.driftpost.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.driftpost.core.filter.RicePage;
import org.driftpost.core.model.MalformedDataException;

/** A Rice page that decodes must encode to the same bytes. */
final class AnnouncementFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    Random random = new Random(1);
    return List.of(
        RicePage.encode(random.ints(100, 0, 1 << 22).toArray(), 22),
        RicePage.encode(random.ints(300, 4000, 4096).toArray(), 12));
  }

  @Override
  public void runInput(byte[] input) {
    for (int valueBits : new int[] {RicePage.MIN_VALUE_BITS, 22, RicePage.MAX_VALUE_BITS}) {
      try {
        int[] values = RicePage.decode(ByteBuffer.wrap(input), valueBits);
        assertThat(RicePage.encode(values, valueBits)).isEqualTo(input);
      } catch (MalformedDataException expected) {
        // The only failure allowed.
      }
    }
  }
}
