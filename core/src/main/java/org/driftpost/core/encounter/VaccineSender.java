package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayDeque;
import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongHashSet;
import java.util.List;
import org.driftpost.core.carry.BatchReader;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** Sends the visible vaccines that match what the peer offers or announces. */
final class VaccineSender {
  /** Vaccines take at most this fraction of a round's payload budget. */
  private static final int BUDGET_DIVISOR = 6;

  private final CopyStore copies;
  private final List<Label> labels;
  private final RecordBuilder record;
  private final BatchReader reader;
  private final LongHashSet matchedAddresses = new LongHashSet();
  private final LongArrayDeque pendingAddresses = new LongArrayDeque();

  /** For each pending address, the slot that it had in its index. */
  private final IntArrayDeque pendingSlots = new IntArrayDeque();

  private final long maxCount;

  VaccineSender(
      CopyStore copies, List<Label> labels, long payloadBudgetBytes, LinkProperties link) {
    this.copies = copies;
    this.labels = labels;
    record = new RecordBuilder(RecordKind.VACCINES, link);
    reader = new BatchReader(copies, 0);
    maxCount = payloadBudgetBytes / BUDGET_DIVISOR / Vaccine.BYTES;
  }

  /** Queues the vaccines for the offered envelopes, and marks those in {@code answers}. */
  void addOffered(SaltedLookup.Matches matches, byte[] answers) {
    for (Label label : labels) {
      CopyIndex index = copies.getVaccines(label);
      int[] slots = matches.getSlots(index);
      for (int i : matches.listPositions(index)) {
        if (addVaccine(index, slots[i])) {
          answers[i] = Offer.VACCINATED;
        }
      }
    }
  }

  void addAnnounced(ValueTable table, AddressPrf salt, Forwarding forwarding) {
    for (Label label : labels) {
      CopyIndex index = copies.getVaccines(label);
      table.scan(index, forwarding.findTested(index), salt, slot -> addVaccine(index, slot));
    }
  }

  /** Returns whether links may see the vaccine. */
  private boolean addVaccine(CopyIndex index, int slot) {
    boolean released = !index.hasFlag(slot, CopyIndex.DELAYED);
    if (released
        && matchedAddresses.size() < maxCount
        && matchedAddresses.add(index.getAddress(slot))) {
      pendingAddresses.addLast(index.getAddress(slot));
      pendingSlots.addLast(slot);
    }
    return released;
  }

  byte @Nullable [] pollRecord() {
    if (pendingAddresses.isEmpty()) {
      return null;
    }
    do {
      while (!pendingAddresses.isEmpty() && !record.isFull()) {
        scheduleVaccine(pendingAddresses.removeFirst(), pendingSlots.removeFirst());
      }
    } while (!record.tryFinishReads(reader));
    return record.poll();
  }

  private void scheduleVaccine(long address, int oldSlot) {
    // A search costs cache misses, and nearly every vaccine is still in its slot.
    for (Label label : labels) {
      if (copies.getVaccines(label).isAt(address, oldSlot)) {
        scheduleRead(copies.getVaccines(label), oldSlot);
        return;
      }
    }
    for (Label label : labels) {
      int slot = copies.getVaccines(label).find(address);
      if (slot != CopyIndex.ABSENT) {
        scheduleRead(copies.getVaccines(label), slot);
        return;
      }
    }
  }

  private void scheduleRead(CopyIndex index, int slot) {
    record.addBytes(reader.scheduleRead(index, slot, record.getBuffer(), record.getSize()));
  }
}
