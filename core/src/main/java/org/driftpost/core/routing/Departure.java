package org.driftpost.core.routing;

/** How soon a phone expects to leave its zone. The ordinal is the code in a claim. */
enum Departure {
  LATER(0.2f, 0.015f),
  WITHIN_HOURS(0.8f, 0.1f),
  IMMINENT(1, 0.25f);

  private static final int IMMINENT_SECONDS = MovementHistory.HOUR_SECONDS;
  private static final int WITHIN_HOURS_SECONDS = 4 * MovementHistory.HOUR_SECONDS;

  /** The utility of a certain move toward the destination. A phone that stays has utility 0. */
  final float reward;

  /** The utility lost by a certain move in any other direction. */
  final float penalty;

  Departure(float reward, float penalty) {
    this.reward = reward;
    this.penalty = penalty;
  }

  static Departure fromDelay(long delaySeconds) {
    if (delaySeconds < IMMINENT_SECONDS) {
      return IMMINENT;
    }
    return delaySeconds < WITHIN_HOURS_SECONDS ? WITHIN_HOURS : LATER;
  }
}
