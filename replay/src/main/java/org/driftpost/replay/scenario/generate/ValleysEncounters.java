package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_COUNT;
import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.ValleysMap.VILLAGES_PER_AREA;
import static org.driftpost.replay.scenario.generate.ValleysMap.getTown;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;
import org.driftpost.replay.scenario.generate.ValleysPopulation.Mobility;
import org.driftpost.replay.scenario.generate.ValleysPopulation.ValleysPhone;

/** The daily movement and the encounters of the reference profiles. */
final class ValleysEncounters {
  /** Phones are active from 06:00 to 21:00: 30 slots of 4 encounter rounds each. */
  private static final int FIRST_SLOT_SECONDS = 6 * 3_600;

  private static final int SLOT_COUNT = 30;
  private static final int ROUNDS_PER_SLOT = 4;
  private static final int ROUND_SECONDS = 450;
  private static final int PASS_SLOTS = 4;
  private static final int NO_LOCATION = -1;

  private final ValleysMap map;
  private final ValleysPopulation population;
  private final List<ValleysPhone> phones;
  private final Profile profile;
  private final boolean sparse;
  private final Sampler random;

  ValleysEncounters(ValleysMap map, ValleysPopulation population, Profile profile, Sampler random) {
    this.map = map;
    this.population = population;
    this.profile = profile;
    this.random = random;
    phones = population.phones;
    sparse = profile == Profile.SPARSE;
  }

  /** One phone's location per slot: a village, a team's work site, or NO_LOCATION on a pass. */
  private final class DayPlan {
    final int[] locations = new int[SLOT_COUNT];
    int slot;
    int village;

    void stay(int location, int slotCount) {
      for (int i = 0; i < slotCount && slot < SLOT_COUNT; i++) {
        locations[slot++] = location;
      }
    }

    void travel(int target) {
      while (village != target) {
        int next = map.roads.getNextHop(village, target);
        int passSlots = map.getArea(next) == map.getArea(village) ? 0 : PASS_SLOTS;
        if (slot + passSlots >= SLOT_COUNT) {
          return;
        }
        stay(NO_LOCATION, passSlots);
        village = next;
        stay(village, 1);
      }
    }
  }

  private DayPlan planDay(ValleysPhone phone, int startVillage) {
    DayPlan plan = new DayPlan();
    plan.village = startVillage;
    int town = getTown(map.getArea(phone.home()));
    double draw = random.nextDouble();
    plan.stay(startVillage, 2 + random.nextInt(3));
    if (startVillage != phone.home()) {
      plan.travel(phone.home());
    } else if (phone.mobility() == Mobility.LONG_HAUL && draw < 0.7) {
      int area = map.getArea(phone.home());
      plan.travel(sparse ? getTown(map.walkAreas(area, 1 + random.nextInt(2))) : phone.routeEnd());
      plan.stay(plan.village, 3 + random.nextInt(4));
      if (plan.slot < SLOT_COUNT / 2 + 3) {
        plan.travel(phone.home());
      }
    } else if (phone.mobility() == Mobility.AREA_TRAVELLER && draw < 0.8) {
      for (int stop = 1 + random.nextInt(2); stop > 0; stop--) {
        plan.travel(town + random.nextInt(VILLAGES_PER_AREA));
        plan.stay(plan.village, 2 + random.nextInt(4));
      }
      plan.travel(phone.home());
    } else if (random.nextDouble() < (sparse ? 0.04 : 0.1)) {
      plan.travel(town);
      plan.stay(town, 4 + random.nextInt(6));
      plan.travel(phone.home());
    } else {
      plan.stay(map.villages.size() + phone.team(), 16 + random.nextInt(4));
    }
    plan.stay(plan.village, SLOT_COUNT);
    return plan;
  }

  void writeEncounters(ScenarioWriter out) throws IOException {
    int[] overnight = phones.stream().mapToInt(ValleysPhone::home).toArray();
    for (int day = 0; day < DAY_COUNT; day++) {
      if (profile == Profile.RELOCATION && day == 1) {
        population.relocateTeams();
      }
      int[][] locations = new int[phones.size()][];
      for (int phone = 0; phone < phones.size(); phone++) {
        DayPlan plan = planDay(phones.get(phone), overnight[phone]);
        overnight[phone] = plan.village;
        locations[phone] = plan.locations;
        boolean switchedOff = random.nextDouble() < 0.03;
        if (switchedOff) {
          Arrays.fill(locations[phone], NO_LOCATION);
        }
      }
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        int locationCount = map.villages.size() + population.teamCount;
        List<List<Integer>> present =
            Stream.<List<Integer>>generate(ArrayList::new).limit(locationCount).toList();
        for (int phone = 0; phone < phones.size(); phone++) {
          if (locations[phone][slot] >= 0) {
            present.get(locations[phone][slot]).add(phone);
          }
        }
        for (int round = 0; round < ROUNDS_PER_SLOT; round++) {
          int secondOfDay = FIRST_SLOT_SECONDS + (slot * ROUNDS_PER_SLOT + round) * ROUND_SECONDS;
          writeRound(out, present, day * DAY_SECONDS + secondOfDay);
        }
      }
    }
  }

  /** Each phone has at most one encounter per round; a relay serves up to 7 phones in turn. */
  private void writeRound(ScenarioWriter out, List<List<Integer>> present, int startSeconds)
      throws IOException {
    List<EncounterRow> rows = new ArrayList<>();
    for (int location = 0; location < present.size(); location++) {
      List<Integer> group = present.get(location);
      Collections.shuffle(group, (Random) random.source);
      int index = 0;
      boolean relayIsBroken = sparse && location % 7 == 3;
      if (location < map.villages.size() && !relayIsBroken) {
        double visitorShare = sparse ? 0.02 : 0.06;
        int visitorCount = Math.min(7, (int) (group.size() * visitorShare + random.nextDouble()));
        for (; index < visitorCount; index++) {
          int relay = phones.size() + location;
          rows.add(createRow(startSeconds + index * 62, group.get(index), relay, 0.25, location));
        }
      }
      for (; index + 1 < group.size(); index += 2) {
        int timeSeconds = startSeconds + random.nextInt(390);
        rows.add(createRow(timeSeconds, group.get(index), group.get(index + 1), 0.05, location));
      }
    }
    out.writeEncounters(rows);
  }

  /** A work site lies up to 1 km from its team's village on each axis. */
  private EncounterRow createRow(
      int startSeconds, int nodeA, int nodeB, double wifiShare, int location) {
    int endSeconds = startSeconds + 10 + random.nextInt(51);
    LinkType link = random.nextDouble() < wifiShare ? LinkType.WIFI : LinkType.RADIO;
    boolean isSite = location >= map.villages.size();
    Position village = map.villages.get(isSite ? phones.get(nodeA).home() : location);
    int dx = isSite ? location * 7_919 % 2_000 - 1_000 : 0;
    int dy = isSite ? location * 4_729 % 2_000 - 1_000 : 0;
    Position position = new Position(village.xMetres() + dx, village.yMetres() + dy);
    return new EncounterRow(startSeconds, endSeconds, nodeA, nodeB, link, position);
  }
}
