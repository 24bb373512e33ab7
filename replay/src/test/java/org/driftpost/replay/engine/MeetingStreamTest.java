package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.engine.Event.Meeting;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.RowReader;
import org.junit.jupiter.api.Test;

class MeetingStreamTest {
  @Test
  void overlappingEncountersOnOneLinkTypeShareAirtime() {
    List<Meeting> meetings =
        readMeetings(
            List.of(),
            createRow(0, 40, 0, 1),
            new EncounterRow(10, 30, 0, 3, LinkType.WIFI, null),
            createRow(20, 60, 2, 0),
            createRow(60, 70, 0, 1));

    assertThat(meetings)
        .extracting(Meeting::airtimeMillis)
        .containsExactly(30_000, 20_000, 30_000, 10_000);
  }

  @Test
  void longContactIsSlicedInTimeOrderUpToTheEndOfTheScenario() {
    List<Meeting> meetings =
        readMeetings(List.of(), createRow(700, 5_000, 0, 1), createRow(850, 860, 2, 3));

    assertThat(meetings)
        .extracting(Meeting::timeSeconds, Meeting::airtimeMillis)
        .containsExactly(
            tuple(700, 120_000), tuple(820, 120_000), tuple(850, 10_000), tuple(940, 60_000));
  }

  @Test
  void faultCutsTheEncounterAndDestructionRemovesLaterOnes() {
    List<Meeting> meetings =
        readMeetings(
            List.of(
                new FaultRow(15, 1, FaultRow.Kind.CRASH),
                new FaultRow(110, 0, FaultRow.Kind.DESTROY)),
            createRow(10, 50, 0, 1),
            createRow(100, 600, 0, 1),
            createRow(200, 250, 2, 0));

    assertThat(meetings)
        .extracting(Meeting::airtimeMillis, Meeting::nodeCrashes, Meeting::peerCrashes)
        .containsExactly(tuple(5_000, false, true), tuple(10_000, true, false));
  }

  private static EncounterRow createRow(int startSeconds, int endSeconds, int nodeA, int nodeB) {
    return new EncounterRow(startSeconds, endSeconds, nodeA, nodeB, LinkType.RADIO, null);
  }

  private static List<Meeting> readMeetings(List<FaultRow> faults, EncounterRow... rows) {
    ArrayDeque<EncounterRow> remaining = new ArrayDeque<>(List.of(rows));
    RowReader<EncounterRow> reader =
        new RowReader<>() {
          @Override
          public EncounterRow read() {
            return remaining.poll();
          }

          @Override
          public void close() {}
        };
    List<Meeting> meetings = new ArrayList<>();
    try (MeetingStream stream = new MeetingStream(reader, faults, 4, 1_000)) {
      for (Meeting meeting; (meeting = stream.read()) != null; ) {
        meetings.add(meeting);
      }
    }
    return meetings;
  }
}
