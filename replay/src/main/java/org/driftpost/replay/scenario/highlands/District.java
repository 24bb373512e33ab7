package org.driftpost.replay.scenario.highlands;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A town and its villages; an area of the scenario. Compared by identity. */
final class District {
  final int index;

  /** The next district on the road to district 0. */
  final @Nullable District parent;

  final List<Settlement> villages = new ArrayList<>();
  final List<Resident> residents = new ArrayList<>();
  final List<Venue> camps = new ArrayList<>();
  final List<District> neighbors = new ArrayList<>();

  /** The vehicles that run from the town to another district. */
  final List<Vehicle> buses = new ArrayList<>();

  District(int index, @Nullable District parent) {
    this.index = index;
    this.parent = parent;
  }

  Settlement getTown() {
    return villages.get(0);
  }
}
