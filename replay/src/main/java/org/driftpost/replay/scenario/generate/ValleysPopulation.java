package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.PHONES_PER_AREA;
import static org.driftpost.replay.scenario.generate.ValleysMap.VILLAGES_PER_AREA;
import static org.driftpost.replay.scenario.generate.ValleysMap.getTown;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.replay.scenario.Sampler;

/** The workers of the reference profiles, and their channels. */
final class ValleysPopulation {
  private static final int TEAM_SIZE = 16;

  enum Mobility {
    RESIDENT,
    AREA_TRAVELLER,
    LONG_HAUL
  }

  record ValleysPhone(int home, int team, Mobility mobility, int routeEnd, boolean dispatcher) {}

  final List<ValleysPhone> phones = new ArrayList<>();
  final List<int[]> channels = new ArrayList<>();
  private final List<List<Integer>> residents = new ArrayList<>();
  private final ValleysMap map;
  private final boolean sparse;
  private final Sampler random;
  int teamCount;

  ValleysPopulation(ValleysMap map, boolean sparse, Sampler random) {
    this.map = map;
    this.sparse = sparse;
    this.random = random;
    map.villages.forEach(village -> residents.add(new ArrayList<>()));
    createPhones();
    createChannels();
  }

  private void createPhones() {
    for (int area = 0; area < map.areaCount; area++) {
      double[] weights = random.sampleFactors(VILLAGES_PER_AREA, 0.45);
      weights[0] *= 3;
      int[] populations = random.sampleCounts(PHONES_PER_AREA, weights);
      for (int i = 0; i < VILLAGES_PER_AREA; i++) {
        for (int member = 0; member < populations[i]; member++) {
          if (member % TEAM_SIZE == 0) {
            teamCount++;
          }
          double draw = random.nextDouble();
          Mobility mobility =
              draw < (sparse ? 0.94 : 0.80)
                  ? Mobility.RESIDENT
                  : draw < (sparse ? 0.985 : 0.95) ? Mobility.AREA_TRAVELLER : Mobility.LONG_HAUL;
          int routeEnd = getTown(map.walkAreas(area, 1 + random.nextInt(3)));
          boolean dispatcher = i == 0 && member < 8;
          residents.get(getTown(area) + i).add(phones.size());
          phones.add(
              new ValleysPhone(getTown(area) + i, teamCount - 1, mobility, routeEnd, dispatcher));
        }
      }
    }
  }

  /** Channels: 40% inside the village, 33% elsewhere in the area, 27% to other areas. */
  private void createChannels() {
    Set<Long> existing = new HashSet<>();
    for (int phone = 0; phone < phones.size(); phone++) {
      ValleysPhone owner = phones.get(phone);
      int area = map.getArea(owner.home());
      int count =
          owner.dispatcher() ? 400 : (int) Math.min(80, 3 + 10 * random.sampleLogNormal(1, 0.6));
      for (int attempt = 0; count > 0 && attempt < 5_000; attempt++) {
        double draw = random.nextDouble();
        int peer;
        if (draw < 0.40) {
          peer = random.pickFrom(residents.get(owner.home()));
        } else if (draw < 0.73) {
          peer = pickPhone(area);
        } else if (draw < 0.88) {
          peer = pickPhone(map.walkAreas(area, 1));
        } else {
          peer = pickPhone(random.nextInt(map.areaCount));
        }
        long key = ((long) Math.min(phone, peer) << 32) | Math.max(phone, peer);
        if (peer != phone && existing.add(key)) {
          channels.add(new int[] {phone, peer});
          count--;
        }
      }
    }
  }

  private int pickPhone(int area) {
    return area * PHONES_PER_AREA + random.nextInt(PHONES_PER_AREA);
  }

  /** A third of the teams move to another village of their area; nodes.csv keeps the old home. */
  void relocateTeams() {
    int[] offsets = random.source.ints(teamCount, 0, 3 * VILLAGES_PER_AREA).toArray();
    phones.replaceAll(
        phone -> {
          int offset = offsets[phone.team()];
          int home = getTown(map.getArea(phone.home())) + offset;
          return offset >= VILLAGES_PER_AREA
              ? phone
              : new ValleysPhone(
                  home, phone.team(), phone.mobility(), phone.routeEnd(), phone.dispatcher());
        });
  }
}
