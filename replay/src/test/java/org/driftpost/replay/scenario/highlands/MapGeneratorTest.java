package org.driftpost.replay.scenario.highlands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapGeneratorTest {
  @TempDir Path directory;

  @Test
  void phonesTravelOnlyOnTheRoutesAndAboutAsOftenAsTheMapSays() throws IOException {
    int[] tripsByRoute = countTrips(List.of());
    // A trip with the radio off is not seen.
    assertThat(tripsByRoute[0] / 6.0).isBetween(12.0, 24.0);
    assertThat(tripsByRoute[1]).isZero();
  }

  @Test
  void courierDrivesItsRouteAndBackEveryDay() throws IOException {
    assertThat(countTrips(List.of(List.of(0, 2)))[1]).isBetween(10, 12);
    Scenario scenario = Scenario.load(directory);
    assertThat(
            IntStream.range(0, scenario.getNodeCount())
                .filter(node -> scenario.getNode(node).kind() == DeviceKind.COURIER))
        .hasSize(1);
  }

  @Test
  void travellersOutsideTheSampleSendNoMessages() throws IOException {
    List<MapSpec.MapVillage> villages =
        List.of(
            new MapSpec.MapVillage("a", new Position(0, 0), 30, 0, 600),
            new MapSpec.MapVillage("b", new Position(5_000, 0), 30, 0, 600));
    List<MapSpec.MapRoute> routes = List.of(new MapSpec.MapRoute(0, 1, 28));
    MapGenerator.generate(
        new MapSpec(villages, routes, List.of(), 500, 1_000_000, 1_000_000), 1, directory);

    Scenario scenario = Scenario.load(directory);
    // The route needs 20 travellers, of whom a sample of 5% has about one.
    assertThat(scenario.getNodeCount() - 62).isBetween(16, 20);
    assertThat(ScenarioFiles.readAll(scenario.openMessages()))
        .isNotEmpty()
        .allMatch(row -> row.sender() < 60);
  }

  @Test
  void mapWithOneDistrictKeepsTheShareWithinVillages() throws IOException {
    List<MessageRow> messages = generateMessages(30, 30, 30, 30);
    Scenario scenario = Scenario.load(directory);
    assertThat(messages)
        .filteredOn(
            row ->
                scenario.getNearestRelay(row.sender()) == scenario.getNearestRelay(row.recipient()))
        .hasSizeBetween(messages.size() * 38 / 100, messages.size() * 42 / 100);
  }

  @Test
  void villageHasTheMessagesOfItsWorkersAndNotOfItsPhones() throws IOException {
    List<MessageRow> messages = generateMessages(6, 300, 6, 3);
    Scenario scenario = Scenario.load(directory);
    Map<String, Long> countsByVillage =
        messages.stream()
            .map(row -> scenario.getVillageName(scenario.getNearestRelay(row.recipient())))
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    assertThat(countsByVillage).containsOnlyKeys("a", "b", "c");
    assertThat(countsByVillage.get("c")).isLessThan(messages.size() / 20);
  }

  /** The map has two villages of the first size, one of the second, and one without workers. */
  private List<MessageRow> generateMessages(
      int phoneCount, int workerCount, int thirdPhoneCount, int thirdWorkerCount)
      throws IOException {
    List<MapSpec.MapVillage> villages =
        List.of(
            new MapSpec.MapVillage("a", new Position(0, 0), phoneCount, 0, workerCount),
            new MapSpec.MapVillage("b", new Position(12_000, 0), phoneCount, 0, workerCount),
            new MapSpec.MapVillage(
                "c", new Position(0, 12_000), thirdPhoneCount, 0, thirdWorkerCount),
            new MapSpec.MapVillage("pass", new Position(-12_000, 0), 0, 0, 0));
    List<MapSpec.MapRoute> routes =
        IntStream.range(1, villages.size())
            .mapToObj(index -> new MapSpec.MapRoute(0, index, 4))
            .toList();
    MapGenerator.generate(
        new MapSpec(villages, routes, List.of(List.of(3, 1)), 1_000, 1_000_000, 1_000_000),
        1,
        directory);
    return ScenarioFiles.readAll(Scenario.load(directory).openMessages());
  }

  /** Three villages lie in a row, with 20 trips a day on the first route and none on the second. */
  private int[] countTrips(List<List<Integer>> courierStops) throws IOException {
    List<MapSpec.MapVillage> villages =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new MapSpec.MapVillage(
                        "v\"," + index, new Position(12_000 * index, 0), 30, 0, 30))
            .toList();
    MapGenerator.generate(
        new MapSpec(
            villages,
            List.of(new MapSpec.MapRoute(0, 1, 20), new MapSpec.MapRoute(1, 2, 0)),
            courierStops,
            100,
            1_000_000,
            1_000_000),
        1,
        directory);
    Scenario scenario = Scenario.load(directory);
    int firstRelay = scenario.getNodeCount() - villages.size();

    int[] tripsByRoute = new int[2];
    int[] lastRelays =
        IntStream.range(0, scenario.getNodeCount()).map(scenario::getNearestRelay).toArray();
    for (EncounterRow row : ScenarioFiles.readAll(scenario.openEncounters())) {
      int relay = scenario.findNearestRelay(row.position());
      for (int node : new int[] {row.nodeA(), row.nodeB()}) {
        if (lastRelays[node] != relay) {
          tripsByRoute[Math.min(relay, lastRelays[node]) - firstRelay]++;
          lastRelays[node] = relay;
        }
      }
    }
    assertThat(scenario.getVillageName(firstRelay)).isEqualTo("v\",0");
    return tripsByRoute;
  }
}
