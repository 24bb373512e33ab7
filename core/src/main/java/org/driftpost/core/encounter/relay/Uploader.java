package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.LongHashSet;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.model.Counter;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.policy.RelayVisit.Listing;
import org.driftpost.core.policy.RelayVisit.UploadSelection;
import org.driftpost.core.policy.Selection;

/** Fills the blocks of one round, with the most valuable copies first. */
final class Uploader {
  /** Each block starts with this many vaccines, and more fill the space that envelopes leave. */
  private static final int MIN_VACCINE_COUNT = 8;

  private static final int MAX_VACCINE_COUNT = 32;

  private interface EnvelopeWriter {
    void writeEnvelope(BlockContent block, CopyIndex index, int slot);
  }

  private final NodeParts node;
  private final RelayVisit visit;
  private final IndexTable indexes;
  private final UploadSelection envelopes;
  private final Selection vaccines;

  /** Both labels may hold an envelope. */
  private final LongHashSet uploadedAddresses = new LongHashSet();

  private final byte[] item = new byte[CacheItem.MAX_BYTES];
  private int missingPosition;
  private int heldPosition;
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
    missingPosition = addEnvelopes(block, envelopes.missing(), missingPosition, this::addMissing);
    addVaccines(block, Integer.MAX_VALUE);
    if (missingPosition == envelopes.missing().getSize()) {
      heldPosition = addEnvelopes(block, envelopes.held(), heldPosition, this::addHeld);
    }
    return block;
  }

  /** Adds copies from {@code position} until one does not fit, and returns that one's position. */
  private static int addEnvelopes(
      BlockContent block, Selection selection, int position, EnvelopeWriter writer) {
    for (; position < selection.getSize(); position++) {
      CopyIndex index = selection.getIndex(position);
      int slot = selection.findSlot(position);
      if (slot != CopyIndex.ABSENT) {
        if (!block.canAddEnvelope(index.getLength(slot))) {
          break;
        }
        writer.writeEnvelope(block, index, slot);
      }
    }
    return position;
  }

  private void addMissing(BlockContent block, CopyIndex index, int slot) {
    Listing listing = visit.findListing(indexes::getListing, index, slot);
    // An entry of this upload may be the prefix of another address.
    boolean held =
        listing == Listing.HELD
            && indexes.findPosition(index.getAddress(slot)) != IndexTable.UPLOADED;
    if (!held && tryReadEnvelope(index, slot)) {
      if (listing == Listing.ABSENT) {
        node.counters().add(Counter.PAYLOAD_BYTES_RECEIVED, index.getLength(slot));
      }
      block.addEnvelope(
          item, visit.handleUpload(index, slot), index.hasFlag(slot, CopyIndex.URGENT));
      indexes.add(BlockFormat.toEntry(index.getAddress(slot)), IndexTable.UPLOADED);
      node.receiver().markSent(index, slot);
    }
  }

  /**
   * The listed block may be dropped before the recipient's visit, or hold another address with this
   * prefix. A new entry would hide its loss from the holders of heavier copies.
   */
  private void addHeld(BlockContent block, CopyIndex index, int slot) {
    if (tryReadEnvelope(index, slot)) {
      block.addUnlistedEnvelope(
          item, visit.handleUpload(index, slot), index.hasFlag(slot, CopyIndex.URGENT));
    }
  }

  /** Reads the envelope into {@link #item}, once for each address. */
  private boolean tryReadEnvelope(CopyIndex index, int slot) {
    long address = index.getAddress(slot);
    return !uploadedAddresses.contains(address)
        && node.copies().read(index, slot, item, 0) > 0
        && uploadedAddresses.add(address);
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
