package org.driftpost.core.channel.direct;

import org.jspecify.annotations.Nullable;

/** Direct delivery between two contacts who meet, for one round of one encounter. */
public interface DirectExchange {
  /**
   * Returns the next opaque record for the peer's exchange, or null until one of the peer's has
   * arrived. Records have at most 2,400 bytes.
   */
  byte @Nullable [] pollRecord();

  /** Handles a record of the peer's exchange, and commits what it delivers. */
  void handleRecord(byte[] buffer, int offset, int length);
}
