package org.driftpost.core.encounter.relay;

import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.Round;

/** One end of a link between a phone and a blind relay. The same object serves each round. */
public interface RelaySession extends Round {
  /** Starts a round, in which this side's hello had {@code proof}. */
  void startRound(LinkProof proof);

  /** Applies what the link has changed for the node's other links. */
  default void commit() {}

  /** Returns whether the link must end, because its blocks were for another site or date. */
  default boolean hasLapsed() {
    return false;
  }

  /** Returns whether this node is the relay, and has had the upload of the phone's visit. */
  default boolean hasUpload() {
    return false;
  }
}
