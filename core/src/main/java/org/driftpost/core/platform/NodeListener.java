package org.driftpost.core.platform;

import java.util.function.Supplier;
import org.driftpost.core.model.HandoffStep;
import org.driftpost.core.model.RemovalReason;
import org.jspecify.annotations.Nullable;

/**
 * Receives a node's events, on the calling thread. A listener must not call the node. Events
 * precede the commit that makes them durable, and carry sensitive values that must not be logged.
 */
public interface NodeListener {
  NodeListener NONE = new NodeListener() {};

  /** The inbox, the outbox or the contact list changed. */
  default void onMessengerChanged() {}

  /** The network file names another release of the app, or the node now has all of it. */
  default void onReleaseChanged() {}

  /** A message was written to the inbox. */
  default void onMessageDelivered(long messageId) {}

  /** The node sealed one of its own messages, for the first time or as a re-send. */
  default void onEnvelopeCreated(long messageId, long address, int destinationZone) {}

  /** The node began to carry an envelope. Not called when the store is opened. */
  default void onEnvelopeStored(long address, int destinationZone) {}

  default void onEnvelopeRemoved(long address, RemovalReason reason) {}

  /** The loaded store has {@code count} copies of the envelope whose hash is {@code digest}. */
  default void onEnvelopeLoaded(long digest, int count) {}

  /**
   * The node staged a new {@code count} for an envelope, or 0 to remove it. The handoff step or the
   * removal that caused the change, if any, is reported next.
   */
  default void onCountChanged(long digest, int count) {}

  /** A step of a handoff of {@code givenCount} copies changed the node's count. */
  default void onHandoffStep(
      long handoffId, long address, HandoffStep step, int givenCount, int countChange) {}

  /** The preceding {@link HandoffStep#CAP} left {@code labelCount} copies under its label. */
  default void onCapApplied(int labelCount) {}

  /** The store was loaded. The changes since the last commit are either all there or all lost. */
  default void onStoreOpened() {}

  /** Every staged change so far is durable. */
  default void onCommitted() {}

  /** The node sent or received a plaintext record on the link with {@code handshakeHash}. */
  default void onRecord(
      byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {}

  /** Returns the next record to send. The fault simulator overrides it to make a node Byzantine. */
  default byte @Nullable [] pollRecord(Supplier<byte @Nullable []> source) {
    return source.get();
  }
}
