package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import org.driftpost.core.encounter.wire.Revision;
import org.jspecify.annotations.Nullable;

/** One side's pass over everything that two nodes have for each other. */
public interface Round {
  /** For a peer that proved nothing and is no relay, or is a relay like this node. */
  Round EMPTY = new Round() {};

  /** Handles a record of the round, and ignores a kind that has no place in it. */
  default void handleRecord(byte kind, ByteBuffer body) {}

  /** Handles an own record that the peer had not acknowledged when the link ended. */
  default void handleLostRecord(byte kind, ByteBuffer body) {}

  /** Returns the records that both sides read, as far as they have stated that. */
  default Revision getRevision() {
    return Revision.BASE;
  }

  /** Notes that the peer has nothing more to start in this round. */
  default void handlePeerEnd() {}

  /** Returns the next record that the peer waits for, or that may complete a delivery. */
  default byte @Nullable [] pollUrgent() {
    return null;
  }

  default byte @Nullable [] pollBulk() {
    return null;
  }

  /** Returns whether this side has nothing more to start, once both polls return null. */
  default boolean isComplete() {
    return true;
  }
}
