package org.driftpost.operator.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.driftpost.core.model.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit sets the directory.
class RelaySpreadsheetTest {
  private static final String HEADER = "name,latitude,longitude,workers,adjoining\n";

  @TempDir Path directory;

  @Test
  void spreadsheetExportReadsLikeCleanFile() throws IOException {
    String text =
        """
        \uFEFFBoxes of the district

        Workers nearby;Notes;Box;LAT;Lon;Adjoining boxes
        1 260;x; Ford, Upper ;-3,37;36,68;"mill (20); Ridge"
        ;;;;;
        45;;Mill;-3,5;36;ford, upper
        120,00;;Ridge;-3;37;-
        """
            .replace("\n", "\r\n");
    assertThat(readRows(text))
        .containsExactly(
            new RelayRow("Ford, Upper", -3.37, 36.68, 1260, Map.of("Mill", 20, "Ridge", 1)),
            new RelayRow("Mill", -3.5, 36, 45, Map.of("Ford, Upper", 1)),
            new RelayRow("Ridge", -3, 37, 120, Map.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-3.37",
        "\u22123,37",
        "3.37 s",
        "S3.37°",
        "3°22'12\"S",
        "-3 22.2",
        "-3.37E+00",
        "-३.३७"
      })
  void coordinateSpellingsAgree(String text) {
    assertThat(Axis.LATITUDE.parseDegrees(text).orElseThrow()).isCloseTo(-3.37, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "NaN", "90.1", "3.37 E", "-3.37 S", "3°61'", "3.5 30", "1.234.567"})
  void ambiguousOrInvalidLatitudeIsRefused(String text) {
    assertThat(Axis.LATITUDE.parseDegrees(text)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "B,91,0,1,|line 3: latitude must be degrees",
        "B,0,0,1.260,|workers must be an integer without separators",
        "a,0,0,1,|an earlier row also has the name",
        "???,0,0,1,|has lost letters",
        "Ni?o,0,0,1,|has lost letters",
        "B,0,0,1,Nowhere|no row has that name",
        "B,0,0,1,A (0.3)|must be a whole number",
        "B,0,0,1,\"A (0,3)\"|must be a whole number",
        "B,-3,37,36,68,260|more values than the header",
      })
  void errorNamesTheCause(String row, String expected) {
    assertThatThrownBy(() -> readRows(HEADER + "A,0,0,1,\n" + row))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void nameInAnotherEncodingIsRefused() throws IOException {
    Path file = directory.resolve("latin.csv");
    Files.writeString(file, HEADER + "Moulín,0,0,1,", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> RelaySpreadsheet.readRows(file)).hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Adjoining villages", "Neighbouring relays (trips)", "Routes", "\"a, adjacent\""})
  void routeHeaderIsRecognizedInAnyWording(String header) throws IOException {
    assertThat(
            readRows(
                    "Village name,Latitude (deg),lon,workers,"
                        + header
                        + "\nA,0,0,1,B (4)\nB,0,1,1,")
                .get(0)
                .adjoining())
        .isEqualTo(Map.of("B", 4));
  }

  @Test
  void routesInSeveralColumnsAreAllRead() throws IOException {
    String text = "name,lat,lon,workers,Adjoining 1,Adjoining 2\nA,0,0,1,B,C (3)\nB,0,1,1\nC,0,2,1";
    assertThat(readRows(text).get(0).adjoining()).isEqualTo(Map.of("B", 1, "C", 3));
  }

  @Test
  void routesUnderAnUnknownHeaderAreRefusedButADistrictColumnIsIgnored() throws IOException {
    String header = "name,lat,lon,workers,Other\n";
    assertThatThrownBy(() -> readRows(header + "A,0,0,1,B (4)\nB,0,1,1,C\nC,0,2,1,"))
        .hasMessageContaining("the column \"Other\" names other rows");
    assertThat(readRows(header + "A,0,0,1,A\nB,0,1,1,A\nC,0,2,1,A")).hasSize(3);
  }

  @Test
  void repeatedColumnIsRefused() {
    assertThatThrownBy(() -> readRows("name,lat,lon,workers,Workers\nA,0,0,1,2"))
        .hasMessageContaining("two columns have the name");
  }

  @Test
  void rowOfTotalsIsRefused() {
    assertThatThrownBy(() -> readRows("name,lat,lon,workers\nA,1,1,5\nB,1,2,6\nTotal,2,3,11"))
        .hasMessageContaining("line 4: \"Total\" looks like a row of totals");
  }

  @Test
  void everyBadRowIsReportedInOneRun() {
    String rows =
        IntStream.range(0, 1166)
            .mapToObj(row -> "v" + row + ",x,0,1,\n")
            .collect(Collectors.joining());
    Throwable error = catchThrowable(() -> readRows(HEADER + rows + "A,0,0,1,v7; Nowhere"));
    assertThat(error).hasMessageContaining("1167 errors");
    assertThat(error.getSuppressed()[1165]).hasMessageContaining("line 1167: latitude");
    assertThat(error.getSuppressed()[1166]).hasMessageContainingAll("line 1168", "Nowhere");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE"})
  void utf16IsNamed(String charset) throws IOException {
    Path file =
        Files.writeString(directory.resolve("relays.csv"), HEADER, Charset.forName(charset));
    assertThatThrownBy(() -> RelaySpreadsheet.readRows(file)).hasMessageContaining("is UTF-16");
  }

  @Test
  void workbookIsNamed() throws IOException {
    Path file = directory.resolve("relays.csv");
    try (ZipOutputStream workbook = new ZipOutputStream(Files.newOutputStream(file))) {
      workbook.putNextEntry(new ZipEntry("xl/workbook.xml"));
    }
    assertThatThrownBy(() -> RelaySpreadsheet.readRows(file)).hasMessageContaining(".xlsx");
  }

  private List<RelayRow> readRows(String text) throws IOException {
    return RelaySpreadsheet.readRows(Files.writeString(directory.resolve("relays.csv"), text));
  }
}
