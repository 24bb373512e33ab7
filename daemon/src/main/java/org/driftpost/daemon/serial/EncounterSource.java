package org.driftpost.daemon.serial;

import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** The two methods of {@link Node} that a radio channel uses. */
interface EncounterSource {
  byte[] createBeacon();

  @Nullable Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length);

  static EncounterSource of(Node node) {
    return new EncounterSource() {
      @Override
      public byte[] createBeacon() {
        return node.createBeacon();
      }

      @Override
      public @Nullable Encounter acceptEncounter(
          LinkProperties properties, byte[] frame, int length) {
        return node.acceptEncounter(properties, frame, length);
      }
    };
  }
}
