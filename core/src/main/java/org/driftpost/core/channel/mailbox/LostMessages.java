package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.store.RecordType;

/**
 * The messages that a lost disk of this node has acknowledged, and so may have handed out, as their
 * authors have reported. Every method only stages.
 */
public final class LostMessages {
  private static final int VERSION = 1;

  /** {@code shortIds} holds the low 32 bits of first IDs. */
  private record Batch(int recordId, long deviceHash, long expirySeconds, int[] shortIds) {}

  private final ChannelStore store;
  private final List<Batch> batches = new ArrayList<>(0);

  LostMessages(ChannelStore store) {
    this.store = store;
    store.forEach(RecordType.LOST_MESSAGES, this::loadBatch);
  }

  private void loadBatch(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    batches.add(
        new Batch(recordId, input.getLong(), Fields.getSeconds(input), Fields.getIntList(input)));
  }

  /** Adds at most 255 IDs. The caller has reserved space. */
  public void addBatch(long deviceHash, int[] shortIds, long nowSeconds) {
    long expirySeconds = nowSeconds + Origin.MAX_AGE_SECONDS;
    byte[] body =
        Fields.encode(
            output ->
                Fields.putIntList(
                    output.put((byte) VERSION).putLong(deviceHash).putInt((int) expirySeconds),
                    shortIds));
    int recordId = store.put(-1, RecordType.LOST_MESSAGES, body, 0);
    batches.add(new Batch(recordId, deviceHash, expirySeconds, shortIds));
  }

  public boolean contains(long deviceHash, long firstId) {
    for (Batch batch : batches) {
      if (batch.deviceHash() == deviceHash
          && org.bouncycastle.util.Arrays.contains(batch.shortIds(), (int) firstId)) {
        return true;
      }
    }
    return false;
  }

  void removeExpired(long confirmedSeconds) {
    for (Batch batch : new ArrayList<>(batches)) {
      if (batch.expirySeconds() <= confirmedSeconds) {
        store.records.remove(batch.recordId());
        batches.remove(batch);
      }
    }
  }
}
