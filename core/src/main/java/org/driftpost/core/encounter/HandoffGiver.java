package org.driftpost.core.encounter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.carry.HandoffLedger.Handoff;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.MalformedDataException;

/** The giver's side of an encounter's handoffs: steps 1 and 3. */
final class HandoffGiver {
  private final NodeParts node;
  private final Consumer<byte[]> answers;
  private final ArrayDeque<List<Handoff>> openBatches = new ArrayDeque<>();
  private List<Handoff> nextBatch = new ArrayList<>();
  private long nextHandoffId;

  HandoffGiver(NodeParts node, long firstHandoffId, Consumer<byte[]> answers) {
    this.node = node;
    this.answers = answers;
    nextHandoffId = firstHandoffId;
  }

  boolean hasOpenBatch() {
    return !openBatches.isEmpty();
  }

  boolean canReserve() {
    return openBatches.size() < Batch.MAX_OPEN_COUNT && nextBatch.size() < Batch.MAX_ITEM_COUNT;
  }

  /** Step 1: reserves copies for the next item of the batch that is being written. */
  void reserve(Label label, long address, int givenCount) {
    nextBatch.add(node.ledger().reserve(nextHandoffId++, label, address, givenCount));
  }

  /** Records that the batch with the reserved copies goes to the link now. */
  void handleBatchSent() {
    openBatches.add(nextBatch);
    nextBatch = new ArrayList<>();
  }

  /** Step 3: durably subtracts what the peer stored, and queues the confirmation. */
  void handleAcknowledgment(BatchAnswer stored) {
    List<Handoff> handoffs = openBatches.poll();
    if (handoffs == null) {
      throw new MalformedDataException("acknowledgment without an open batch");
    }
    int keptBits = 0;
    for (int item = 0; item < handoffs.size(); item++) {
      if (stored.isSet(item)) {
        keptBits |= node.ledger().subtract(handoffs.get(item)) ? 1 << item : 0;
      } else {
        node.ledger().releaseReservation(handoffs.get(item));
      }
    }
    node.committer().commit();
    answers.accept(new BatchAnswer(keptBits).encode(RecordKind.CONFIRMATION));
  }

  void close() {
    handleBatchSent();
    openBatches.forEach(handoffs -> handoffs.forEach(node.ledger()::releaseReservation));
    openBatches.clear();
  }
}
