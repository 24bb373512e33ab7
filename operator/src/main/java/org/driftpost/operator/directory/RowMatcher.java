package org.driftpost.operator.directory;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Projection;
import org.driftpost.operator.plan.RelayRow;

/**
 * Finds the village that each row of a new spreadsheet describes. The position outranks the name,
 * because a village's phones and its relay know only their position.
 */
final class RowMatcher {
  /** A row this near to a village's position may be that village, measured again. */
  private static final double MAX_CORRECTION_METRES = 1000;

  private final List<RelayRow> rows;
  private final Set<RelayEntry> unmatched;
  private final Map<String, RelayEntry> matches = new HashMap<>();

  private RowMatcher(List<RelayEntry> entries, List<RelayRow> rows) {
    this.rows = rows;
    unmatched = new LinkedHashSet<>(entries);
  }

  /** Returns the entry of {@code state} for each row that is not new, by the row's name. */
  static Map<String, RelayEntry> matchRows(OperatorState state, List<RelayRow> rows) {
    return new RowMatcher(state.relays(), rows).matchRemainingRows(state.network().getProjection());
  }

  /**
   * Returns the entry of {@code state} for each village of {@code other}, by its name there. A
   * holder number, its own or its relay's, identifies a village even if both its name and its
   * position differ.
   */
  static Map<String, RelayEntry> matchVillages(OperatorState state, OperatorState other) {
    RowMatcher matcher = new RowMatcher(state.relays(), other.listRows());
    matcher.matchByNumber(other.relays(), RelayEntry::villageHolder);
    matcher.matchByNumber(other.relays(), entry -> entry.provision().certificateNumber());
    return matcher.matchRemainingRows(state.network().getProjection());
  }

  private void matchByNumber(List<RelayEntry> villages, ToIntFunction<RelayEntry> getNumber) {
    Map<Integer, RelayEntry> entriesByNumber = new HashMap<>();
    unmatched.forEach(entry -> entriesByNumber.put(getNumber.applyAsInt(entry), entry));
    for (RelayEntry village : villages) {
      int number = getNumber.applyAsInt(village);
      RelayEntry entry = entriesByNumber.get(number);
      if (number >= 0 && !matches.containsKey(village.name()) && unmatched.remove(entry)) {
        matches.put(village.name(), entry);
      }
    }
  }

  private Map<String, RelayEntry> matchRemainingRows(Projection projection) {
    matchByKey(row -> List.of(toNameKey(row), row.latitude(), row.longitude()));
    matchByKey(row -> List.of(row.latitude(), row.longitude()));
    matchReusedNames(projection);
    matchByKey(RowMatcher::toNameKey);
    return matches;
  }

  private void matchByKey(Function<RelayRow, Object> toKey) {
    Map<Object, RelayEntry> entriesByKey = new HashMap<>();
    unmatched.forEach(old -> entriesByKey.put(toKey.apply(old.row()), old));
    for (RelayRow row : rows) {
      RelayEntry old = entriesByKey.get(toKey.apply(row));
      if (!matches.containsKey(row.name()) && unmatched.remove(old)) {
        matches.put(row.name(), old);
      }
    }
  }

  /** Matches a village whose name has gone to a distant row with a row near its position. */
  private void matchReusedNames(Projection projection) {
    Map<String, Position> positions =
        rows.stream()
            .collect(Collectors.toMap(RowMatcher::toNameKey, row -> row.project(projection)));
    for (RelayEntry old : List.copyOf(unmatched)) {
      Position position = old.row().project(projection);
      Position namesake = positions.get(toNameKey(old.row()));
      if (namesake == null || namesake.getDistanceMetres(position) <= MAX_CORRECTION_METRES) {
        continue;
      }
      RelayRow nearest = null;
      double minMetres = MAX_CORRECTION_METRES;
      for (RelayRow row : rows) {
        if (!matches.containsKey(row.name())) {
          double metres = row.project(projection).getDistanceMetres(position);
          if (metres <= minMetres) {
            nearest = row;
            minMetres = metres;
          }
        }
      }
      if (nearest != null) {
        unmatched.remove(old);
        matches.put(nearest.name(), old);
      }
    }
  }

  private static String toNameKey(RelayRow row) {
    return RelayRow.toNameKey(row.name());
  }
}
