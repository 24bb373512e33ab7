package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.driftpost.core.link.LinkKind;
import org.driftpost.replay.engine.Event.EncounterSlice;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.junit.jupiter.api.Test;

class EncounterSlicerTest {
  @Test
  void overlappingEncountersOnOneLinkTypeShareAirtime() {
    List<EncounterSlice> encounters =
        readEncounters(
            List.of(),
            createRow(0, 40, 0, 1),
            new EncounterRow(10, 30, 0, 3, LinkType.WIFI, null),
            createRow(20, 60, 2, 0),
            createRow(60, 70, 0, 1));

    assertThat(encounters)
        .extracting(EncounterSlice::airtimeMillis)
        .containsExactly(30_000, 20_000, 30_000, 10_000);
  }

  @Test
  void longContactIsSlicedInTimeOrderUpToTheEndOfTheScenario() {
    List<EncounterSlice> encounters =
        readEncounters(List.of(), createRow(700, 5_000, 0, 1), createRow(850, 860, 2, 3));

    assertThat(encounters)
        .extracting(EncounterSlice::timeSeconds, EncounterSlice::airtimeMillis)
        .containsExactly(
            tuple(700, 120_000), tuple(820, 120_000), tuple(850, 10_000), tuple(940, 60_000));
  }

  @Test
  void faultCutsTheEncounterAndDestructionRemovesLaterOnes() {
    List<EncounterSlice> encounters =
        readEncounters(
            List.of(
                new FaultRow(15, 1, FaultRow.FaultKind.CRASH),
                new FaultRow(110, 0, FaultRow.FaultKind.DESTROY)),
            createRow(10, 50, 0, 1),
            createRow(100, 600, 0, 1),
            createRow(200, 250, 2, 0));

    assertThat(encounters)
        .extracting(
            EncounterSlice::airtimeMillis, EncounterSlice::nodeCrashes, EncounterSlice::peerCrashes)
        .containsExactly(tuple(5_000, false, true), tuple(10_000, true, false));
  }

  private static EncounterRow createRow(int startSeconds, int endSeconds, int nodeA, int nodeB) {
    return new EncounterRow(startSeconds, endSeconds, nodeA, nodeB, LinkType.RADIO, null);
  }

  @Test
  void setupTimeShortensOnlyTheFirstSliceOfAContact() {
    LinkSettings link = new LinkSettings(LinkKind.RADIO, 1_000, 90, 10, 0, 7.5, 7.5, 1, 1, 0, 0);
    assertThat(readEncounters(link, List.of(), createRow(0, 150, 0, 1), createRow(200, 205, 2, 3)))
        .extracting(EncounterSlice::airtimeMillis)
        .containsExactly(112_500, 30_000, 0);
  }

  @Test
  void skippingLeavesTheLaterSlicesUnchanged() {
    Random random = new Random(1);
    EncounterRow[] rows = new EncounterRow[100];
    for (int index = 0; index < rows.length; index++) {
      int node = random.nextInt(4);
      int peer = (node + 1 + random.nextInt(3)) % 4;
      rows[index] = createRow(10 * index, 10 * index + 1 + random.nextInt(300), node, peer);
    }
    List<FaultRow> faults =
        List.of(
            new FaultRow(300, 1, FaultRow.FaultKind.CRASH),
            new FaultRow(455, 1, FaultRow.FaultKind.CRASH),
            new FaultRow(700, 2, FaultRow.FaultKind.DESTROY));
    LinkSettings link = new LinkSettings(LinkKind.RADIO, 1_000, 90, 10, 0, 2, 9, 1, 1, 0, 0);
    List<EncounterSlice> all = readEncounters(link, faults, rows);

    for (int startSeconds = 0; startSeconds <= 1_000; startSeconds++) {
      int firstSeconds = startSeconds;
      assertThat(readEncountersFrom(startSeconds, link, faults, rows))
          .isEqualTo(all.stream().filter(slice -> slice.timeSeconds() >= firstSeconds).toList());
    }
  }

  private static List<EncounterSlice> readEncounters(List<FaultRow> faults, EncounterRow... rows) {
    return readEncounters(
        new LinkSettings(LinkKind.RADIO, 1_000, 90, 10, 0, 0, 0, 1, 1, 0, 0), faults, rows);
  }

  private static List<EncounterSlice> readEncounters(
      LinkSettings link, List<FaultRow> faults, EncounterRow... rows) {
    return readEncountersFrom(0, link, faults, rows);
  }

  private static List<EncounterSlice> readEncountersFrom(
      int startSeconds, LinkSettings link, List<FaultRow> faults, EncounterRow... rows) {
    ScenarioSettings scenario =
        new ScenarioSettings(
            "test", 1_000, 1_000, 0, 1_000, Map.of(LinkType.RADIO, link, LinkType.WIFI, link));
    RunSettings settings =
        new RunSettings(scenario, 4, new byte[0], 1, 3_600, DeviceOptions.DEFAULT, List.of(), null);
    ArrayDeque<EncounterRow> remaining = new ArrayDeque<>(List.of(rows));
    RowReader<EncounterRow> reader =
        new RowReader<>(() -> {}) {
          @Override
          protected EncounterRow computeNext() {
            return remaining.poll();
          }
        };
    List<EncounterSlice> encounters = new ArrayList<>();
    try (EncounterSlicer stream = new EncounterSlicer(reader, faults, settings, node -> false)) {
      stream.skipUntil(startSeconds);
      for (EncounterSlice slice; (slice = stream.read()) != null; ) {
        encounters.add(slice);
      }
    }
    return encounters;
  }
}
