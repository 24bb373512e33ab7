package org.driftpost.core.encounter;

import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/** A side protocol of an encounter, with opaque records of its own. */
public interface Extension {
  /** Creates the extension for one encounter, once the peer's role is known. */
  interface Factory {
    Extension create(byte[] handshakeHash, boolean initiator, Role peerRole);
  }

  /** Returns the next record for the peer's extension, or null. */
  byte @Nullable [] pollRecord();

  /** Returns whether the peer may end the encounter on receiving {@code record}. */
  default boolean mayEndEncounter(byte[] record) {
    return false;
  }

  /**
   * Handles a record of the peer's extension. {@link MalformedDataException} ends the encounter.
   */
  void handleRecord(byte[] buffer, int offset, int length);
}
