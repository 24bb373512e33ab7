package org.driftpost.replay.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceImporterTest {
  private static final List<EncounterRow> EXPECTED =
      List.of(
          new EncounterRow(0, 40, 0, 1, LinkType.RADIO, null),
          new EncounterRow(100, 120, 1, 2, LinkType.RADIO, null));

  @TempDir Path directory;
  private double unitSeconds = 1;

  private Scenario importTrace(TraceFormat format, String text) throws IOException {
    Path file = directory.resolve("trace");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8));
    }
    new TraceImporter(format, LinkType.RADIO, unitSeconds, 20, 10, 1)
        .importTrace(file, directory.resolve("scenario"));
    return Scenario.load(directory.resolve("scenario"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "INTERVALS!7 30 0 40~30 200 100 120",
        "INTERVALS!Contacts of 2024~~Start time;End time;Node A;Node B~100,2;120;200;30~0;40;7;30~5;38;30;007",
        "INTERVALS!a,b,start,end,rssi~7,30,1700000000,1700000040,-60~30,200,1700000100,1700000100,-70~7,7,1700000000,1700000001,0",
        "INTERVALS!7\t30\t2024-05-31 08:00:00\t2024-05-31 08:00:40~30\t200\t2024-05-31T10:01:40+02:00\t2024-05-31T08:02:00Z",
        "INTERVALS!7,30,1700000000000,1700000040000~30,200,1700000100000,1700000120000",
        "SOCIOPATTERNS!t i j~140 200 30\tA\tB~40 7 30\tA\tA~60 30 7\tA\tA~60 7 30\tA\tA",
        "SOCIOPATTERNS!,contact_time,id1,id2~0,40,7,30~5,60,7,30~9,140,30,200",
        "SOCIOPATTERNS!\"\",\"when\",\"x\",\"y\"~\"3\",40,7,30~\"4\",60,7,30~\"8\",140,30,200",
        "SOCIOPATTERNS!t i j~1 40 7 30~2 60 7 30~3 60 30 7~4 140 30 200",
        "SOCIOPATTERNS!0,40,7,30~1,60,7,30~2,60,30,7~3,140,30,200",
        "INTERVALS!Unnamed: 0,from,to,start,end~0,7,30,0,40~1,30,200,100,120",
        "INTERVALS!first,second,start,end~7,30,0,40~30,200,100,120",
        "INTERVALS!first,second,t1,t2~7,30,0,40~30,200,100,120",
        "INTERVALS!a,b,first_seen,last_seen,start,end~7,30,1,2,0,40~30,200,3,4,100,120",
        "INTERVALS!id,from,to,start,end~5,7,30,0,40~9,30,200,100,120",
        "INTERVALS!node_a,node_b,rssi,first_seen,last_seen~7,30,-60,0,40~30,200,-70,100,120",
        "SOCIOPATTERNS!\"t\" \"i\" \"j\"~\"9\" 40 7 30~\"4\" 60 7 30~\"17\" 140 30 200",
        "SOCIOPATTERNS!# i j t weight~7 30 40 1~7 30 60 1~30 200 140 1",
        "INTERVALS!a,b,start,end~7,30,0,40~a,b,start,end~30,200,100,120",
        "INTERVALS!7,30,2024-05-31T08:00Z,2024-05-31 09:00:40+01~30,200,2024-05-31T09:01:40+0100,2024-05-31 02:32:00 -0530",
        "INTERVALS!# start end node peer~0 40 7 30~100 120 30 200",
        "INTERVALS!# columns: start end a b~0 40 7 30~100 120 30 200",
        "INTERVALS!# from start to finish~7 30 0 40~30 200 100 120",
        "INTERVALS!start_ts,end_ts,observer,observed~0,40,7,30~100,120,30,200",
        "INTERVALS!sender,friend,start,end~7,30,0,40~30,200,100,120",
        "ONE!0 CONN 7 30 up bt~5 CONN 7 30 up wifi~9 CONN 7 30 down bt~40 CONN 7 30 down wifi~100 CONN 30 200 up bt~120 CONN 30 200 down bt",
        "ONE!0 CONN 7 30 up -60~40 CONN 7 30 down -90~100 CONN 30 200 up bt~120 CONN 30 200 down",
        "SOCIOPATTERNS!\"t\" \"i\" \"j\"~40 \"Al Lee\" \"Bo Ray\"~60 \"Al Lee\" \"Bo Ray\"~140 \"Bo Ray\" \"Cy Ray\"",
        "SOCIOPATTERNS!40 \"Lee, Al\" \"Ray, Bo\"~60 \"Lee, Al\" \"Ray, Bo\"~140 \"Ray, Bo\" \"Ray, Cy\"",
        "SOCIOPATTERNS!\"40 7 30\"~\"60 7 30\"~\"140 30 200\"",
        "INTERVALS!7 30 \"2024-05-31 08:00:00\" \"2024-05-31 08:00:40\"~30 200 \"2024-05-31 08:01:40\" \"2024-05-31 08:02:00\"",
        "SOCIOPATTERNS!# Teams this week~40 7 30~60 7 30~140 30 200",
        "INTERVALS!Contacts of field teams~7 30 0 40~30 200 100 120",
        "INTERVALS!a,b,start_hms,end_hms~7,30,0,40~30,200,100,120",
        "INTERVALS!a,b,startMs,endms~7,30,0,40000~30,200,100000,120000",
        "INTERVALS!a,b,startMillis,ms_end~7,30,0,40000~30,200,100000,120000",
        "INTERVALS!observer,observed,first_ms,last_ms~7,30,0,40000~30,200,100000,120000",
        "INTERVALS!# observer observed first_ms last_ms~7 30 0 40000~30 200 100000 120000",
        "INTERVALS!7 30 20240531075930 20240531080010~30 200 20240531080110 20240531080130",
        "INTERVALS!7 30 202405310800 20240531080040~30 200 20240531080140 202405310802",
        "ONE!0 CONN 7 30 up bt~1 CONN 7 30 up bt~40 CONN 7 30 down bt~100 CONN 30 200 up bt~120 CONN 30 200 down bt",
        "INTERVALS!Al Na 0 40~Na Nan 100 120",
        "INTERVALS!a,b,start_ms,End (ms)~7,30,0,40000~30,200,100000,120000",
        "INTERVALS!7,30,2024-05-31T24:00:00Z,2024-06-01T00:00:40Z~30,200,2024-06-01T00:01:40Z,2024-06-01T00:02Z",
        "SOCIOPATTERNS!# contacts over time~40 7 30~60 7 30~140 30 200",
        "SOCIOPATTERNS!time,tag1,tag2,i,j~40,1,2,7,30~60,1,2,7,30~140,1,2,30,200",
        "ONE!120.0 CONN 200 30 down~# comment~0.1 CONN 7 30 up~1 CONN 30 7 UP~9 C M1 7 30 100~20 CONN 7 30 down~20 CONN 7 30 up~40 CONN 7 30 down~40 CONN 30 7 down~100 CONN 30 200 up"
      })
  void recordedVariantsGiveTheSameEncounters(TraceFormat format, String text) throws IOException {
    Scenario scenario = importTrace(format, text);
    assertThat(ScenarioFiles.readAll(scenario.openEncounters())).isEqualTo(EXPECTED);
    assertThat(ScenarioFiles.readAll(scenario.openMessages())).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "INTERVALS!1 2 0 5~1 2 9 8!line 2: the end \"8\" precedes",
        "INTERVALS!1 2 0 5~n/a 2 7 8!line 2: \"n/a\" is not a device's ID",
        "INTERVALS!1 2 0 5~1e+05 2 7 8!line 2: \"1e+05\" is not a device's ID",
        "INTERVALS!1 2 x 5~1 2 7 8!line 1: \"x\" is not a time",
        "INTERVALS!1;2;0;1,500!decimal or a thousands separator",
        "INTERVALS!a,b,start,contact_duration~1,2,3,40!needs an end time",
        "INTERVALS!w,x,y,durationSec~1,2,3,40!needs an end time",
        "INTERVALS!first,last,from,to~100,200,7,8!does not say which column",
        "INTERVALS!t_on,t_off,x,y~100,200,7,8!does not say which column",
        "INTERVALS!opened,closed,observer,observed~100,200,7,8!does not say which column",
        "INTERVALS!opened,end,x,y~100,200,7,8!does not say which column",
        "SOCIOPATTERNS!x,y,when~7,8,100!does not say which column",
        "INTERVALS!a,b,start_min,end_min~1,2,3,40!--time-unit",
        "INTERVALS!a b start duration~1 2 3 40!needs an end time",
        "INTERVALS!1 2 0 5~1 2 1700000000 1700000005!longer than 1000 days",
        "INTERVALS!1 7 8 0 5~2 7 8 9 11~3 7 8 20 22~4 7 8 30 35!row numbers or device IDs",
        "SOCIOPATTERNS!t;i;j~740;1;2~1.480;1;2!decimal or a thousands separator",
        "SOCIOPATTERNS!t,i,j~#N/A,1,2~40,1,2!is not a time",
        "SOCIOPATTERNS!20 1 2~40 1!line 2: field 3 is missing",
        "INTERVALS!a,b,rssi,t0,t9~1,2,-60,0,5!must name the needed ones",
        "SOCIOPATTERNS!t i j~9 40 7 30~4 60 7 30!may be a row name",
        "SOCIOPATTERNS!20 1 2~40 1 NA!\"NA\" is not a device's ID",
        "INTERVALS!7,30,0,40~a,b,start,end~30,200,100,120!line 2: the header follows rows",
        "INTERVALS!1,2,2024-02-30T08:00,2024-03-02T08:00!is not a time",
        "INTERVALS!# start end who whom~0 40 7 30!may be a header",
        "INTERVALS!1,2,2024-05-31T08:00,2024-05-31T24:00:01!is not a time",
        "SOCIOPATTERNS!t,i,j~\"40\",\"7\",\"30\",1~\"60\",\"7\",\"30\",1!may be a row name",
        "SOCIOPATTERNS!0,0,-2,-60~0,1,2,-80!\"-2\" is not a device's ID",
        "SOCIOPATTERNS!20241331080000 1 2!is not a time",
        "SOCIOPATTERNS!1700000000000000 1 2!is not a time",
        "SOCIOPATTERNS!0 1 2 9~1 1 3 9~2 2 3 9~3 3 4 9!row numbers or times",
        "ONE!20 1 2!unknown event",
        "ONE!20 CONN 1 2 down!no contact"
      })
  void malformedTraceIsRefusedBeforeAnyOutput(TraceFormat format, String text, String expected) {
    assertThatThrownBy(() -> importTrace(format, text))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expected);
    assertThat(directory.resolve("scenario")).doesNotExist();
  }

  @Test
  void workplaceTraceHasItsPublishedSize() throws IOException {
    Path trace = Path.of("../../shared/scenarios/workplace_InVS15_tij.dat.gz");
    assumeTrue(Files.exists(trace), "the recorded trace is absent: " + trace);
    assertThat(
            new TraceImporter(TraceFormat.SOCIOPATTERNS, LinkType.RADIO, 1, 1, 10, 1)
                .importTrace(trace, directory))
        .startsWith("217 phones")
        .endsWith("11.5 days");
  }

  @Test
  void connectionThatGoesDownAndUpAtOneTimeStaysUp() throws IOException {
    Scenario scenario =
        importTrace(
            TraceFormat.ONE, "0 CONN 1 2 up~10 CONN 1 2 down~10 CONN 1 2 up~900 CONN 2 3 down");
    assertThat(ScenarioFiles.readAll(scenario.openEncounters()))
        .containsExactly(new EncounterRow(0, 900, 0, 1, LinkType.RADIO, null));
  }

  @Test
  void importReplacesNeitherItsInputNorAFileOfTheUser() throws IOException {
    TraceImporter importer = new TraceImporter(TraceFormat.INTERVALS, LinkType.RADIO, 1, 1, 10, 1);
    Path trace = Files.writeString(directory.resolve("trace"), "7 30 0 40");
    Path output = Files.createDirectory(directory.resolve("field"));
    Path nodes = Files.writeString(output.resolve("nodes.csv"), "badge,owner");

    assertThatThrownBy(() -> importer.importTrace(trace, output)).hasMessageContaining("nodes.csv");
    assertThat(nodes).hasContent("badge,owner");

    Files.delete(nodes);
    importer.importTrace(trace, output);
    Files.delete(output.resolve("scenario.toml"));
    importer.importTrace(trace, output);
    Path input = Files.writeString(output.resolve("encounters.csv"), "7 30 0 40");
    assertThatThrownBy(() -> importer.importTrace(input, output)).hasMessageContaining("replace");
    assertThat(input).hasContent("7 30 0 40");
  }

  @Test
  void timeUnitScalesTheSteps() throws IOException {
    unitSeconds = 300;

    Scenario scenario = importTrace(TraceFormat.SOCIOPATTERNS, "1 7 30~2 7 30~576 30 200");

    assertThat(scenario.getSettings().durationSeconds()).isEqualTo(2 * 86_400);
  }

  @ParameterizedTest
  @CsvSource({
    "SOCIOPATTERNS, '%1$s %2$s %3$s', i j t",
    "INTERVALS, '%3$s %4$s %1$s %2$s', start end a b"
  })
  void timesInADevicesColumnNeedAHeader(TraceFormat format, String rowFormat, String header)
      throws IOException {
    String rows =
        IntStream.range(0, 2000)
            .mapToObj(
                row ->
                    rowFormat.formatted(row % 15, 15 + row % 13, 1000 + 40 * row, 1020 + 40 * row))
            .collect(Collectors.joining("~"));

    assertThatThrownBy(() -> importTrace(format, rows))
        .hasMessageContaining("another order; add a header");
    assertThat(importTrace(format, header + "~" + rows).getNodeCount()).isEqualTo(28);
  }

  @Test
  void gatewayLinkIsRefused() {
    TraceImporter importer = new TraceImporter(TraceFormat.ONE, LinkType.INTERNET, 1, 1, 10, 1);
    assertThatThrownBy(() -> importer.importTrace(directory.resolve("trace"), directory))
        .hasMessageContaining("radio or wifi");
  }
}
