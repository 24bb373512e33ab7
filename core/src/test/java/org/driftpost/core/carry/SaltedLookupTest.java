package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SaltedLookupTest {
  private final Random random = new Random(1);
  private final List<CopyIndex> indexes =
      List.of(
          new CopyIndex(random.nextLong(), /* holdsVaccines= */ false),
          new CopyIndex(random.nextLong(), /* holdsVaccines= */ false));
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

      OfferFormat format = OfferFormat.values()[random.nextInt(2)];
      int[] values = computeValues(salts.get(number), format, addresses);

      SaltedLookup.Matches matches = lookups.get(number).findMatches(values, format.valueBits);

      for (CopyIndex index : indexes) {
        long[] held = IntStream.range(0, index.getSize()).mapToLong(index::getAddress).toArray();
        int[] heldValues = computeValues(salts.get(number), format, held);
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

  /** The peer knows the salt, and sends copies whose values share their top and bottom bits. */
  @Test
  void craftedAddressesDoNotFillOneChain() {
    AddressPrf salt = createSalt();
    CopyIndex index = indexes.get(0);
    while (index.getSize() < 100) {
      long[] addresses = random.longs(4096).toArray();
      int[] values = Offer.computeValues(salt, addresses);
      IntStream.range(0, values.length)
          .filter(i -> values[i] >>> Short.SIZE == 0 && (values[i] & 0x3f) == 0)
          .forEach(i -> index.add(addresses[i], 0, 0, 0, 0, 0));
    }
    SaltedTable table = new SaltedTable();

    table.rebuild(indexes, salt, random.nextInt(), (hashed, firstSlot, hashes, count) -> {});

    assertThat(table.countChainEntries(0)).isLessThan(10);
  }

  /** Among so many, some values are equal in 24 bits and differ in the 2 above them. */
  @ParameterizedTest
  @EnumSource(OfferFormat.class)
  void largeStoreMatchesExactlyTheValuesOfEachWidth(OfferFormat format) {
    AddressPrf salt = createSalt();
    long[] held = random.longs(200_000).toArray();
    CopyIndex index = new CopyIndex(random.nextLong(), /* holdsVaccines= */ false);
    Arrays.stream(held).forEach(address -> index.add(address, 0, 0, 0, 0, 0));
    int[] heldValues = computeValues(salt, format, held);
    IntIntHashMap slotsByValue = new IntIntHashMap();
    IntStream.range(0, held.length).forEach(slot -> slotsByValue.put(heldValues[slot], slot));
    int[] values =
        IntStream.concat(IntStream.of(heldValues), random.ints(50_000, 0, 1 << format.valueBits))
            .toArray();

    SaltedLookup.Matches matches =
        new SaltedLookup(List.of(index), salt, random.nextInt())
            .findMatches(values, format.valueBits);

    assertThat(matches.getSlots(index))
        .isEqualTo(
            IntStream.of(values)
                .map(value -> slotsByValue.getOrDefault(value, CopyIndex.ABSENT))
                .toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void slotSetContainsOnlyAddedCopiesAndKeepsThoseThatStayInPlace(int maxChangeCount) {
    CopyIndex index = indexes.get(0);
    random.longs(10_000).forEach(address -> index.add(address, 0, 0, 0, 0, 0));
    SlotSet set = new SlotSet(index);
    Set<Long> addedAddresses = new HashSet<>();
    int containedCount = 0;
    for (int step = 0; step < 100; step++) {
      for (int i = random.nextInt(maxChangeCount); i >= 0; i--) {
        changeIndex(index);
      }
      set.update();
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (set.contains(slot)) {
          assertThat(addedAddresses.contains(index.getAddress(slot))).isTrue();
          containedCount++;
        } else if (index.getAddress(slot) % 2 == 0) {
          set.add(slot);
          addedAddresses.add(index.getAddress(slot));
        }
      }
    }
    assertThat(containedCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void fullSlotSetContainsOnlySlotsThatStillHaveTheirFirstCopies(int maxChangeCount) {
    CopyIndex index = indexes.get(0);
    long[] addresses = random.longs(10_000).toArray();
    Arrays.stream(addresses).forEach(address -> index.add(address, 0, 0, 0, 0, 0));
    SlotSet set = SlotSet.createFull(index);
    assertThat(IntStream.range(0, addresses.length).filter(set::contains)).hasSameSizeAs(addresses);
    for (int step = 0; step < 30; step++) {
      for (int i = random.nextInt(maxChangeCount); i >= 0; i--) {
        changeIndex(index);
      }
      random.longs(step % 3 * 100L).forEach(address -> index.add(address, 0, 0, 0, 0, 0));
      set.update();
      assertThat(IntStream.range(0, 20_000).filter(set::contains))
          .allMatch(slot -> slot < addresses.length && index.isAt(addresses[slot], slot));
    }
  }

  @Test
  void largeIndexLogsAnOffersWorthOfRemovalsAcrossItsGrowth() {
    CopyIndex index = indexes.get(0);
    random.longs(64_000).forEach(address -> index.add(address, 0, 0, 0, 0, 0));
    int oldRemovalCount = index.getRemovalCount();

    IntStream.range(0, Offer.MAX_ENTRY_COUNT).forEach(index::remove);
    random.longs(3000).forEach(address -> index.add(address, 0, 0, 0, 0, 0));

    assertThat(index.listChangedSlots(64_000, oldRemovalCount).toArray())
        .isEqualTo(
            IntStream.concat(
                    IntStream.range(0, Offer.MAX_ENTRY_COUNT),
                    IntStream.range(64_000 - Offer.MAX_ENTRY_COUNT, index.getSize()))
                .toArray());
  }

  private static int[] computeValues(AddressPrf salt, OfferFormat format, long[] addresses) {
    return IntStream.of(Offer.computeValues(salt, addresses)).map(format::truncateValue).toArray();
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
