package org.driftpost.replay.scenario.highlands;

import java.util.List;

/** A bus or a jeep, with the journeys that it makes in the week. */
record Vehicle(WeekPlan plan, List<Journey> journeys) {
  record Journey(Settlement origin, Settlement terminus, int startSlot, int endSlot) {}
}
