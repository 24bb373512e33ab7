package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.policy.Forwarding;

/** Both directions of an encounter's handoffs, which may outlast the round that began them. */
final class Handoffs {
  final HandoffGiver giver;
  private final HandoffReceiver receiver;
  private final Consumer<byte[]> answers;

  Handoffs(HandoffGiver giver, HandoffReceiver receiver, Consumer<byte[]> answers) {
    this.giver = giver;
    this.receiver = receiver;
    this.answers = answers;
  }

  void handleBatch(Batch batch, Forwarding forwarding) {
    answers.accept(receiver.handleBatch(batch, forwarding));
  }

  void handleAcknowledgment(ByteBuffer body) {
    answers.accept(giver.handleAcknowledgment(BatchAnswer.decode(body)));
  }

  void handleConfirmation(ByteBuffer body) {
    receiver.handleConfirmation(BatchAnswer.decode(body));
  }

  void close() {
    giver.close();
    receiver.close();
  }
}
