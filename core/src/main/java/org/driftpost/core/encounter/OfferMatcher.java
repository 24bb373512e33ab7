package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;

/** Finds the entries of one offer in an index. */
interface OfferMatcher {
  /** Returns for each entry the slot of a matching address, or {@link CopyIndex#ABSENT}. */
  int[] findSlots(CopyIndex index);

  static OfferMatcher createUnsalted(Offer offer) {
    return index -> index.findPrefixes(offer.values());
  }

  static OfferMatcher createSalted(Offer offer, AddressPrf salt) {
    ValueTable table = new ValueTable(Offer.VALUE_BITS);
    table.addPage(Arrays.stream(offer.values()).sorted().toArray());
    return index -> {
      IntIntHashMap slotsByValue = new IntIntHashMap();
      table.scanAll(
          index,
          salt,
          slot ->
              slotsByValue.put(
                  Page.getValue(salt.apply(index.getAddress(slot)), Offer.VALUE_BITS), slot));
      return Arrays.stream(offer.values())
          .map(value -> slotsByValue.getOrDefault(value, CopyIndex.ABSENT))
          .toArray();
    };
  }
}
