package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.max;
import static java.lang.StrictMath.min;
import static java.lang.StrictMath.round;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.replay.scenario.MessageRange;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/** Who has a channel with whom: household, team, village, district, and dispatchers. */
final class ChannelGraph {
  private static final int MAX_ATTEMPTS = 500;
  private static final long PAIR_KEY_FACTOR = 1_000_003;

  record ResidentPair(Resident first, Resident second) {}

  /** In the order of creation. A dispatcher is the first of its pair with a worker. */
  final List<ResidentPair> channels = new ArrayList<>();

  final Map<Resident, List<Resident>> workersByDispatcher = new HashMap<>();
  private final Set<Long> pairKeys = new HashSet<>();
  private final Region region;
  private final Sampler random;

  ChannelGraph(Region region) {
    this.region = region;
    random = region.random;
    List<Resident> allDispatchers =
        Resident.filter(region.residents, Resident.Occupation.DISPATCHER);
    region.districts.forEach(district -> addDispatcherChannels(district, allDispatchers));
    region.residents.forEach(this::addPersonalChannels);
  }

  /** Sorts by the lower node, and spreads the pairs of a hash table. */
  static long toPairKey(int first, int second) {
    return min(first, second) * PAIR_KEY_FACTOR + max(first, second);
  }

  static MessageRange getRange(Resident first, Resident second) {
    if (first.nearestRelay == second.nearestRelay) {
      return MessageRange.SAME_VILLAGE;
    }
    return first.getDistrict() == second.getDistrict()
        ? MessageRange.SAME_AREA
        : MessageRange.OTHER_AREA;
  }

  void write(ScenarioWriter out) throws IOException {
    for (long key : new TreeSet<>(pairKeys)) {
      out.writeChannel((int) (key / PAIR_KEY_FACTOR), (int) (key % PAIR_KEY_FACTOR));
    }
  }

  private void addDispatcherChannels(District district, List<Resident> allDispatchers) {
    List<Resident> dispatchers =
        Resident.filter(district.residents, Resident.Occupation.DISPATCHER);
    List<Resident> workers =
        district.residents.stream().filter(resident -> !dispatchers.contains(resident)).toList();
    for (int index = 0; index < dispatchers.size(); index++) {
      Resident dispatcher = dispatchers.get(index);
      int share = workers.size() / dispatchers.size() + 1;
      int workerCount = min(workers.size(), max(share, 400) + random.nextInt(100));
      List<Resident> assigned = new ArrayList<>();
      for (int offset = 0; offset < workerCount; offset++) {
        Resident worker = workers.get((index * share + offset) % workers.size());
        if (tryAdd(dispatcher, worker)) {
          assigned.add(worker);
        }
      }
      workersByDispatcher.put(dispatcher, assigned);
      addDistantChannels(dispatcher, 10, allDispatchers, MessageRange.OTHER_AREA, 60_000);
    }
  }

  private void addPersonalChannels(Resident resident) {
    double sociability = min(6, random.sampleLogNormal(1, 0.6));
    tryAdd(resident, random.pickFrom(resident.household));
    for (long count = round(3 * sociability); count > 0; count--) {
      Team team = resident.team;
      List<Resident> peers =
          team != null && random.nextBoolean(0.5) ? team.members : resident.nearestRelay.catchment;
      tryAdd(resident, random.pickFrom(peers));
    }
    List<Resident> district = resident.getDistrict().residents;
    addDistantChannels(
        resident, round(2.5 * sociability), district, MessageRange.SAME_AREA, 12_000);
    long farCount = round((hasMarket(resident) ? 2 : 0.8) * sociability);
    addDistantChannels(resident, farCount, region.residents, MessageRange.OTHER_AREA, 18_000);
  }

  /**
   * The chance of a channel falls exponentially with distance. Market villages have more far ones.
   */
  private void addDistantChannels(
      Resident resident,
      long count,
      List<Resident> candidates,
      MessageRange range,
      double decayMetres) {
    for (long index = 0; index < count; index++) {
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        Resident peer = random.pickFrom(candidates);
        if (getRange(resident, peer) == range
            && (range != MessageRange.OTHER_AREA || hasMarket(peer) || !random.nextBoolean(0.6))
            && random.nextBoolean(exp(-resident.home.getDistance(peer.home) / decayMetres))
            && tryAdd(resident, peer)) {
          break;
        }
      }
    }
  }

  private static boolean hasMarket(Resident resident) {
    return resident.hamlet.village().marketDay >= 0;
  }

  private boolean tryAdd(Resident first, Resident second) {
    return first != second
        && pairKeys.add(toPairKey(first.node, second.node))
        && channels.add(new ResidentPair(first, second));
  }
}
