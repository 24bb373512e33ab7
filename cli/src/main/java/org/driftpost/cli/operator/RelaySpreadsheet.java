package org.driftpost.cli.operator;

import static org.driftpost.operator.table.TableReader.quote;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.operator.table.TableReader;

/** Reads the operator's list of relay boxes. Each error names the file, the row and the value. */
final class RelaySpreadsheet {
  private static final int NAME = 0;
  private static final int LATITUDE = 1;
  private static final int LONGITUDE = 2;
  private static final int WORKERS = 3;
  private static final int ADJOINING = 4;
  private static final String[] COLUMNS = {
    "name|box|box name|relay|relay name|village|site",
    "latitude|lat",
    "longitude|lon|lng|long",
    "workers|workers nearby|nearby workers|worker count|population",
    "adjoining|adjoining boxes|adjoins|adjacent|adjacent boxes|neighbors|neighbours",
  };

  private static final int MAX_NAME_LENGTH = 100;
  private static final Pattern NAME_WITH_TRIPS = Pattern.compile("(.*)[(:] ?(\\d{1,9}) ?\\)?");

  private final Path file;
  private final Map<String, String> namesByKey = new HashMap<>();

  private RelaySpreadsheet(Path file) {
    this.file = file;
  }

  static List<RelayRow> readRows(Path file) {
    return new RelaySpreadsheet(file).readAllRows();
  }

  private List<RelayRow> readAllRows() {
    List<RelayRow> rows = new ArrayList<>();
    List<String> adjoiningCells = new ArrayList<>();
    try (TableReader table = new TableReader(file, ADJOINING, COLUMNS)) {
      while (table.advance()) {
        if (rows.size() == NetworkBuilder.MAX_RELAY_COUNT) {
          throw table.createError("a network has at most " + rows.size() + " relay boxes");
        }
        if (table.hasFieldsBeyondHeader()) {
          throw table.createError(
              "the row has more values than the header; put a value with a comma in quotes");
        }
        rows.add(
            new RelayRow(
                readName(table),
                readDegrees(table, LATITUDE, Coordinate.LATITUDE),
                readDegrees(table, LONGITUDE, Coordinate.LONGITUDE),
                table.getInt(WORKERS, 0, NetworkBuilder.MAX_POPULATION),
                new TreeMap<>()));
        adjoiningCells.add(table.getText(ADJOINING));
      }
    }
    if (rows.isEmpty()) {
      throw new MalformedDataException(file + ": there is no row below the header");
    }
    for (int index = 0; index < rows.size(); index++) {
      parseAdjoining(rows.get(index), adjoiningCells.get(index));
    }
    return rows;
  }

  private String readName(TableReader table) {
    String name = table.getText(NAME).replaceAll("(?U)\\s+", " ").strip();
    if (name.indexOf('\uFFFD') >= 0) {
      throw table.createError("the name " + quote(name) + " is not UTF-8; save as CSV UTF-8");
    }
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw table.createError(NAME, "1 to " + MAX_NAME_LENGTH + " characters");
    }
    if (namesByKey.put(RelayRow.toNameKey(name), name) != null) {
      throw table.createError("an earlier row also has the name " + quote(name));
    }
    return name;
  }

  private static double readDegrees(TableReader table, int column, Coordinate coordinate) {
    return coordinate
        .parseDegrees(table.getText(column))
        .orElseThrow(() -> table.createError(column, coordinate.describeFormat()));
  }

  /** A comma separates names only where the text around it is not itself a name. */
  private void parseAdjoining(RelayRow row, String cell) {
    for (String item : cell.split("[;|\\r\\n]", -1)) {
      if (!addRoute(row, item)) {
        for (String part : item.split(",", -1)) {
          if (!addRoute(row, part)) {
            throw new MalformedDataException(
                String.format(
                    "%s: %s adjoins %s, but no row has that name",
                    file, quote(row.name()), quote(part.strip())));
          }
        }
      }
    }
  }

  /** Returns false if {@code item} is neither blank nor a name with optional trips. */
  private boolean addRoute(RelayRow row, String item) {
    String name = namesByKey.get(RelayRow.toNameKey(item));
    int dailyTrips = 1;
    Matcher matcher = NAME_WITH_TRIPS.matcher(item.strip());
    if (name == null && matcher.matches()) {
      name = namesByKey.get(RelayRow.toNameKey(matcher.group(1)));
      dailyTrips = Integer.parseInt(matcher.group(2));
    }
    if (name != null && !name.equals(row.name())) {
      row.adjoining().merge(name, dailyTrips, Math::max);
    }
    return name != null || item.isBlank() || item.strip().equals("-");
  }
}
