package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CountedRecords;
import org.driftpost.core.carry.HandoffLedger.Handoff;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** The receiver's side of an encounter's handoffs: steps 2 and 4. */
final class HandoffReceiver {
  private final NodeParts node;
  private final Consumer<byte[]> answers;

  /** An element is null for a declined item. */
  private final ArrayDeque<@Nullable Handoff[]> openBatches = new ArrayDeque<>();

  private final LongArrayList declinedAddresses = new LongArrayList(0);
  private long nextHandoffId;

  HandoffReceiver(NodeParts node, long firstHandoffId, Consumer<byte[]> answers) {
    this.node = node;
    this.answers = answers;
    nextHandoffId = firstHandoffId;
  }

  /** Step 2: durably stores the admitted items, and queues the acknowledgment. */
  void handleBatch(Batch batch, Forwarding forwarding) {
    @Nullable Handoff[] handoffs = openBatch(batch);
    int storedBits = 0;
    for (int item = 0; item < handoffs.length; item++) {
      // A recipient carries its own envelope like any other, so the giver learns nothing.
      node.receiver().deliverIfOwn(batch.buffer(), batch.offsets()[item]);
      handoffs[item] = admit(nextHandoffId++, batch, item);
      storedBits |= handoffs[item] == null ? 0 : 1 << item;
      storeCopy(batch, item, forwarding);
    }
    reportDeclined();
    node.counters().add(Counter.ENVELOPES_DECLINED, handoffs.length - Integer.bitCount(storedBits));
    node.committer().commit();
    answers.accept(new BatchAnswer(storedBits).encode(RecordKind.ACKNOWLEDGMENT));
  }

  /** Step 2 without a count: acknowledges no item, whatever the store holds. */
  void declineBatch(Batch batch) {
    int itemCount = openBatch(batch).length;
    nextHandoffId += itemCount;
    node.counters().add(Counter.ENVELOPES_DECLINED, itemCount);
    answers.accept(new BatchAnswer(0).encode(RecordKind.ACKNOWLEDGMENT));
  }

  private @Nullable Handoff[] openBatch(Batch batch) {
    if (openBatches.size() == Batch.MAX_OPEN_COUNT) {
      throw new MalformedDataException(
          "more than " + Batch.MAX_OPEN_COUNT + " unconfirmed batches");
    }
    @Nullable Handoff[] handoffs = new Handoff[batch.offsets().length];
    openBatches.add(handoffs);
    return handoffs;
  }

  /** Delivers and stores cache copies. */
  void handleCopies(Batch batch, Forwarding forwarding) {
    long[] addresses = new long[batch.offsets().length];
    Arrays.setAll(addresses, item -> Envelope.getAddress(batch.buffer(), batch.offsets()[item]));
    node.copies().prefetchAddresses(addresses);

    // Nearly all are for others, and a loop of lookups alone overlaps their cache misses.
    int expectedItem = node.endpoint().findFirstExpected(addresses, 0);
    for (int item = 0; item < addresses.length; item++) {
      if (item == expectedItem) {
        node.receiver().deliverIfOwn(batch.buffer(), batch.offsets()[item]);
        expectedItem = node.endpoint().findFirstExpected(addresses, item + 1);
      }
      storeCopy(batch, item, forwarding);
    }
    reportDeclined();
  }

  /** Gives the item's share to its local copy, which is a new cache copy if there is none. */
  private void storeCopy(Batch batch, int item, Forwarding forwarding) {
    Share share = batch.getShare(item);
    int offset = batch.offsets()[item];
    int slot =
        forwarding.disclosure().carriedCopies()
            ? node.receiver().storeCached(batch.buffer(), offset, share.weight())
            : node.receiver().storeUntrusted(batch.buffer(), offset, share.weight());
    if (slot != CopyIndex.ABSENT) {
      forwarding.handleReceived(
          node.copies().getCopies(Label.LOCAL), slot, share, batch.getHint(item));
    } else if (forwarding.reportsDeclined()) {
      declinedAddresses.add(Envelope.getAddress(batch.buffer(), offset));
    }
  }

  /** Lets the giver take back the shares of the copies that were not stored. */
  private void reportDeclined() {
    if (!declinedAddresses.isEmpty()) {
      answers.accept(RecordKind.createLongRecord(RecordKind.DECLINED, declinedAddresses.toArray()));
      declinedAddresses.clear();
    }
  }

  private @Nullable Handoff admit(long id, Batch batch, int item) {
    int offset = batch.offsets()[item];
    int length = Envelope.getLength(batch.buffer()[offset]);
    try {
      return batch.getGivenCount(item) > 0
              && node.receiver().isAdmissible(batch.buffer(), offset)
              && node.policy().reserveCounted(CountedRecords.getChargedBytes(length))
          ? node.ledger().addProvisional(id, batch.buffer(), offset, batch.getGivenCount(item))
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
        node.ledger()
            .addRemainder(
                handoff, giverKeptCopy.isSet(item), node.policy().getCopyRules().caching());
        node.receiver().handleChange();
      }
    }
  }

  void close() {
    openBatches.stream()
        .flatMap(Arrays::stream)
        .filter(Objects::nonNull)
        .forEach(node.ledger()::releaseProvisional);
    openBatches.clear();
  }
}
