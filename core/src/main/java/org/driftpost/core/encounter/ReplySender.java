package org.driftpost.core.encounter;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Sends the envelopes that the peer's request or query has matched. The holder keeps its copies.
 */
final class ReplySender {
  private static final int MAX_PENDING_COUNT = 1024;

  private record Reply(CopyIndex index, long address) {}

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final ArrayDeque<Reply> pending = new ArrayDeque<>();

  ReplySender(CopyStore copies, CopyReceiver receiver) {
    this.copies = copies;
    this.receiver = receiver;
  }

  void add(CopyIndex index, long address) {
    if (pending.size() < MAX_PENDING_COUNT) {
      pending.add(new Reply(index, address));
    }
  }

  byte @Nullable [] pollRecord() {
    for (Reply reply; (reply = pending.poll()) != null; ) {
      int slot = reply.index.find(reply.address);
      byte[] record = new byte[1 + Envelope.MAX_BYTES];
      int length = slot == CopyIndex.ABSENT ? 0 : copies.read(reply.index, slot, record, 1);
      if (length > 0) {
        record[0] = RecordKind.REPLY;
        receiver.markSent(reply.index, slot);
        return Arrays.copyOf(record, 1 + length);
      }
    }
    return null;
  }
}
