package org.driftpost.operator.plan;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Pairs the rows of a new spreadsheet with the previous ones: by name, or else by position. */
public final class RelayMatcher {
  private final Map<String, RelayRow> previousByNewName = new HashMap<>();
  private final Map<String, RelayRow> unmatchedByKey = new LinkedHashMap<>();

  public RelayMatcher(List<RelayRow> previousRows, List<RelayRow> newRows) {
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

  /** Returns the previous row of each relay that is not new, by its new name. */
  public Map<String, RelayRow> getPreviousRows() {
    return previousByNewName;
  }

  public List<String> getMissingNames() {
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
