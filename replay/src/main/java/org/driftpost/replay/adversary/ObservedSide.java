package org.driftpost.replay.adversary;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.replay.engine.Participant;
import org.jspecify.annotations.Nullable;

/** A node's side of an encounter, unchanged. Subclasses log its frames or records. */
class ObservedSide implements Participant {
  /** Opens no link. */
  static final Participant SILENT = new ObservedSide(null);

  private final @Nullable Participant original;

  ObservedSide(@Nullable Participant original) {
    this.original = original;
  }

  @Override
  public @Nullable Encounter startEncounter(LinkProperties properties) {
    return original == null ? null : original.startEncounter(properties);
  }

  @Override
  public @Nullable Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length) {
    return original == null ? null : original.acceptEncounter(properties, frame, length);
  }
}
