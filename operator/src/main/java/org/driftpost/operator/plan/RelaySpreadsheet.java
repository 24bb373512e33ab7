package org.driftpost.operator.plan;

import static org.driftpost.operator.table.TableReader.quote;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.operator.table.RowErrors;
import org.driftpost.operator.table.TableReader;
import org.jspecify.annotations.Nullable;

/** Reads the operator's list of relays. Each error names the file, the line and the value. */
public final class RelaySpreadsheet {
  private static final int NAME = 0;
  private static final int LATITUDE = 1;
  private static final int LONGITUDE = 2;
  private static final int WORKERS = 3;
  private static final String[] COLUMNS = {
    "name|box|box name|relay|relay name|village|village name|site|site name",
    "latitude|lat",
    "longitude|lon|lng|long",
    "workers|workers nearby|nearby workers|worker count|number of workers|population",
  };

  /** Every column whose header matches holds routes, such as "Adjoining villages" or "Route 2". */
  private static final Pattern ROUTE_HEADER =
      Pattern.compile(".*(adjoin|adjacen|neighbo).*|(routes?|connections?)(to|\\d*)");

  private static final int MAX_NAME_LENGTH = 100;
  private static final Pattern NAME_WITH_TRIPS = Pattern.compile("(.*)[(:] ?(\\d{1,9}) ?\\)?");

  /** A cell outside the required columns, which is parsed once all names are known. */
  private record Cell(String location, String header, String rowName, String text) {
    boolean isInRouteColumn() {
      return ROUTE_HEADER.matcher(TableReader.toKey(header)).matches();
    }
  }

  private final Path file;
  private final RowErrors errors;
  private final Map<String, String> namesByKey = new HashMap<>();
  private final Map<String, RelayRow> rowsByName = new LinkedHashMap<>();
  private final List<Cell> cells = new ArrayList<>();

  private RelaySpreadsheet(Path file) {
    this.file = file;
    errors = new RowErrors(file);
  }

  public static List<RelayRow> readRows(Path file) {
    return new RelaySpreadsheet(file).readAllRows();
  }

  private List<RelayRow> readAllRows() {
    try (TableReader table = new TableReader(file, COLUMNS.length, COLUMNS)) {
      for (int rowCount = 0; table.advance(); rowCount++) {
        if (rowCount == NetworkBuilder.MAX_RELAY_COUNT) {
          throw table.createError("a network has at most " + rowCount + " relays");
        }
        errors.tryRow(() -> readRow(table));
      }
    }
    List<Cell> routeCells = cells.stream().filter(Cell::isInRouteColumn).toList();
    routeCells.forEach(cell -> errors.tryRow(() -> addRoutes(cell)));
    errors.throwIfAny();
    if (rowsByName.isEmpty()) {
      throw new MalformedDataException(file + ": there is no row below the header");
    }
    if (routeCells.isEmpty()) {
      checkForUnrecognizedRoutes();
    }
    return List.copyOf(rowsByName.values());
  }

  private void readRow(TableReader table) {
    String name = readName(table);
    if (table.hasFieldsBeyondHeader()) {
      throw table.createError(
          "the row has more values than the header; put a value with a separator in quotes");
    }
    double latitude = readDegrees(table, LATITUDE, Axis.LATITUDE);
    double longitude = readDegrees(table, LONGITUDE, Axis.LONGITUDE);
    int workerCount = table.getInt(WORKERS, 0, NetworkBuilder.MAX_POPULATION);
    rowsByName.put(name, new RelayRow(name, latitude, longitude, workerCount, new TreeMap<>()));
    for (var field : table.getOtherFields().entrySet()) {
      String text = table.getFieldText(field.getKey());
      if (!text.isEmpty()) {
        cells.add(new Cell(table.getLocation(), field.getValue(), name, text));
      }
    }
  }

  private String readName(TableReader table) {
    String name = table.getName(NAME);
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw table.createError(NAME, "1 to " + MAX_NAME_LENGTH + " characters");
    }
    if (namesByKey.putIfAbsent(RelayRow.toNameKey(name), name) != null) {
      throw table.createError("an earlier row also has the name " + quote(name));
    }
    return name;
  }

  private static double readDegrees(TableReader table, int column, Axis axis) {
    return axis.parseDegrees(table.getText(column))
        .orElseThrow(() -> table.createError(column, axis.describeFormat()));
  }

  private void addRoutes(Cell cell) {
    Map<String, Integer> routes =
        Objects.requireNonNull(rowsByName.get(cell.rowName())).adjoining();
    String unknownName = parseRoutes(cell, routes);
    if (unknownName != null) {
      String nameBeforeTrips = unknownName.replaceFirst("[(:][^(:]*$", "");
      if (namesByKey.containsKey(RelayRow.toNameKey(nameBeforeTrips))) {
        throw new MalformedDataException(
            String.format(
                "%s: the trips a day in %s must be a whole number, such as (2)",
                cell.location(), quote(unknownName)));
      }
      throw new MalformedDataException(
          String.format(
              "%s: %s adjoins %s, but no row has that name",
              cell.location(), quote(cell.rowName()), quote(unknownName)));
    }
  }

  /**
   * Refuses routes under an unknown header, which would otherwise be dropped. A column such as
   * "District" also names other rows, but one at a time, without trips, and many times the same.
   */
  private void checkForUnrecognizedRoutes() {
    Map<String, List<Cell>> columns =
        cells.stream()
            .collect(Collectors.groupingBy(Cell::header, TreeMap::new, Collectors.toList()));
    for (List<Cell> column : columns.values()) {
      int routeCellCount = 0;
      boolean hasListOrTrips = false;
      Set<String> targets = new HashSet<>();
      for (Cell cell : column) {
        Map<String, Integer> routes = new HashMap<>();
        if (parseRoutes(cell, routes) == null && !routes.isEmpty()) {
          routeCellCount++;
          targets.addAll(routes.keySet());
          hasListOrTrips |= routes.values().stream().mapToLong(trips -> trips).sum() > 1;
        }
      }
      if (2 * routeCellCount > column.size()
          && (hasListOrTrips || 2 * targets.size() > routeCellCount)) {
        throw new MalformedDataException(
            String.format(
                "%s: the column %s names other rows; call it \"adjoining\" if it lists routes, and"
                    + " otherwise delete it",
                file, quote(column.get(0).header())));
      }
    }
  }

  /**
   * Adds the cell's routes to {@code routes}, and returns its first unknown name or null. A comma
   * separates names only where the text around it is not itself a name or a fraction.
   */
  private @Nullable String parseRoutes(Cell cell, Map<String, Integer> routes) {
    for (String item : cell.text().split("[;|\\r\\n]", -1)) {
      if (!parseRoute(cell.rowName(), item, routes)) {
        for (String part : item.split(",(?!\\d+ ?\\))", -1)) {
          if (!parseRoute(cell.rowName(), part, routes)) {
            return part.strip();
          }
        }
      }
    }
    return null;
  }

  /** Returns false if {@code item} is neither blank nor a name with optional trips. */
  private boolean parseRoute(String rowName, String item, Map<String, Integer> routes) {
    String name = namesByKey.get(RelayRow.toNameKey(item));
    int dailyTrips = 1;
    Matcher matcher = NAME_WITH_TRIPS.matcher(item.strip());
    if (name == null && matcher.matches()) {
      name = namesByKey.get(RelayRow.toNameKey(matcher.group(1)));
      dailyTrips = Integer.parseInt(matcher.group(2));
    }
    if (name != null && !name.equals(rowName)) {
      routes.merge(name, dailyTrips, Math::max);
    }
    return name != null || item.isBlank() || item.strip().equals("-");
  }
}
