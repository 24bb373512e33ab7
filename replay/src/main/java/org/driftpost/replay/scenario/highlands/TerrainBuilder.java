package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.max;
import static java.lang.StrictMath.min;
import static java.lang.StrictMath.pow;
import static java.lang.StrictMath.round;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.replay.scenario.Sampler;

/** Grows districts and villages as random trees, and then adds trails that close cycles. */
final class TerrainBuilder {
  private static final int MIN_TOWN_SPACING_METRES = 21_000;
  private static final int MIN_VILLAGE_SPACING_METRES = 2_500;
  private static final int MIN_VILLAGES_PER_DISTRICT = 9;

  private final Region region;
  private final Sampler random;
  private final List<Settlement> towns = new ArrayList<>();

  TerrainBuilder(Region region) {
    this.region = region;
    random = region.random;
  }

  void build(double scale) {
    while (towns.size() < max(1, round(20 * scale))) {
      tryAddTown();
    }
    while (region.villages.size() < round(375 * scale)) {
      tryAddVillage();
    }
    // Every town has a relay, and a larger village is more likely to have one.
    double[] ranks =
        region.villages.stream()
            .mapToDouble(
                village ->
                    towns.contains(village) ? 1e9 : random.sampleLogNormal(village.weight, 1))
            .toArray();
    region.villages.stream()
        .sorted(Comparator.comparingDouble(village -> -ranks[village.index]))
        .limit(round(300 * scale))
        .forEach(region.relayVillages::add);
    region.villages.forEach(this::addShortcuts);
    region.districts.forEach(this::addBorderCrossings);
  }

  private void tryAddTown() {
    District parent = null;
    Point point = new Point(0, 0);
    if (!towns.isEmpty()) {
      parent = region.districts.get((int) (towns.size() * pow(random.nextDouble(), 3)));
      point =
          Point.sample(random, parent.getTown().center.point(), MIN_TOWN_SPACING_METRES, 30_000);
      if (Settlement.findNearest(towns, point).getDistance(point) < MIN_TOWN_SPACING_METRES) {
        return;
      }
    }
    District district = new District(towns.size(), parent);
    region.districts.add(district);
    towns.add(region.addVillage(district, point, random.sampleLogNormal(7, 0.35)));
  }

  private void tryAddVillage() {
    List<Settlement> villages = region.villages;
    District district =
        villages.size() < MIN_VILLAGES_PER_DISTRICT * towns.size()
            ? region.districts.get(villages.size() % towns.size())
            : random.pickFrom(villages).district;
    Point origin = random.pickFrom(district.villages).center.point();
    Point point = Point.sample(random, origin, MIN_VILLAGE_SPACING_METRES, 6_000);
    Settlement nearest = Settlement.findNearest(villages, point);
    if (nearest.getDistance(point) >= MIN_VILLAGE_SPACING_METRES
        && nearest.district == district
        && Settlement.findNearest(towns, point).district == district) {
      double weight = max(0.15, min(6, random.sampleLogNormal(1, 0.85)));
      region.addTrail(nearest, region.addVillage(district, point, weight));
    }
  }

  private void addShortcuts(Settlement village) {
    for (Settlement other : village.district.villages) {
      if (village.index < other.index
          && !village.trails.containsKey(other)
          && village.getDistance(other.center.point()) < 5_500
          && random.nextBoolean(0.35)) {
        region.addTrail(village, other);
      }
    }
  }

  private void addBorderCrossings(District district) {
    for (District other : region.districts.subList(0, district.index)) {
      Point otherTown = other.getTown().center.point();
      if (district.parent == other
          || (district.getTown().getDistance(otherTown) < 33_000 && random.nextBoolean(0.75))) {
        Settlement border = Settlement.findNearest(district.villages, otherTown);
        region.addTrail(border, Settlement.findNearest(other.villages, border.center.point()));
        district.neighbors.add(other);
        other.neighbors.add(district);
      }
    }
  }
}
