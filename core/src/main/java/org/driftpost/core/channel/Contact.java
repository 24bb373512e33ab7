package org.driftpost.core.channel;

import org.jspecify.annotations.Nullable;

/** A contact. {@code safetyNumber} is null until the peer's static key is known. */
public record Contact(String name, State state, @Nullable String safetyNumber) {
  /** The progress of the channel's handshake. */
  public enum State {
    INVITED,
    CONNECTING,
    ESTABLISHED
  }
}
