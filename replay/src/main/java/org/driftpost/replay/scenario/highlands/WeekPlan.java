package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.ceil;
import static java.lang.StrictMath.min;
import static java.lang.StrictMath.round;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.isMonsoon;

import java.util.Arrays;
import org.driftpost.replay.scenario.highlands.Settlement.Trail;

/** One traveller's venue in each slot, planned in time order. Slots after the week are dropped. */
final class WeekPlan {
  /** In a straight line, 3.2 km/h. */
  static final double WALKING_METRES_PER_SLOT = 270;

  /** In a straight line, 19 km/h. */
  private static final double DRIVING_METRES_PER_SLOT = 1_580;

  final char[] venueIndexes = new char[SLOT_COUNT];
  private final Region region;
  private int slot;
  private Venue venue;

  WeekPlan(Region region, Venue start) {
    this.region = region;
    venue = start;
  }

  /** Returns the first slot that is not planned yet. */
  int getSlot() {
    return slot;
  }

  Settlement getVillage() {
    return venue.village();
  }

  void waitUntil(int endSlot) {
    appendSlots(venue.index(), endSlot - slot);
  }

  void visit(Venue target, int slotCount) {
    walkTo(target);
    waitUntil(slot + slotCount);
  }

  void walkTo(Venue target) {
    moveTo(target, false);
  }

  /** Follows the shortest path, and drives on its paved trails if {@code motorized}. */
  void moveTo(Venue target, boolean motorized) {
    if (getVillage() != target.village()) {
      walkStraight(getVillage().center);
    }
    while (getVillage() != target.village()) {
      followTrail(region.getNextHop(getVillage(), target.village()), motorized);
    }
    walkStraight(target);
  }

  void ride(Vehicle vehicle, Vehicle.Journey journey) {
    walkTo(journey.origin().center);
    waitUntil(journey.startSlot());
    while (slot < min(journey.endSlot(), SLOT_COUNT)) {
      appendSlots(vehicle.plan().venueIndexes[slot], 1);
    }
    venue = journey.terminus().center;
  }

  /** Goes from the center of the current village to that of {@code neighbor}. */
  void followTrail(Settlement neighbor, boolean motorized) {
    Trail trail = getVillage().getTrail(neighbor);
    boolean driving = motorized && trail.paved;
    double meanSlots =
        trail.lengthMetres / (driving ? DRIVING_METRES_PER_SLOT : WALKING_METRES_PER_SLOT);
    if (isMonsoon(slot) && (trail.slowed || trail.cut)) {
      meanSlots *= driving ? 3 : 1.5;
    }
    int slotCount = (int) ceil(meanSlots * region.random.nextDouble(0.9, 1.2));
    for (int step = 0; step < slotCount; step++) {
      int segment = (int) ((step + 0.5) * Trail.SEGMENT_COUNT / slotCount);
      boolean reversed = getVillage().index > neighbor.index;
      appendSlots(
          trail.firstVenueIndex + (reversed ? Trail.SEGMENT_COUNT - 1 - segment : segment), 1);
    }
    venue = neighbor.center;
    appendSlots(venue.index(), driving ? region.random.nextInt(1, 3) : 1);
  }

  private void walkStraight(Venue target) {
    appendSlots(
        Venue.NONE,
        (int) round(venue.point().getDistance(target.point()) / WALKING_METRES_PER_SLOT));
    venue = target;
  }

  private void appendSlots(int venueIndex, int count) {
    if (count > 0) {
      Arrays.fill(
          venueIndexes, min(slot, SLOT_COUNT), min(slot + count, SLOT_COUNT), (char) venueIndex);
      slot += count;
    }
  }
}
