package org.driftpost.replay.scenario.highlands;

/** An area in which phones are in range of each other. It belongs to {@code village}. */
record Venue(int index, VenueType type, Settlement village, Point point) {
  /** The index for a phone that is between two venues, or whose radio is off. */
  static final int NONE = 0;

  enum VenueType {
    CENTER(0.80),
    HAMLET(0.52),
    WORK_SITE(0.80),
    CAMP(0.62),
    PATH(0.45);

    /** The chance that a phone starts an encounter in a daytime slot. */
    final double encounterProbability;

    VenueType(double encounterProbability) {
      this.encounterProbability = encounterProbability;
    }
  }
}
