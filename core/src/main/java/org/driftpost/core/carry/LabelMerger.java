package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.model.RemovalReason;

/** Moves the local copies and vaccines to the private label, at the end of a stay. */
final class LabelMerger {
  private final CopyStore store;
  private final CopyIndex localCopies;
  private final CopyIndex privateCopies;
  private final CopyIndex localVaccines;
  private final CopyIndex privateVaccines;

  LabelMerger(CopyStore store) {
    this.store = store;
    localCopies = store.getCopies(Label.LOCAL);
    privateCopies = store.getCopies(Label.PRIVATE);
    localVaccines = store.getVaccines(Label.LOCAL);
    privateVaccines = store.getVaccines(Label.PRIVATE);
  }

  void mergeLocalIntoPrivate() {
    store.removeIf(localCopies, this::isVaccinated, RemovalReason.VACCINATED);
    IntArrayList movedSlots = new IntArrayList(localCopies.getSize());
    for (int slot = localCopies.getSize() - 1; slot >= 0; slot--) {
      int privateSlot = privateCopies.find(localCopies.getAddress(slot));
      if (privateSlot == CopyIndex.ABSENT) {
        movedSlots.add(slot);
      } else {
        mergeCopy(slot, privateSlot);
      }
    }
    // Building the table afterwards is faster than growing it.
    privateCopies.releaseTable();
    privateCopies.ensureCapacity(privateCopies.getSize() + movedSlots.size());
    for (int i = 0; i < movedSlots.size(); i++) {
      privateCopies.addFrom(localCopies, movedSlots.get(i));
    }
    localCopies.clear();
    privateVaccines.ensureCapacity(privateVaccines.getSize() + localVaccines.getSize());
    for (int slot = 0; slot < localVaccines.getSize(); slot++) {
      int privateSlot = privateVaccines.find(localVaccines.getAddress(slot));
      if (privateSlot != CopyIndex.ABSENT) {
        store.discard(privateVaccines, privateSlot);
      }
      privateVaccines.addFrom(localVaccines, slot);
    }
    localVaccines.clear();
    privateCopies.resetStayAttributes();
    privateVaccines.resetStayAttributes();
  }

  private boolean isVaccinated(int localSlot) {
    int slot = privateVaccines.find(localCopies.getAddress(localSlot));
    return slot != CopyIndex.ABSENT && !privateVaccines.hasFlag(slot, CopyIndex.DELAYED);
  }

  private void mergeCopy(int localSlot, int privateSlot) {
    float weight = localCopies.getWeight(localSlot) + privateCopies.getWeight(privateSlot);
    int hint = Math.min(localCopies.getHint(localSlot), privateCopies.getHint(privateSlot));
    int keptSlot = privateSlot;
    if (!localCopies.hasFlag(localSlot, CopyIndex.COUNTED)) {
      store.releasePayload(localCopies, localSlot);
    } else if (!privateCopies.hasFlag(privateSlot, CopyIndex.COUNTED)) {
      store.discard(privateCopies, privateSlot);
      keptSlot = privateCopies.addFrom(localCopies, localSlot);
    } else {
      mergeCounts(localSlot, privateSlot);
    }
    privateCopies.setWeight(keptSlot, weight);
    privateCopies.setHint(keptSlot, hint);
  }

  private void mergeCounts(int localSlot, int privateSlot) {
    byte[] envelope = new byte[localCopies.getLength(localSlot)];
    store.read(localCopies, localSlot, envelope, 0);
    if (store.hasPayload(privateCopies, privateSlot, envelope, 0)) {
      store.counted.changeCount(
          privateCopies.getLocation(privateSlot), store.getCount(localCopies, localSlot));
    } else {
      // One of the two is forged, and an index holds one envelope per address: the older stays.
      long address = localCopies.getAddress(localSlot);
      store.listener.onCountChanged(address, store.getCount(privateCopies, privateSlot));
      store.listener.onEnvelopeRemoved(address, RemovalReason.EVICTED);
    }
    store.releasePayload(localCopies, localSlot);
  }
}
