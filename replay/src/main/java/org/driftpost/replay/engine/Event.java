package org.driftpost.replay.engine;

import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.LinkType;
import org.jspecify.annotations.Nullable;

/** One step of a replay. Each node takes its events in the order of the stream. */
public sealed interface Event {
  /** Returns the start, in seconds from the start of the scenario. */
  int timeSeconds();

  /** Returns the node that acts; in an encounter, the initiator. */
  int node();

  /**
   * An encounter, or a slice of a long one.
   *
   * @param id the index among all encounters of the stream
   * @param airtimeMillis the duration, less the share that overlapping encounters take
   * @param nodeCrashes whether a fault of {@code node} ends the encounter
   * @param peerCrashes whether a fault of {@code peer} ends the encounter
   */
  record EncounterSlice(
      long id,
      int timeSeconds,
      int airtimeMillis,
      int node,
      int peer,
      LinkType link,
      @Nullable Position position,
      boolean nodeCrashes,
      boolean peerCrashes)
      implements Event {}

  /**
   * Row {@code message} of messages.csv.
   *
   * @param listRow the row that sends this row's text to the sender's whole list, or {@link
   *     #NO_LIST}
   */
  record Send(int message, int timeSeconds, int node, int recipient, int sizeBytes, int listRow)
      implements Event {
    public static final int NO_LIST = -1;
  }

  /** A power loss. The node restarts at once unless it is {@code destroyed}. */
  record PowerLoss(int timeSeconds, int node, boolean destroyed) implements Event {}
}
