package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.link.LinkProperties;

/**
 * Holds what a peer without the zone key has sent, applies it at points that do not depend on the
 * store, and then syncs whether or not any was for this node. An fsync for deliveries alone would
 * delay the next frame, and so identify the recipient. Deferring only the commit is not sufficient,
 * because any other link commits what is staged.
 */
public final class DeliveryQueue {
  /** One fsync covers a second of the link, but at most this many bytes. */
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  /** Bounds the number of queued records. */
  private static final int MIN_RECORD_BYTES = 64;

  private final NodeParts node;
  private final long batchBytes;
  private final List<Runnable> actions = new ArrayList<>();
  private long queuedBytes;

  public DeliveryQueue(NodeParts node, LinkProperties link) {
    this.node = node;
    batchBytes = Math.min(MAX_BATCH_BYTES, link.bytesPerSecond());
  }

  /** Queues {@code action}, and flushes if another record of that size would exceed the batch. */
  public void addRecord(int recordBytes, Runnable action) {
    actions.add(action);
    queuedBytes += Math.max(MIN_RECORD_BYTES, recordBytes);
    if (queuedBytes + recordBytes > batchBytes) {
      flush();
    }
  }

  /** Stages the queued records and their answers. The caller's next commit syncs. */
  public void flush() {
    if (actions.isEmpty()) {
      return;
    }
    List<Runnable> batch = new ArrayList<>(actions);
    actions.clear();
    queuedBytes = 0;
    // The host may close a link long after its last frame, and expiry is judged now.
    node.clock().update();
    node.receiver().runAutomaticTask(() -> batch.forEach(Runnable::run));
    // A later task would otherwise seal the answer to a handshake, with an fsync of its own.
    node.receiver().sealDueEnvelopes();
    node.committer().requestSync();
  }
}
