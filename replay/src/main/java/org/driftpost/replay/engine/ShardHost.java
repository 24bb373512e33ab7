package org.driftpost.replay.engine;

import java.util.function.Supplier;

/** What a {@link Shard} needs from the other processes of a replay. Called from several threads. */
public interface ShardHost {
  /** Queues a turn for the process that hosts {@code peer}. */
  void sendTurn(int peer, long meetingId, Turn turn);

  /** Sends the queued turns: at once if the calling thread is {@code idle}, else soon. */
  void flushTurns(boolean idle);

  /** Offers the state of {@code node} at the start of {@code period} for a checkpoint. */
  void saveSnapshot(int period, int node, Supplier<byte[]> snapshot);

  byte[] loadSnapshot(int period, int node);
}
