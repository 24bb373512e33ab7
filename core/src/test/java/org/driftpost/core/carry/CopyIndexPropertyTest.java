package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index equals a map through random additions, changes, removals and releases of its table. */
class CopyIndexPropertyTest {
  private record Entry(int location, int length, int zone, int expiryHour, int hint, int backoff) {}

  /** The multiplier 1 gives all these small addresses one home in the table, and the same tag. */
  @ParameterizedTest
  @ValueSource(longs = {1, -1, 0x9e3779b97f4a7c15L})
  void indexEqualsAMap(long tableSeed) {
    SplittableRandom random = new SplittableRandom(tableSeed);
    CopyIndex index = new CopyIndex(tableSeed, /* holdsVaccines= */ false);
    Map<Long, Entry> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long address = random.nextLong(-1500, 1500);
      int slot = index.find(address);
      assertThat(slot != CopyIndex.ABSENT).isEqualTo(expected.containsKey(address));
      boolean shrinking = step / 5000 % 2 == 1;
      if (slot != CopyIndex.ABSENT && (shrinking || random.nextInt(4) == 0)) {
        index.remove(slot);
        expected.remove(address);
      } else if (slot == CopyIndex.ABSENT && !shrinking) {
        expected.put(address, addEntry(index, address, random));
      }
      if (random.nextInt(500) == 0) {
        index.releaseTable();
      }
      if (step % 100 == 0) {
        index.trimToSize();
        int[] minWeightCodes = new int[1 << Character.SIZE];
        Arrays.setAll(minWeightCodes, zone -> zone == 3 ? -1 : Weight.CODE_LIMIT);
        assertThat(readEntries(index)).isEqualTo(expected);
        assertThat(index.getCacheBytes())
            .isEqualTo(
                expected.values().stream()
                    .mapToLong(
                        entry ->
                            entry.length + CacheItem.ITEM_CHECKSUM_BYTES + CacheState.ENTRY_BYTES)
                    .sum());
        assertThat(index.findHeavier(minWeightCodes, Integer.MAX_VALUE, 0).size())
            .isEqualTo(expected.values().stream().filter(entry -> entry.zone == 3).count());
      }
    }
  }

  @Test
  void copyIsRecentWhileItIsAuthoredOrHeavyAndNotOftenHeld() {
    CopyIndex index = new CopyIndex(1, /* holdsVaccines= */ false);
    for (int slot = 0; slot < 3000; slot++) {
      index.add(slot, 0, 0, 0, Envelope.FIRST_HOUR, slot == 5 ? CopyIndex.AUTHORED : 0);
    }
    for (int slot : new int[] {70, 71}) {
      index.setWeight(slot, 1);
    }
    for (int slot : new int[] {5, 71}) {
      index.setBackoff(slot, Attributes.MAX_BACKOFF);
    }

    assertThat(index.pollRecent(4096, 0).toArray())
        .hasSize(514)
        .startsWith(2999, 2998)
        .endsWith(2488, 70, 5);
    for (int round = 1; round < 30; round++) {
      index.pollRecent(4096, 100L * round);
    }
    assertThat(index.pollRecent(4096, 0).toArray()).containsExactly(70, 5);
    index.resetStayAttributes();
    assertThat(index.pollRecent(4096, 0).toArray()).endsWith(71, 70, 5);
  }

  @Test
  void unsentCopyLeadsTheRecentOnesAfterARemovalHasMovedIt() {
    CopyIndex index = new CopyIndex(1, /* holdsVaccines= */ false);
    for (int address = 0; address <= 12_000; address++) {
      index.add(address, 0, 0, 0, Envelope.FIRST_HOUR, CopyIndex.AUTHORED | CopyIndex.UNSENT);
    }
    assertThat(index.pollRecent(4096, 0).size()).isEqualTo(4096);
    for (int slot = 0; slot < 12_000; slot++) {
      index.setFlag(slot, CopyIndex.UNSENT, false);
    }

    index.remove(3);

    assertThat(index.pollRecent(4096, 0).toArray()).hasSize(4096).startsWith(3, 11_999);
    index.setFlag(3, CopyIndex.UNSENT, false);
    assertThat(index.pollRecent(4096, 0).toArray()).doesNotContain(3);
  }

  @Test
  void unsentCopyLeadsTheHeavyOnesOfAnEndedStay() {
    CopyIndex index = new CopyIndex(1, /* holdsVaccines= */ false);
    CopyIndex local = new CopyIndex(1, /* holdsVaccines= */ false);
    index.add(-1, 0, 0, 0, Envelope.FIRST_HOUR, CopyIndex.AUTHORED | CopyIndex.UNSENT);
    for (int slot = 0; slot < 5000; slot++) {
      local.setWeight(local.add(slot, 0, 0, 0, Envelope.FIRST_HOUR, 0), 1);
      index.addFrom(local, slot);
    }

    index.resetStayAttributes();

    assertThat(index.pollRecent(4096, 0).toArray()).hasSize(4096).startsWith(0, 5000);
    assertThat(index.pollRecent(8192, 0).toArray()).hasSize(5001).doesNotHaveDuplicates();
  }

  @Test
  void authoredBytesFollowTheOwnCountedCopies() {
    CopyIndex index = new CopyIndex(1, /* holdsVaccines= */ false);
    int authored = CopyIndex.COUNTED | CopyIndex.AUTHORED;
    int[] flags = {authored, 0, authored, CopyIndex.COUNTED, authored};
    for (int slot = 0; slot < flags.length; slot++) {
      index.add(slot, slot, /* sizeClass= */ slot, 0, Envelope.FIRST_HOUR, flags[slot]);
    }
    index.remove(2);
    assertThat(index.getAuthoredBytes())
        .isEqualTo(
            RecordStore.getRecordBytes(Envelope.getSizeClassBytes(0))
                + RecordStore.getRecordBytes(Envelope.getSizeClassBytes(4)));
    index.clear();
    assertThat(index.getAuthoredBytes()).isZero();
  }

  private static Entry addEntry(CopyIndex index, long address, SplittableRandom random) {
    int sizeClass = random.nextInt(Envelope.SIZE_CLASS_COUNT);
    Entry entry =
        new Entry(
            random.nextInt(1 << CopyIndex.LOCATION_BITS),
            Envelope.getSizeClassBytes(sizeClass),
            random.nextBoolean() ? random.nextInt(6) : random.nextInt(1 << Character.SIZE),
            Envelope.FIRST_HOUR + random.nextInt(1 << 19),
            random.nextInt(256),
            random.nextInt(Attributes.MAX_BACKOFF + 1));
    int slot = index.add(address, entry.location, sizeClass, entry.zone, entry.expiryHour, 0);
    index.setHint(slot, entry.hint);
    index.setBackoff(slot, entry.backoff);
    index.setFlag(slot, CopyIndex.URGENT, random.nextBoolean());
    return entry;
  }

  private static Map<Long, Entry> readEntries(CopyIndex index) {
    Map<Long, Entry> entries = new HashMap<>();
    for (int slot = 0; slot < index.getSize(); slot++) {
      assertThat(index.find(index.getAddress(slot))).isEqualTo(slot);
      entries.put(
          index.getAddress(slot),
          new Entry(
              index.getLocation(slot),
              index.getLength(slot),
              index.getZone(slot),
              index.getExpiryHour(slot),
              index.getHint(slot),
              index.getBackoff(slot)));
    }
    return entries;
  }
}
