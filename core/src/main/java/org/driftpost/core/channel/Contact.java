package org.driftpost.core.channel;

import org.jspecify.annotations.Nullable;

/**
 * A contact. {@code safetyNumber} is null until the peer's static key is known. {@code
 * introducedBy} names the contact who chose this one's name and vouched for its key, or is null.
 */
public record Contact(
    String name, State state, @Nullable String safetyNumber, @Nullable String introducedBy) {
  /** The progress of the channel's handshake. */
  public enum State {
    INVITED,
    CONNECTING,
    ESTABLISHED
  }
}
