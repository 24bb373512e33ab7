package org.driftpost.replay.scenario.highlands;

import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;

import com.carrotsearch.hppc.BitMixer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.scenario.PathFinder;
import org.driftpost.replay.scenario.Sampler;

/** The map and the people, as the stages of the generator fill them in. */
final class Region {
  /** Added to a trail between districts, so that local paths stay inside theirs. */
  private static final double BORDER_PENALTY_METRES = 1e5;

  final Sampler random;
  final List<District> districts = new ArrayList<>();
  final List<Settlement> villages = new ArrayList<>();
  final List<Settlement> relayVillages = new ArrayList<>();
  final List<Resident> residents = new ArrayList<>();

  /** The venue with index i is at i - 1. */
  final List<Venue> venues = new ArrayList<>();

  /** Whether residents go to other villages of their own accord, for work and errands. */
  boolean casualTravel = true;

  private final long seed;
  private final PathFinder paths = new PathFinder();

  Region(long seed) {
    random = new Sampler(new SplittableRandom(seed));
    this.seed = seed;
  }

  /** Makes the following draws depend only on the seed and {@code key}. */
  void restartRandom(long key) {
    random.source = new SplittableRandom(BitMixer.mix64(seed) + key);
  }

  Venue addVenue(Venue.VenueType type, Settlement village, Point point) {
    if (venues.size() == Character.MAX_VALUE) {
      throw new RefusedException("the map has over " + venues.size() + " hamlets, sites and paths");
    }
    Venue venue = new Venue(venues.size() + 1, type, village, point);
    venues.add(venue);
    return venue;
  }

  /** Every seventh village of a district, starting with its town, has a market. */
  Settlement addVillage(District district, Point point, double weight) {
    Settlement village = new Settlement();
    village.index = villages.size();
    village.district = district;
    village.weight = weight;
    village.center = addVenue(Venue.VenueType.CENTER, village, point);
    if (district.villages.size() % 7 == 0) {
      village.marketDay = random.nextInt(DAY_COUNT);
    }
    villages.add(village);
    district.villages.add(village);
    return village;
  }

  Settlement.Trail addTrail(Settlement first, Settlement second) {
    Point from = (first.index < second.index ? first : second).center.point();
    Point to = (first.index < second.index ? second : first).center.point();
    Settlement.Trail trail = new Settlement.Trail();
    trail.lengthMetres = from.getDistance(to) * random.nextDouble(1, 1.4);
    trail.firstVenueIndex = venues.size() + 1;
    for (int segment = 0; segment < Settlement.Trail.SEGMENT_COUNT; segment++) {
      double share = (segment + 0.5) / Settlement.Trail.SEGMENT_COUNT;
      Point point =
          new Point(from.x() + share * (to.x() - from.x()), from.y() + share * (to.y() - from.y()));
      addVenue(Venue.VenueType.PATH, Settlement.findNearest(List.of(first, second), point), point);
    }
    first.trails.put(second, trail);
    second.trails.put(first, trail);
    double penaltyMetres = first.district == second.district ? 0 : BORDER_PENALTY_METRES;
    paths.addEdge(first.index, second.index, trail.lengthMetres + penaltyMetres);
    return trail;
  }

  double getPathMetres(Settlement from, Settlement to) {
    return paths.getDistance(from.index, to.index);
  }

  Settlement getNextHop(Settlement from, Settlement to) {
    return villages.get(paths.getNextHop(from.index, to.index));
  }

  List<Settlement.Trail> findPath(Settlement from, Settlement to) {
    List<Settlement.Trail> path = new ArrayList<>();
    for (Settlement village = from; village != to; village = getNextHop(village, to)) {
      path.add(village.getTrail(getNextHop(village, to)));
    }
    return path;
  }

  /** Returns another village of the district within {@code maxPathMetres}, or {@code origin}. */
  Settlement sampleNearbyVillage(Settlement origin, double maxPathMetres) {
    if (!casualTravel) {
      return origin;
    }
    List<Settlement> candidates =
        origin.district.villages.stream()
            .filter(village -> village != origin && getPathMetres(origin, village) <= maxPathMetres)
            .toList();
    return candidates.isEmpty() ? origin : random.pickFrom(candidates);
  }

  /** Gives {@code occupation} to a worker of {@code village}, or else of its district. */
  Resident assignOccupation(Settlement village, Resident.Occupation occupation) {
    List<Resident> workers = Resident.filter(village.residents, Resident.Occupation.WORKER);
    Resident chosen =
        random.pickFrom(
            workers.isEmpty()
                ? Resident.filter(village.district.residents, Resident.Occupation.WORKER)
                : workers);
    chosen.occupation = occupation;
    return chosen;
  }
}
