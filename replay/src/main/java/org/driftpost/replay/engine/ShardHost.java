package org.driftpost.replay.engine;

import java.util.concurrent.Executor;

/** What a {@link Shard} needs from the other processes of a replay. Called from several threads. */
public interface ShardHost {
  /** Returns the network thread, on which a shard with one thread runs its nodes. */
  Executor getEventLoop();

  /** Queues a turn for {@code worker}. */
  void sendTurn(int worker, Event.EncounterSlice slice, Turn turn);

  /** Sends the queued turns that are due: all of them if the calling thread is {@code idle}. */
  void flushTurns(boolean idle);

  /**
   * Notes the end of the side of {@code node}, which is {@code remote} if its peer ran elsewhere.
   */
  void recordSide(Event.EncounterSlice slice, int node, boolean remote);

  SnapshotHost getSnapshotHost();
}
