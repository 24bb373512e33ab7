package org.driftpost.core.encounter;

import java.util.ArrayDeque;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.CountedRecords;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.HandoffLedger.Handoff;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.policy.Forwarding;
import org.driftpost.core.policy.RoutingPolicy;
import org.jspecify.annotations.Nullable;

/** The receiver's side of an encounter's handoffs: steps 2 and 4. */
final class HandoffReceiver {
  private final CopyStore copies;
  private final HandoffLedger ledger;
  private final RoutingPolicy policy;
  private final CopyReceiver receiver;
  private final Counters counters;

  /** An element is null for a declined item. */
  private final ArrayDeque<@Nullable Handoff[]> openBatches = new ArrayDeque<>();

  private long nextHandoffId;

  HandoffReceiver(
      CopyStore copies,
      HandoffLedger ledger,
      RoutingPolicy policy,
      CopyReceiver receiver,
      Counters counters,
      long firstHandoffId) {
    this.copies = copies;
    this.ledger = ledger;
    this.policy = policy;
    this.receiver = receiver;
    this.counters = counters;
    nextHandoffId = firstHandoffId;
  }

  /** Step 2: durably stores the admitted items, and returns the acknowledgment. */
  byte[] handleBatch(Batch batch, Forwarding forwarding) {
    if (openBatches.size() == Batch.MAX_OPEN_COUNT) {
      throw new MalformedDataException(
          "more than " + Batch.MAX_OPEN_COUNT + " unconfirmed batches");
    }
    @Nullable Handoff[] handoffs = new Handoff[batch.offsets().length];
    openBatches.add(handoffs);
    CopyIndex index = copies.getCopies(Label.LOCAL);
    int storedBits = 0;
    for (int item = 0; item < handoffs.length; item++) {
      int offset = batch.offsets()[item];
      // A recipient carries its own envelope like any other, so the giver learns nothing.
      receiver.deliverIfOwn(batch.buffer(), offset);
      Handoff handoff = admit(nextHandoffId++, batch, item);
      handoffs[item] = handoff;
      storedBits |= handoff == null ? 0 : 1 << item;
      int slot =
          handoff == null
              ? receiver.storeCached(batch.buffer(), offset, batch.getShare(item).weight())
              : index.find(handoff.address());
      if (slot != CopyIndex.ABSENT) {
        forwarding.handleReceived(index, slot, batch.getShare(item), batch.getHint(item));
      }
    }
    counters.add(Counter.ENVELOPES_DECLINED, handoffs.length - Integer.bitCount(storedBits));
    receiver.commit();
    return new BatchAnswer(storedBits).encode(RecordKind.ACKNOWLEDGMENT);
  }

  private @Nullable Handoff admit(long id, Batch batch, int item) {
    int offset = batch.offsets()[item];
    int length = Envelope.getLength(batch.buffer()[offset]);
    try {
      return batch.getGivenCount(item) > 0
              && receiver.isAdmissible(batch.buffer(), offset)
              && policy.reserveCounted(CountedRecords.getChargedBytes(length))
          ? ledger.addProvisional(id, batch.buffer(), offset, batch.getGivenCount(item))
          : null;
    } catch (RefusedException commitIsFull) {
      // A very small store cannot stage a whole batch beside its live records.
      return null;
    }
  }

  /** Step 4. It needs no commit of its own: losing it leaves the total within the bound. */
  void handleConfirmation(BatchAnswer giverKeptCopy) {
    @Nullable Handoff[] handoffs = openBatches.poll();
    if (handoffs == null) {
      throw new MalformedDataException("confirmation without an open batch");
    }
    for (int item = 0; item < handoffs.length; item++) {
      Handoff handoff = handoffs[item];
      if (handoff != null) {
        ledger.addRemainder(handoff, giverKeptCopy.isSet(item));
        receiver.handleChange();
      }
    }
  }

  void close() {
    for (@Nullable Handoff[] handoffs : openBatches) {
      for (Handoff handoff : handoffs) {
        if (handoff != null) {
          ledger.releaseProvisional(handoff);
        }
      }
    }
    openBatches.clear();
  }
}
