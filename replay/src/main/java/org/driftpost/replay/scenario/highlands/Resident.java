package org.driftpost.replay.scenario.highlands;

import java.util.BitSet;
import java.util.List;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.NodeRow;
import org.jspecify.annotations.Nullable;

/** A phone and its owner. Compared by identity. */
final class Resident {
  enum Occupation {
    WORKER,
    WALKER,
    SUPERVISOR,
    DISPATCHER,
    CREW,
    SUPPLIER
  }

  final int node;
  final Venue hamlet;
  final Point home;
  final Settlement nearestRelay;
  final List<Resident> household;
  final BitSet poweredSlots = new BitSet();
  Occupation occupation = Occupation.WORKER;
  @Nullable Team team;
  @Nullable Venue suppliedCamp;

  /** The index of the phone's venue in each slot; empty until the week is planned. */
  char[] venueIndexes = {};

  Resident(int node, Venue hamlet, Point home, Settlement nearestRelay, List<Resident> household) {
    this.node = node;
    this.hamlet = hamlet;
    this.home = home;
    this.nearestRelay = nearestRelay;
    this.household = household;
  }

  District getDistrict() {
    return hamlet.village().district;
  }

  NodeRow toRow(DeviceKind kind, long storageBytes) {
    return new NodeRow(kind, storageBytes, getDistrict().index, home.toPosition(), "");
  }

  static List<Resident> filter(List<Resident> residents, Occupation occupation) {
    return residents.stream().filter(resident -> resident.occupation == occupation).toList();
  }
}
