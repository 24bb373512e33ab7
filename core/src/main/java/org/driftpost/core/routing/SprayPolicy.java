package org.driftpost.core.routing;

/** Binary spray-and-wait: half of the copies go to every peer, and the last copy stays. */
final class SprayPolicy implements HandoffPolicy {
  static final SprayPolicy INSTANCE = new SprayPolicy();

  private SprayPolicy() {}

  @Override
  public double getPriority(int destinationZone) {
    return 1;
  }

  @Override
  public int getCopiesToGive(
      int destinationZone, int count, long heldSeconds, long remainingSeconds) {
    return count / 2;
  }
}
