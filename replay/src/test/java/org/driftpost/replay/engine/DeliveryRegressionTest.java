package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.replay.report.ReportWriter;
import org.driftpost.replay.scenario.Equipment;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.driftpost.replay.scenario.highlands.MapSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays a seeded map with scarce storage. Six zones lie in a row, in three districts: a few
 * people travel between the first two, and only gateways reach the third. A change of the routing
 * that moves a figure must update it here, and say why.
 */
class DeliveryRegressionTest {
  private static final Map<String, Double> EXPECTED_SHARES =
      Map.of(
          "/delivery/all/within_24h", 0.65,
          "/delivery/same_village/within_ttl", 1.0,
          "/delivery/same_area/within_ttl", 0.95,
          "/delivery/other_area/within_ttl", 0.85);
  private static final double EXPECTED_RADIO_SECONDS = 407;

  /** One run's share has a standard deviation of up to 0.028, so the figures are means. */
  private static final int SEED_COUNT = 3;

  private static final double SHARE_TOLERANCE = 0.04;

  /** The airtimes of different seeds are within a few seconds of each other. */
  private static final double RADIO_TOLERANCE_SECONDS = 12;

  private static final int[] DAILY_TRIPS = {6, 4, 6, 0, 6};

  @TempDir Path directory;

  @Test
  void deliveryAndAirtimeStayNearTheirRecordedFigures() throws IOException {
    Scenario scenario = createScenario();
    NetworkFile network =
        ScenarioNetwork.create(scenario, Design.ZONED, Map.of(Setting.MIN_ZONE_POPULATION, 1.0));
    assertThat(network.getZoneMap().getZoneCount()).isEqualTo(6);

    List<JsonNode> reports =
        IntStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> assertDoesNotThrow(() -> replayScenario(scenario, network, seed)))
            .toList();

    SoftAssertions.assertSoftly(
        softly -> {
          EXPECTED_SHARES.forEach(
              (pointer, share) ->
                  softly
                      .assertThat(computeMean(reports, pointer))
                      .as(pointer)
                      .isCloseTo(share, within(SHARE_TOLERANCE)));
          softly
              .assertThat(computeMean(reports, "/phone_airtime_s_per_day/radio/mean"))
              .as("radio airtime")
              .isCloseTo(EXPECTED_RADIO_SECONDS, within(RADIO_TOLERANCE_SECONDS));
        });
  }

  private JsonNode replayScenario(Scenario scenario, NetworkFile network, int seed)
      throws IOException, InterruptedException {
    ReplayResult result =
        new LocalReplay(2, 256 << 20, directory, ProgressListener.NONE)
            .run(scenario, RunSettings.create(scenario, network, seed), EncounterHook.NONE);
    assertThat(result.getViolationTexts()).isEmpty();
    return ReportWriter.createReport(scenario, result);
  }

  private static double computeMean(List<JsonNode> reports, String pointer) {
    return reports.stream()
        .mapToDouble(report -> report.at(pointer).asDouble())
        .average()
        .orElseThrow();
  }

  private Scenario createScenario() throws IOException {
    List<MapSpec.MapVillage> villages =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    new MapSpec.MapVillage(
                        "", new Position(4_000 * index + 8_000 * (index / 2), 0), 7, index / 2, 7))
            .toList();
    List<MapSpec.MapRoute> routes =
        IntStream.range(0, 5)
            .mapToObj(index -> new MapSpec.MapRoute(index, index + 1, DAILY_TRIPS[index]))
            .toList();
    MapGenerator.generate(
        new MapSpec(villages, routes, List.of(), 900, 150_000, 150_000), 1, directory);
    Scenario scenario = Scenario.load(directory);
    return scenario.withEquipment(
        Equipment.createGateways(scenario.listTownRelays().subList(1, 3), 500_000));
  }
}
