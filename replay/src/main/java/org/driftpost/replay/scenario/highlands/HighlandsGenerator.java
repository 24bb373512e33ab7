package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.round;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.WEEK_SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.NodeRow;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Writes the five highlands profiles. Published figures depend on their exact bytes, so the order
 * of the random draws in this package must never change. All constants are estimates, not field
 * data.
 */
public final class HighlandsGenerator {
  public static final double MIN_SCALE = 0.02;
  public static final double MAX_SCALE = 3;

  private static final int MEGABYTE = 1_000_000;
  private static final int RELAY_STORAGE_BYTES = 8 * MEGABYTE;

  /** The profiles, which differ from {@code HIGHLANDS} in roads, moves and traffic. */
  public enum HighlandsProfile {
    HIGHLANDS,
    MONSOON,
    HARVEST,
    CAMPAIGN,
    SURVEY
  }

  private HighlandsGenerator() {}

  public static void generate(HighlandsProfile variant, double scale, long seed, Path directory)
      throws IOException {
    Region region = createRegion(variant, scale, seed);
    boolean campaign = variant == HighlandsProfile.CAMPAIGN;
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
            new NodeRow(
                DeviceKind.RELAY,
                RELAY_STORAGE_BYTES,
                village.district.index,
                village.center.point().toPosition(),
                ""));
      }
      out.writeFaults(encounters.listFaults());
      channels.write(out);
      messages.write(out);
      encounters.writeEncounters(out, SLOT_COUNT);
      out.finish(
          new ScenarioSettings(
              variant.name().toLowerCase(Locale.ROOT),
              WEEK_SECONDS,
              3 * DAY_SECONDS,
              2 * DAY_SECONDS,
              4 * DAY_SECONDS,
              variant == HighlandsProfile.MONSOON
                  ? ScenarioWriter.createLinks(900, 0.1)
                  : ScenarioWriter.createLinks()));
    }
  }

  /** A phone has one of {@code megabytes}, and a dispatcher the largest. */
  private static void writePhones(Region region, int[] megabytes, ScenarioWriter out)
      throws IOException {
    for (Resident resident : region.residents) {
      int index =
          resident.occupation == Resident.Occupation.DISPATCHER
              ? megabytes.length - 1
              : region.random.nextInt(megabytes.length);
      out.writeNode(
          new NodeRow(
              DeviceKind.PHONE,
              (long) megabytes[index] * MEGABYTE,
              resident.getDistrict().index,
              resident.home.toPosition(),
              ""));
    }
  }

  private static Region createRegion(HighlandsProfile variant, double scale, long seed) {
    boolean harvest = variant == HighlandsProfile.HARVEST;
    Region region = new Region(seed);
    new TerrainBuilder(region).build(scale);
    PopulationBuilder population = new PopulationBuilder(region);
    population.addResidents(40_000 * scale);
    population.numberRelays();
    region.districts.forEach(district -> population.assignOccupations(district, harvest ? 3 : 0));
    new VehiclePlanner(region).planVehicles(variant == HighlandsProfile.MONSOON);
    region.villages.forEach(village -> Team.createAll(region, village, variant));
    for (Resident resident : region.residents) {
      if (resident.occupation != Resident.Occupation.CREW) {
        new ResidentPlanner(region, resident).planWeek();
      }
    }
    return region;
  }
}
