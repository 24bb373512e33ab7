package org.driftpost.core.encounter;

import org.jspecify.annotations.Nullable;

/**
 * One encounter with one peer. After any call on the node or one of its encounters, the host calls
 * {@link #pollTransmit} whenever the link can take a frame, until it returns 0.
 */
public interface Encounter {
  /** Handles a frame from the link. A frame that is not authentic is ignored. */
  void handleFrame(byte[] frame, int length);

  /** Writes the next frame and returns its length, or 0 if there is nothing to send now. */
  int pollTransmit(byte[] frame);

  /** Returns the monotonic time at which {@link #handleTimeout} is due. */
  long getDeadlineMillis();

  void handleTimeout();

  /** Returns whether all is sent and acknowledged, and only a local change would bring more. */
  boolean isIdle();

  /** Returns whether the encounter has ended: by timeout, protocol error or {@link #close}. */
  boolean isClosed();

  /**
   * Returns a secret that only the two sides know, or null until the link is established. With it a
   * host on a channel without addresses recognizes a peer that it is already linked with.
   */
  default byte @Nullable [] deriveSessionKey() {
    return null;
  }

  /**
   * Returns a last frame if the node has ended all its encounters, or null. A host on a channel
   * that reports no close sends it, so that the peer can link again before its timeout.
   */
  default byte @Nullable [] getCloseFrame() {
    return null;
  }

  /** Releases the encounter's reservations. The host calls it when the link is gone. */
  void close();
}
