package org.driftpost.cli.operator;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Pairs the rows of a new spreadsheet with the previous ones: by name, or else by position. */
final class BoxMatcher {
  private final Map<String, RelayRow> previousByNewName = new HashMap<>();
  private final Map<String, RelayRow> unmatchedByKey = new LinkedHashMap<>();

  BoxMatcher(List<RelayRow> previousRows, List<RelayRow> newRows) {
    previousRows.forEach(row -> unmatchedByKey.put(RelayRow.toNameKey(row.name()), row));
    for (RelayRow row : newRows) {
      matchRow(row, RelayRow.toNameKey(row.name()));
    }
    Map<List<Double>, String> keysByPosition = new HashMap<>();
    unmatchedByKey.forEach((key, row) -> keysByPosition.put(toCoordinates(row), key));
    for (RelayRow row : newRows) {
      String key = keysByPosition.get(toCoordinates(row));
      if (key != null && !previousByNewName.containsKey(row.name())) {
        matchRow(row, key);
      }
    }
  }

  /** Returns the previous row of each box that is not new, by the box's new name. */
  Map<String, RelayRow> getPreviousRows() {
    return previousByNewName;
  }

  List<String> getMissingNames() {
    return unmatchedByKey.values().stream().map(RelayRow::name).toList();
  }

  private void matchRow(RelayRow row, String previousKey) {
    RelayRow previous = unmatchedByKey.remove(previousKey);
    if (previous != null) {
      previousByNewName.put(row.name(), previous);
    }
  }

  private static List<Double> toCoordinates(RelayRow row) {
    return List.of(row.latitude(), row.longitude());
  }
}
