package org.driftpost.core.encounter.relay;

import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.model.Counter;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.policy.RelayVisit.Listing;
import org.driftpost.core.policy.Selection;

/** Fills the blocks of one round, with the most valuable copies first. */
final class Uploader {
  /** Each block starts with this many vaccines, and more fill the space that envelopes leave. */
  private static final int MIN_VACCINE_COUNT = 8;

  private static final int MAX_VACCINE_COUNT = 32;

  private final NodeParts node;
  private final RelayVisit visit;
  private final IndexTable indexes;
  private final Selection envelopes;
  private final Selection vaccines;
  private final byte[] item = new byte[CacheItem.MAX_BYTES];
  private int envelopePosition;
  private int vaccinePosition;

  Uploader(NodeParts node, RelayVisit visit, IndexTable indexes, int blockCount) {
    this.node = node;
    this.visit = visit;
    this.indexes = indexes;
    // Later pages may list some of the selected envelopes.
    envelopes = visit.selectUploads(indexes::getListing, 2 * blockCount * BlockFormat.ENTRY_COUNT);
    vaccines = visit.selectVaccines(indexes::getListing, blockCount * MAX_VACCINE_COUNT);
  }

  BlockContent createBlock() {
    BlockContent block = new BlockContent();
    addVaccines(block, MIN_VACCINE_COUNT);
    for (; envelopePosition < envelopes.getSize(); envelopePosition++) {
      CopyIndex index = envelopes.getIndex(envelopePosition);
      int slot = envelopes.findSlot(envelopePosition);
      if (slot != CopyIndex.ABSENT) {
        if (!block.canAddEnvelope(index.getLength(slot))) {
          break;
        }
        addEnvelope(block, index, slot);
      }
    }
    addVaccines(block, Integer.MAX_VALUE);
    return block;
  }

  private void addEnvelope(BlockContent block, CopyIndex index, int slot) {
    Listing listing = visit.findListing(indexes::getListing, index, slot);
    if (listing != Listing.HELD && node.copies().read(index, slot, item, 0) > 0) {
      if (listing == Listing.ABSENT) {
        node.counters().add(Counter.PAYLOAD_BYTES_RECEIVED, index.getLength(slot));
      }
      block.addEnvelope(
          item, visit.handleUpload(index, slot), index.hasFlag(slot, CopyIndex.URGENT));
      indexes.add(BlockFormat.toEntry(index.getAddress(slot)), IndexTable.UPLOADED);
      node.receiver().markSent(index, slot);
    }
  }

  private void addVaccines(BlockContent block, int maxCount) {
    for (int i = 0;
        i < maxCount && vaccinePosition < vaccines.getSize() && block.canAddVaccine();
        i++) {
      CopyIndex index = vaccines.getIndex(vaccinePosition);
      int slot = vaccines.findSlot(vaccinePosition++);
      if (slot != CopyIndex.ABSENT && node.copies().read(index, slot, item, 0) > 0) {
        block.addVaccine(item, 1);
        index.setFlag(slot, CopyIndex.AT_RELAY, true);
      }
    }
  }
}
