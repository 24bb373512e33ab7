package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;

/** Finds the 32-bit values of one offer in an index. */
final class OfferMatcher {
  private final int[] values;
  private final AddressPrf salt;
  private final ValueTable table = new ValueTable(Offer.VALUE_BITS);

  OfferMatcher(int[] values, AddressPrf salt) {
    this.values = values;
    this.salt = salt;
    table.addPage(Arrays.stream(values).sorted().toArray());
  }

  /** Returns for each value the slot of a matching address, or {@link CopyIndex#ABSENT}. */
  int[] findSlots(CopyIndex index) {
    IntIntHashMap slotsByValue = new IntIntHashMap();
    table.scan(
        index,
        IntArrayList.from(IntStream.range(0, index.getSize()).toArray()),
        salt,
        slot ->
            slotsByValue.put(
                Page.getValue(salt.apply(index.getAddress(slot)), Offer.VALUE_BITS), slot));
    return Arrays.stream(values)
        .map(value -> slotsByValue.getOrDefault(value, CopyIndex.ABSENT))
        .toArray();
  }
}
