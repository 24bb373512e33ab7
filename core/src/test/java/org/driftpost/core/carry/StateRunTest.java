package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateRunTest {
  private static final int SEGMENT_BYTES = (1 << 21) - 1;
  private static final int MIN_ITEM_BYTES = CacheItem.VACCINE_BYTES + CacheItem.ITEM_CHECKSUM_BYTES;

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 10", "1, 100", "10, 1", "400, 10", "10000, 0", "1000000, 0"})
  void decodesEveryEntryAndStatesItsSize(int itemsPerEntry, int rarePercent) {
    Map<Integer, Integer> attributesByOffset = createEntries(itemsPerEntry, rarePercent);
    StateRun run = new StateRun(SEGMENT_BYTES);
    ByteBuffer encoded = encodeRun(run, attributesByOffset);
    assertThat(encoded.remaining())
        .isEqualTo(
            Integer.BYTES
                + StateRun.LONG_ENTRY_BYTES * attributesByOffset.size()
                - run.getSavedBytes());

    Map<Integer, Integer> actual = new HashMap<>();
    StateRun.forEachEntry(StateRun.sliceRun(encoded, SEGMENT_BYTES), SEGMENT_BYTES, actual::put);

    Map<Integer, Integer> expected = new HashMap<>();
    attributesByOffset.forEach((offset, value) -> expected.put(StateRun.getUnit(offset), value));
    assertThat(actual.equals(expected)).isTrue();
    assertThat(encoded.hasRemaining()).isFalse();
  }

  @Test
  void entriesWithoutRareFlagsTakeFourBytes() {
    Map<Integer, Integer> entries = createEntries(20, 0);
    assertThat(encodeRun(new StateRun(SEGMENT_BYTES), entries).remaining())
        .isLessThan((int) (4.1 * entries.size()));
  }

  @Test
  void refusesEveryTruncatedRun() {
    ByteBuffer encoded = encodeRun(new StateRun(SEGMENT_BYTES), createEntries(300, 10));
    for (int length = 0; length < encoded.limit(); length++) {
      ByteBuffer truncated = encoded.slice(0, length);
      assertThatThrownBy(() -> StateRun.sliceRun(truncated, SEGMENT_BYTES))
          .isInstanceOf(BufferUnderflowException.class);
    }
  }

  /** Returns random attributes by offset, in a random order. */
  private static Map<Integer, Integer> createEntries(int itemsPerEntry, int rarePercent) {
    Random random = new Random(itemsPerEntry);
    List<Integer> offsets = new ArrayList<>();
    for (int offset = SEGMENT_BYTES - MIN_ITEM_BYTES;
        offset >= 0;
        offset -= MIN_ITEM_BYTES * itemsPerEntry) {
      offsets.add(offset);
    }
    Collections.shuffle(offsets, random);
    int commonMask = (-CacheState.PRIVATE_BIT | CopyIndex.AT_RELAY) & ~CacheState.ACKNOWLEDGED_BIT;
    Map<Integer, Integer> entries = new LinkedHashMap<>();
    for (int offset : offsets) {
      int mask = random.nextInt(100) < rarePercent ? -1 : commonMask;
      entries.put(offset, random.nextInt() & mask & CacheState.ATTRIBUTE_MASK);
    }
    return entries;
  }

  private static ByteBuffer encodeRun(StateRun run, Map<Integer, Integer> entries) {
    ByteBuffer output =
        ByteBuffer.allocate(Integer.BYTES + StateRun.LONG_ENTRY_BYTES * entries.size());
    entries.forEach(run::countEntry);
    run.reserveSpace(output);
    entries.forEach((offset, attributes) -> run.putEntry(output, offset, attributes));
    return output.flip();
  }
}
