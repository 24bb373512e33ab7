package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.LongHashSet;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.policy.RelayVisit;

/** Keeps what the phone chooses from the blocks of one round. The relay learns nothing of it. */
final class Downloader {
  private static final int MAX_VACCINE_COUNT = 1 << 16;

  private final NodeParts node;
  private final RelayVisit visit;

  /** The newest blocks come first, so a vaccine precedes its envelope. */
  private final LongHashSet vaccinatedAddresses = new LongHashSet();

  Downloader(NodeParts node, RelayVisit visit) {
    this.node = node;
    this.visit = visit;
  }

  /** Handles the {@code content} of a block that {@code streamCount} phones have had before. */
  void handleBlock(byte[] content, int streamCount) {
    // Otherwise another link's next round would show whether this phone had uploaded the block.
    node.receiver().handleChange();
    BlockContent.forEachItem(
        content,
        (offset, weight, urgent) ->
            handleEnvelope(
                content, offset, RelayVisit.getStreamedWeight(weight, streamCount), urgent),
        offset -> handleVaccine(content, offset));
  }

  /** Handles an envelope of the relay itself, whose weight the relay must not choose. */
  void handleReport(byte[] buffer, int offset) {
    node.receiver().deliverIfOwn(buffer, offset);
    CopyIndex index = node.copies().getCopies(Label.LOCAL);
    if (!index.contains(Envelope.getAddress(buffer, offset))) {
      int slot = node.receiver().storeUntrusted(buffer, offset, 0);
      if (slot != CopyIndex.ABSENT) {
        index.setWeight(slot, RelayVisit.REPORT_WEIGHT);
      }
    }
  }

  private void handleEnvelope(byte[] content, int offset, float weight, boolean urgent) {
    node.receiver().deliverIfOwn(content, offset);
    long address = Envelope.getAddress(content, offset);
    CopyIndex index = node.copies().getCopies(Label.LOCAL);
    int slot = index.find(address);
    CopyIndex privateCopies = node.copies().getCopies(Label.PRIVATE);
    int privateSlot = slot == CopyIndex.ABSENT ? privateCopies.find(address) : CopyIndex.ABSENT;
    if (privateSlot != CopyIndex.ABSENT
        && !privateCopies.hasFlag(privateSlot, CopyIndex.QUARANTINED)) {
      // A second copy would give what the phone has brought a new weight in every stay.
      index = privateCopies;
      slot = privateSlot;
    } else if (slot == CopyIndex.ABSENT
        && !isVaccinated(address)
        && node.receiver().isAdmissible(content, offset)
        && visit.isWorthKeeping(content, offset, weight)) {
      slot = node.receiver().storeCached(content, offset, weight);
      if (slot != CopyIndex.ABSENT) {
        index.setWeight(slot, weight);
      }
    }
    if (slot != CopyIndex.ABSENT) {
      visit.markAtRelay(index, slot);
      if (urgent) {
        node.copies().markUrgent(index, slot);
      }
    }
  }

  /** A recipient stores its own envelope like any other, until it has released the vaccine. */
  private boolean isVaccinated(long address) {
    CopyIndex vaccines = node.copies().getVaccines(Label.PRIVATE);
    int slot = vaccines.find(address);
    return vaccinatedAddresses.contains(address)
        || (slot != CopyIndex.ABSENT && !vaccines.hasFlag(slot, CopyIndex.DELAYED));
  }

  private void handleVaccine(byte[] content, int offset) {
    long address = Vaccine.computeAddress(content, offset);
    if (vaccinatedAddresses.size() < MAX_VACCINE_COUNT) {
      vaccinatedAddresses.add(address);
    }
    for (Label label : Label.VALUES) {
      if (node.copies().getCopies(label).contains(address)) {
        node.receiver().applyVaccine(content, offset);
      }
      CopyIndex vaccines = node.copies().getVaccines(label);
      int slot = vaccines.find(address);
      if (slot != CopyIndex.ABSENT) {
        vaccines.setFlag(slot, CopyIndex.AT_RELAY, true);
      }
    }
  }
}
