package org.driftpost.replay.engine;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** What runs one side of one encounter: the node itself, or an {@link EncounterHook}'s stand-in. */
public interface Participant {
  /** Called on the initiator, once. */
  @Nullable Encounter startEncounter(LinkProperties properties);

  /** Called on the other side for each frame, until it returns an encounter. */
  @Nullable Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length);

  /** Receives the length of each frame that this side sends or receives. */
  default void handleFrame(boolean sent, int length) {}

  /** Receives each plaintext record that the real node sends or receives in this encounter. */
  default void handleRecord(
      byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {}

  /** Called once, after the encounter is closed or cut. */
  default void handleEnd() {}
}
