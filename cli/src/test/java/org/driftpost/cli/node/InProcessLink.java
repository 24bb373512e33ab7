package org.driftpost.cli.node;

import java.util.Objects;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;

/** A lossless link between two nodes of this process. */
public final class InProcessLink {
  private static final LinkProperties PROPERTIES = new LinkProperties(LinkKind.WIFI, 1200, 250_000);

  private InProcessLink() {}

  /** Runs the first round of an encounter, and closes it. */
  public static void runEncounter(Node first, Node second) {
    Encounter firstSide = Objects.requireNonNull(first.startEncounter(PROPERTIES));
    Encounter secondSide = Objects.requireNonNull(second.startEncounter(PROPERTIES));
    int frameCount;
    do {
      frameCount = moveFrames(firstSide, secondSide) + moveFrames(secondSide, firstSide);
    } while (frameCount > 0);
    firstSide.close();
    secondSide.close();
  }

  private static int moveFrames(Encounter source, Encounter target) {
    byte[] frame = new byte[PROPERTIES.mtuBytes()];
    int frameCount = 0;
    for (int length = source.pollTransmit(frame); length > 0; length = source.pollTransmit(frame)) {
      target.handleFrame(frame, length);
      frameCount++;
    }
    return frameCount;
  }
}
