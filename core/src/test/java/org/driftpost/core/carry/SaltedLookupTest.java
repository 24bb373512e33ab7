package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Offer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SaltedLookupTest {
  private final Random random = new Random(1);
  private final List<CopyIndex> indexes =
      List.of(
          new CopyIndex(3, /* holdsVaccines= */ false),
          new CopyIndex(3, /* holdsVaccines= */ false));
  private final List<Long> knownAddresses = new ArrayList<>();

  /** Covers incremental updates, an overflow of the removal log, and more lookups than tables. */
  @ParameterizedTest
  @CsvSource({"1, 20", "1, 2000", "2, 100", "7, 100"})
  void matchesEqualTheIndexesAfterAnyChanges(int lookupCount, int maxChangeCount) {
    List<AddressPrf> salts = IntStream.range(0, lookupCount).mapToObj(i -> createSalt()).toList();
    List<SaltedLookup> lookups =
        salts.stream().map(salt -> new SaltedLookup(indexes, salt, random.nextInt())).toList();
    for (int step = 0; step < 100; step++) {
      for (int i = random.nextInt(maxChangeCount); i >= 0; i--) {
        changeIndex(indexes.get(random.nextInt(indexes.size())));
      }
      if (step == 60) {
        indexes.get(0).clear();
      }
      long[] addresses =
          knownAddresses.stream()
              .skip(Math.max(0, knownAddresses.size() - 3000))
              .mapToLong(Long::longValue)
              .toArray();
      int number = random.nextInt(lookupCount);

      int[] values = Offer.computeValues(salts.get(number), addresses);

      SaltedLookup.Matches matches = lookups.get(number).findMatches(values);

      for (CopyIndex index : indexes) {
        long[] held = IntStream.range(0, index.getSize()).mapToLong(index::getAddress).toArray();
        int[] heldValues = Offer.computeValues(salts.get(number), held);
        IntIntHashMap slotsByValue = new IntIntHashMap();
        IntStream.range(0, held.length).forEach(slot -> slotsByValue.put(heldValues[slot], slot));
        assertThat(matches.getSlots(index))
            .isEqualTo(
                IntStream.of(values)
                    .map(value -> slotsByValue.getOrDefault(value, CopyIndex.ABSENT))
                    .toArray());
      }
    }
  }

  /** The peer knows the salt, and sends copies whose values share their top and bottom bytes. */
  @Test
  void craftedAddressesDoNotFillOneChain() {
    AddressPrf salt = createSalt();
    CopyIndex index = indexes.get(0);
    while (index.getSize() < 100) {
      long[] addresses = random.longs(4096).toArray();
      int[] values = Offer.computeValues(salt, addresses);
      IntStream.range(0, values.length)
          .filter(i -> values[i] >>> (Offer.VALUE_BITS - Byte.SIZE) == 0 && (byte) values[i] == 0)
          .forEach(i -> index.add(addresses[i], 0, 0, 0, 0, 0));
    }
    SaltedTable table = new SaltedTable();

    table.rebuild(indexes, salt, random.nextInt(), (hashed, firstSlot, hashes, count) -> {});

    assertThat(table.findCandidates(new int[] {0}).size() / 2).isLessThan(10);
  }

  private AddressPrf createSalt() {
    byte[] key = new byte[16];
    random.nextBytes(key);
    return new AddressPrf(key);
  }

  private void changeIndex(CopyIndex index) {
    if (index.getSize() > 0 && random.nextInt(5) < 2) {
      index.remove(random.nextInt(index.getSize()));
      return;
    }
    if (knownAddresses.isEmpty() || random.nextBoolean()) {
      knownAddresses.add(random.nextLong());
    }
    long address = knownAddresses.get(knownAddresses.size() - 1);
    if (!index.contains(address)) {
      index.add(address, 0, 0, 0, 0, 0);
    }
  }
}
