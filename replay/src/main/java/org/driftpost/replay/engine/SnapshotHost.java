package org.driftpost.replay.engine;

import java.util.concurrent.CompletableFuture;

/**
 * Stores and passes the snapshots of a {@link Shard}'s nodes. Thread-safe. No method waits for the
 * network. After a failure, which the host reports, a future may never complete.
 */
public interface SnapshotHost {
  /** Returns whether the {@code nodeCount} nodes are to be saved at the start of {@code period}. */
  boolean beginCheckpoint(int period, int nodeCount);

  /** Completes when there is memory for one call of {@link #saveSnapshot} or {@link #sendNode}. */
  CompletableFuture<Boolean> reserveTransfer();

  void saveSnapshot(int period, int node, Snapshot snapshot);

  /** Completes with the snapshot from which {@code node} starts. */
  CompletableFuture<byte[]> fetchSnapshot(int node);

  void sendNode(int worker, int node, byte[] snapshot);

  /** Completes with the next snapshot of {@code node} that another worker sends. */
  CompletableFuture<byte[]> receiveNode(int node);
}
