package org.driftpost.replay.scenario.highlands;

import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.REST_DAY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.driftpost.replay.scenario.Sampler;
import org.jspecify.annotations.Nullable;

/** Workers who leave for the same work site at the same hour. */
final class Team {
  final List<Resident> members = new ArrayList<>();

  /** By day; null on a day without work. */
  final @Nullable Venue[] workSites = new Venue[DAY_COUNT];

  /** Where each day ends; null at home. */
  final @Nullable Venue[] lodgings = new Venue[DAY_COUNT];

  double departureHour;

  /** Divides the workers of {@code village} into teams, mostly of neighbors. */
  static void createAll(Region region, Settlement village, HighlandsProfile profile) {
    Sampler random = region.random;
    List<Resident> workers =
        new ArrayList<>(Resident.filter(village.residents, Resident.Occupation.WORKER));
    Collections.shuffle(workers, new Random(random.source.nextLong()));
    workers.sort(Comparator.comparingInt(worker -> worker.hamlet.index()));
    while (!workers.isEmpty()) {
      Team team = new Team();
      for (int count = random.nextInt(5, 13); count > 0 && !workers.isEmpty(); count--) {
        Resident member =
            workers.remove(random.nextBoolean(0.7) ? 0 : random.nextInt(workers.size()));
        member.team = team;
        team.members.add(member);
      }
      team.departureHour = random.nextDouble(6.5, 8.5);
      if (profile == HighlandsProfile.HARVEST && random.nextBoolean(0.4)) {
        team.planMove(region, village);
      } else if (profile == HighlandsProfile.SURVEY && random.nextBoolean(0.5)) {
        team.planSurvey(region, village);
      }
      team.planWork(region, village);
    }
  }

  /** A quarter of the moves go to another district, and a quarter to a camp. */
  private void planMove(Region region, Settlement village) {
    Sampler random = region.random;
    District district = village.district;
    double choice = random.nextDouble();
    Settlement target =
        choice < 0.25 && !district.neighbors.isEmpty()
            ? random.pickFrom(random.pickFrom(district.neighbors).villages)
            : region.sampleNearbyVillage(village, 25_000);
    int moveDay = random.nextInt(4);
    Venue lodging = random.pickFrom(choice >= 0.75 ? district.camps : target.hamlets);
    Arrays.fill(lodgings, moveDay, DAY_COUNT, lodging);
  }

  /** The team moves on to a village within 12 km, every one to three days. */
  private void planSurvey(Region region, Settlement village) {
    Sampler random = region.random;
    Settlement current = village;
    for (int day = random.nextInt(2); day < DAY_COUNT; day += random.nextInt(1, 4)) {
      current = region.sampleNearbyVillage(current, 12_000);
      Arrays.fill(lodgings, day, DAY_COUNT, random.pickFrom(current.hamlets));
    }
  }

  private void planWork(Region region, Settlement village) {
    Sampler random = region.random;
    double awayProbability = random.nextBoolean(0.2) ? 0.2 : 0.02;
    Venue site = null;
    for (int day = 0; day < DAY_COUNT; day++) {
      Venue lodging = day == 0 ? null : lodgings[day - 1];
      Settlement base = lodging == null ? village : lodging.village();
      if (site == null || site.village() != base || random.nextBoolean(0.2)) {
        site = random.pickFrom(base.workSites);
      }
      if (!random.nextBoolean(day == REST_DAY ? 0.7 : 0.05)) {
        Settlement host =
            random.nextBoolean(awayProbability) ? region.sampleNearbyVillage(base, 6_500) : base;
        workSites[day] = host == base ? site : random.pickFrom(host.workSites);
      }
    }
  }
}
