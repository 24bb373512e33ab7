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

  /** Notes the end of an encounter whose two sides ran here. */
  void recordEncounter(Event.EncounterSlice slice);

  /** Notes the end of the side of {@code node}, whose peer ran elsewhere. */
  void recordRemoteSide(Event.EncounterSlice slice, int node);

  SnapshotHost getSnapshotHost();
}
