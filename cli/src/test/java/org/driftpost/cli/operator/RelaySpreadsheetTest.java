package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
      strings = {"-3.37", "\u22123,37", "3.37 s", "S3.37°", "3°22'12\"S", "-3 22.2", "-3.37E+00"})
  void coordinateSpellingsAgree(String text) {
    assertThat(Coordinate.LATITUDE.parseDegrees(text).orElseThrow()).isCloseTo(-3.37, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "NaN", "90.1", "3.37 E", "-3.37 S", "3°61'", "3.5 30", "1.234.567"})
  void ambiguousOrInvalidLatitudeIsRefused(String text) {
    assertThat(Coordinate.LATITUDE.parseDegrees(text)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "B,91,0,1,|line 3: latitude must be degrees",
        "B,0,0,1.260,|workers must be an integer without separators",
        "a,0,0,1,|an earlier row also has the name",
        "B,0,0,1,Nowhere|no row has that name",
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

  private List<RelayRow> readRows(String text) throws IOException {
    return RelaySpreadsheet.readRows(Files.writeString(directory.resolve("relays.csv"), text));
  }
}
