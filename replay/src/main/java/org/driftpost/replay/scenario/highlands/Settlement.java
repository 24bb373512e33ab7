package org.driftpost.replay.scenario.highlands;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A village with its hamlets and work sites. Compared by identity. */
@SuppressWarnings("NullAway.Init") // Region and the later stages of the generator set the fields.
final class Settlement {
  /** A footpath or a road to an adjoining village. */
  static final class Trail {
    static final int SEGMENT_COUNT = 4;

    int firstVenueIndex;
    double lengthMetres;
    boolean paved;
    boolean cut;
    boolean slowed;
  }

  int index;
  District district;
  Venue center;
  Settlement market;

  /** The village's share of the population is in proportion to this. */
  double weight;

  /** The median distance of a hamlet from the center. */
  double hamletMetres = 1_000;

  /** The share of the village's workers that are simulated. */
  double sampleShare = 1;

  /** The messages of a phone nearest to this relay, relative to the busiest village's: 0 to 1. */
  double messageWeight = 1;

  /** -1 without a relay. */
  int relayNode = -1;

  /** -1 without a market. */
  int marketDay = -1;

  final BitSet relayPoweredSlots = new BitSet();
  final List<Venue> hamlets = new ArrayList<>();
  final List<Venue> workSites = new ArrayList<>();
  final List<Resident> residents = new ArrayList<>();

  /** The phones whose nearest relay is this village's. */
  final List<Resident> catchment = new ArrayList<>();

  final Map<Settlement, Trail> trails = new LinkedHashMap<>();

  double getDistance(Point point) {
    return center.point().getDistance(point);
  }

  Trail getTrail(Settlement neighbor) {
    return Objects.requireNonNull(trails.get(neighbor));
  }

  static Settlement findNearest(List<Settlement> candidates, Point point) {
    return Collections.min(
        candidates, Comparator.comparingDouble(village -> village.getDistance(point)));
  }
}
