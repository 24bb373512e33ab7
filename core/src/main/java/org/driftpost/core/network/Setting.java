package org.driftpost.core.network;

/** The tunable values of a network. The network file overrides a default by lower-case name. */
public enum Setting {
  // Zones.

  /** The fewest workers in a zone, among whom a recipient hides. */
  MIN_ZONE_POPULATION(100, 1, 1e9),

  // Channels.

  /** 1 to send receipts and re-sends; 0 to compare with published spray-and-wait. */
  RECEIPTS(1, 0, 1),

  // Routing.

  /** The copies with which an envelope starts. */
  INITIAL_COPIES(16, 1, 255),

  /** The UTC hour at which workers are asleep. A phone's zone at this hour becomes its home. */
  NIGHT_HOUR_UTC(2, 0, 23),

  /** The share of a phone's claims that name a random adjoining zone. */
  RANDOM_CLAIM_SHARE(0.02, 0, 1),

  // Encounters.

  /** Scales every privacy delay. 0 also lifts the request limits, as in an ad hoc network. */
  PRIVACY_DELAY_SECONDS(4 * 3600, 0, 24 * 3600);

  final double defaultValue;
  final double minimum;
  final double maximum;

  Setting(double defaultValue, double minimum, double maximum) {
    this.defaultValue = defaultValue;
    this.minimum = minimum;
    this.maximum = maximum;
  }
}
