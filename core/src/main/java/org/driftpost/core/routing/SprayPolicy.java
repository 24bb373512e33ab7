package org.driftpost.core.routing;

/** Binary spray-and-wait: half of the copies go to every peer, and the last copy stays. */
final class SprayPolicy implements HandoffPolicy {
  static final SprayPolicy INSTANCE = new SprayPolicy();

  private SprayPolicy() {}

  @Override
  public int getCopiesToGive(int destinationZone, int count, long remainingSeconds) {
    return count / 2;
  }
}
