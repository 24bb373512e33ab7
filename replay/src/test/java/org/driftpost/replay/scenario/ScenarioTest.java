package org.driftpost.replay.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
  @TempDir Path directory;

  @Test
  void gatewaysMeetTheirRelaysVisitorsAndDialTheHubWhileTheyHaveASignal() throws IOException {
    Scenario listed =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            "start_s,end_s,node_a,node_b,link\n5,9,0,4,radio\n86399,86400,0,1,radio\n");
    assertThat(listed.listTownRelays()).containsExactly(4, 6);

    List<EncounterRow> rows =
        ScenarioFiles.readAll(
            listed
                .withEquipment(new Equipment(List.of(4, 5), List.of(6), 1_000_000, 1_000_000, 0.25))
                .openEncounters());

    assertThat(rows)
        .isSortedAccordingTo(Comparator.comparingInt(EncounterRow::startSeconds))
        .contains(new EncounterRow(5, 9, 0, 7, LinkType.RADIO, null));
    assertThat(
            rows.stream()
                .filter(row -> row.link() == LinkType.INTERNET)
                .collect(
                    Collectors.groupingBy(
                        row -> row.nodeA() + "-" + row.nodeB(), Collectors.counting())))
        .isEqualTo(Map.of("7-10", 36L, "8-10", 36L));
  }

  @Test
  void rangeFollowsNearestRelayThenArea() throws IOException {
    Scenario scenario = ScenarioFiles.create(directory);
    assertThat(scenario.getContacts(0)).containsExactly(1, 2, 3);
    assertThat(IntStream.of(1, 2, 3).mapToObj(node -> scenario.getRange(0, node)))
        .containsExactly(MessageRange.values());
    assertThat(scenario.readFaults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "start_s,end_s,node_a,node_b,link,x_m,y_m\n5,30,0,4,radio,7,-8\n",
        "\uFEFFExport\r\n\r\nLink;Start_S;End_S;\"Node A\";node_b;note;X_M;Y_M\r\n;;;\r\n Radio ;5,0;30;0;4;\"a;b\";7.2;-8",
        "start_s\tend_s\tnode_a\tnode_b\tlink\tx_m\ty_m\n\n5.0\t3e+01\t0\t4\tRADIO\t7\t-8\n\n"
      })
  void savedVariantsGiveTheSameRows(String text) throws IOException {
    assertThat(
            ScenarioFiles.readAll(
                ScenarioFiles.create(directory, "encounters.csv", text).openEncounters()))
        .containsExactly(new EncounterRow(5, 30, 0, 4, LinkType.RADIO, new Position(7, -8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "4,30,0,4,radio|start_s must be at least the previous row's 5",
        "9,8,0,4,radio|end_s must be from 9",
        "9,1.000,0,4,radio|but is \"1.000\"",
        "9,30,0,7,radio|node_b must be from 0 to 6, but is \"7\"",
        "9,30,1,1,radio|node_b must be different",
        "9,30,0,4,wifi|a link that has a table in scenario.toml",
        "9,30,0,4|link must be one of [radio, wifi]"
      })
  void errorNamesFileLineAndCause(String row, String expected) throws IOException {
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            "start_s,end_s,node_a,node_b,link\n5,30,0,4,radio\n\n" + row);
    assertThatThrownBy(() -> ScenarioFiles.readAll(scenario.openEncounters()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContainingAll("encounters.csv line 4: ", expected);
  }

  @Test
  void networkUsesOnlyTravelBeforeTheMeasuredPeriod() throws IOException {
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            """
        start_s,end_s,node_a,node_b,link,x_m,y_m
        1,5,0,4,radio,0,0
        10,15,0,5,radio,2000,0
        20,25,0,6,radio,0,9000
        100,105,0,4,radio,0,0
        """);
    Map<Setting, Double> overrides = Map.of(Setting.MIN_ZONE_POPULATION, 1.0);
    ZoneMap zones = ScenarioNetwork.create(scenario, Design.ZONED, overrides).getZoneMap();
    assertThat(zones.getPopulation(0)).isEqualTo(2);
    assertThat(zones.getNeighbors(0)).containsExactly(1);
    assertThat(zones.getNeighbors(1)).containsExactly(0, 2);
    assertThat(
            ScenarioNetwork.create(scenario, Design.BASELINE, overrides)
                .getZoneMap()
                .getZoneCount())
        .isEqualTo(1);
  }
}
