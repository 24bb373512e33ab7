package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.round;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.WEEK_SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Writes the five highlands profiles. Published figures depend on their exact bytes, so the order
 * of the random draws in this package must never change. All constants are estimates, not field
 * data.
 */
public enum HighlandsProfile {
  HIGHLANDS,
  MONSOON,
  HARVEST,
  CAMPAIGN,
  SURVEY;

  public static final double MIN_SCALE = 0.02;
  public static final double MAX_SCALE = 3;

  public void generate(double scale, long seed, Path directory) throws IOException {
    Region region = createRegion(scale, seed);
    boolean campaign = this == CAMPAIGN;
    EncounterSampler encounters = new EncounterSampler(region);
    encounters.planPower();
    ChannelGraph channels = new ChannelGraph(region);
    MessageSampler messages = new MessageSampler(region, channels, (int) round(1_500_000 * scale));
    messages.addBroadcasts(campaign ? 2.0 / 3 : 0.04);
    messages.addConversations(campaign);
    try (ScenarioWriter out =
        new ScenarioWriter(directory, ScenarioWriter.OptionalColumn.BROADCAST)) {
      writePhones(region, campaign ? new int[] {1, 2, 4, 8} : new int[] {2, 4, 8, 16, 32}, out);
      for (Settlement village : region.relayVillages) {
        out.writeNode(
            DeviceKind.RELAY, village.district.index, village.center.point().toPosition());
      }
      out.writeFaults(encounters.listFaults());
      channels.write(out);
      messages.write(out);
      encounters.writeEncounters(out, SLOT_COUNT);
      if (this == MONSOON) {
        out.setRadio(900, 0.1);
      }
      out.finish(name().toLowerCase(Locale.ROOT), WEEK_SECONDS, 2 * DAY_SECONDS, 4 * DAY_SECONDS);
    }
  }

  /** A phone has one of {@code megabytes}, and a dispatcher the largest. */
  private static void writePhones(Region region, int[] megabytes, ScenarioWriter out)
      throws IOException {
    for (Resident resident : region.residents) {
      boolean dispatcher = resident.occupation == Resident.Occupation.DISPATCHER;
      int index = dispatcher ? megabytes.length - 1 : region.random.nextInt(megabytes.length);
      out.writeNode(resident.toRow(DeviceKind.PHONE, megabytes[index] * 1_000_000L));
    }
  }

  private Region createRegion(double scale, long seed) {
    Region region = new Region(seed);
    new TerrainBuilder(region).build(scale);
    PopulationBuilder population = new PopulationBuilder(region, region.random);
    population.addResidents(40_000 * scale);
    population.numberRelays();
    int campCount = this == HARVEST ? 3 : 0;
    region.districts.forEach(district -> population.assignOccupations(district, campCount));
    new VehiclePlanner(region, region.random).planVehicles(this == MONSOON);
    region.villages.forEach(village -> Team.createAll(region, village, this));
    for (Resident resident : region.residents) {
      if (resident.occupation != Resident.Occupation.CREW) {
        new ResidentPlanner(region, resident).planWeek();
      }
    }
    return region;
  }
}
