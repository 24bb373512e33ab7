package org.driftpost.replay.scenario.highlands;

import static org.driftpost.replay.scenario.highlands.Slots.DAY_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.SLOTS_PER_DAY;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.NodeRow;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Writes a scenario for an operator's map. Life within a village, and the traffic, are those of the
 * highlands profile; all travel between villages comes from the map's routes and couriers.
 */
public final class MapGenerator {
  public static final int MIN_PHONE_COUNT = 6;

  /** The shortest paths take quadratic memory. */
  public static final int MAX_VILLAGE_COUNT = 1_500;

  /** A longer journey is by vehicle. */
  public static final int MAX_WALK_METRES = 10_000;

  /** A hamlet's median distance from its relay, as a share of the distance to the next relay. */
  private static final double HAMLET_SPREAD = 0.3;

  /** Bounds the hamlets of a very large village. */
  private static final double MIN_SAMPLE_SHARE = 0.02;

  private static final int WARM_UP_DAYS = 2;
  private static final int TTL_DAYS = 3;
  private static final int DURATION_DAYS = WARM_UP_DAYS + 1 + TTL_DAYS;

  public static final int DURATION_SECONDS = DURATION_DAYS * DAY_SECONDS;

  /** A dispatcher has about 500 channels. */
  private static final int DISPATCHER_EXTRA_BYTES = 2_000_000;

  private MapGenerator() {}

  /** The relays are the last nodes, in the order of the villages. */
  public static void generate(MapSpec map, long seed, Path directory) throws IOException {
    Region region = createTerrain(map, seed);
    PopulationBuilder population = new PopulationBuilder(region, region.random);
    population.addResidents(map.villages().stream().mapToInt(MapSpec.MapVillage::phoneCount).sum());
    region.villages.forEach(village -> village.market = village);
    region.districts.forEach(population::assignDispatchers);
    region.villages.forEach(village -> Team.createAll(region, village, HighlandsProfile.HIGHLANDS));
    region.residents.forEach(resident -> resident.poweredSlots.set(0, SLOT_COUNT));
    ChannelGraph channels = new ChannelGraph(region);
    MessageSampler messages = new MessageSampler(region, channels, map.dailyMessages());
    messages.addBroadcasts(0.04);
    messages.addMapConversations();
    EncounterSampler encounters = planMovement(map, region);
    population.numberRelays();
    try (ScenarioWriter out = new ScenarioWriter(directory, ScenarioWriter.OptionalColumn.NAME)) {
      for (Resident resident : region.residents) {
        boolean courier = resident.occupation == Resident.Occupation.CREW;
        boolean dispatcher = resident.occupation == Resident.Occupation.DISPATCHER;
        long bytes = map.phoneStorageBytes() + (dispatcher ? DISPATCHER_EXTRA_BYTES : 0);
        out.writeNode(resident.toRow(courier ? DeviceKind.COURIER : DeviceKind.PHONE, bytes));
      }
      for (MapSpec.MapVillage village : map.villages()) {
        long bytes = map.relayStorageBytes();
        out.writeNode(
            new NodeRow(
                DeviceKind.RELAY, bytes, village.area(), village.position(), village.name()));
      }
      out.writeFaults(encounters.listFaults());
      channels.write(out);
      messages.write(out);
      encounters.writeEncounters(out, DURATION_DAYS * SLOTS_PER_DAY);
      int warmUpSeconds = WARM_UP_DAYS * DAY_SECONDS;
      out.finish("forecast", DURATION_SECONDS, warmUpSeconds, warmUpSeconds + DAY_SECONDS);
    }
  }

  private static Region createTerrain(MapSpec map, long seed) {
    Region region = new Region(seed);
    region.casualTravel = false;
    double maxWorkersPerPhone =
        map.villages().stream()
            .mapToDouble(MapSpec.MapVillage::getWorkersPerPhone)
            .max()
            .orElseThrow();
    for (MapSpec.MapVillage village : map.villages()) {
      while (region.districts.size() <= village.area()) {
        region.districts.add(new District(region.districts.size(), null));
      }
      Settlement settlement =
          region.addVillage(
              region.districts.get(village.area()),
              new Point(village.position().xMetres(), village.position().yMetres()),
              village.phoneCount());
      if (village.phoneCount() < village.workerCount()) {
        settlement.sampleShare =
            Math.max(MIN_SAMPLE_SHARE, (double) village.phoneCount() / village.workerCount());
      }
      settlement.messageWeight = village.getWorkersPerPhone() / maxWorkersPerPhone;
      region.relayVillages.add(settlement);
    }
    for (Settlement village : region.villages) {
      double spacingMetres =
          region.villages.stream()
              .filter(other -> other != village)
              .mapToDouble(other -> other.getDistance(village.center.point()))
              .min()
              .orElse(village.hamletMetres / HAMLET_SPREAD);
      village.hamletMetres = Math.max(300, Math.min(1_500, HAMLET_SPREAD * spacingMetres));
    }
    region.districts.forEach(
        district -> district.villages.sort(Comparator.comparingDouble(village -> -village.weight)));
    for (MapSpec.MapRoute route : map.routes()) {
      Settlement first = region.villages.get(route.first());
      region.addTrail(first, region.villages.get(route.second())).paved = true;
    }
    return region;
  }

  /**
   * Maps that differ only in trips or couriers get the same messages and the same daily lives, so
   * that chance adds little to the difference between their results.
   */
  private static EncounterSampler planMovement(MapSpec map, Region region) {
    RouteTravelPlanner travel = new RouteTravelPlanner(region);
    travel.planRoutes(map.routes());
    map.courierStops()
        .forEach(stops -> travel.planCourier(stops.stream().map(region.villages::get).toList()));
    EncounterSampler encounters = new EncounterSampler(region);
    for (Resident resident : region.residents) {
      region.restartRandom(resident.node);
      if (resident.venueIndexes.length == 0) {
        new ResidentPlanner(region, resident).planWeek();
      }
      encounters.planPhonePower(resident);
    }
    region.restartRandom(-1);
    region.relayVillages.forEach(encounters::planRelayPower);
    return encounters;
  }
}
