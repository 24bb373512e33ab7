package org.driftpost.replay.scenario;

/** How far apart the homes of a sender and a recipient are. */
public enum MessageRange {
  SAME_VILLAGE,
  SAME_AREA,
  OTHER_AREA
}
