package org.driftpost.operator.directory;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.plan.RelayRow;

/**
 * Merges the rows, the office, the design and the settings of two copies of the operator's state.
 * An item that only one has changed takes that copy's value; otherwise the later state wins.
 */
final class PlanMerger {
  private final OperatorState own;
  private final OperatorState later;
  private final UpdateHistory ownHistory;
  private final UpdateHistory laterHistory;
  private final List<RelayRow> rows;

  PlanMerger(OperatorState own, OperatorState later) throws IOException {
    this.own = own;
    this.later = later;
    ownHistory = own.readHistory();
    laterHistory = later.readHistory();
    rows = mergeRows();
  }

  List<RelayRow> getRows() {
    return rows;
  }

  /** Returns whether {@code own} has signed an update on which the later state does not build. */
  boolean hasUnknownUpdates() {
    return !laterHistory.containsAll(ownHistory);
  }

  boolean isUnknownLater(String item) {
    return !laterHistory.containsChange(ownHistory, item);
  }

  boolean isChangedOnlyByOwn(String item) {
    return isUnknownLater(item) && ownHistory.containsChange(laterHistory, item);
  }

  boolean hasLostChanges() {
    return !rows.equals(later.listRows())
        || isChangedOnlyByOwn(UpdateHistory.OFFICE_ITEM)
        || isChangedOnlyByOwn(UpdateHistory.DESIGN_ITEM)
        || Arrays.stream(Setting.values()).map(Setting::getName).anyMatch(this::isChangedOnlyByOwn);
  }

  /** {@code mergedNames} has the name in {@link #getRows} of each village of {@code own}. */
  void repeatChanges(NetworkUpdate update, Map<String, String> mergedNames) {
    update.addMergedUpdates(ownHistory);
    if (!rows.equals(later.listRows())) {
      update.replaceRows(rows);
    }
    String office = mergedNames.get(own.office());
    if (office != null && isChangedOnlyByOwn(UpdateHistory.OFFICE_ITEM)) {
      update.setOffice(office);
    }
    if (isChangedOnlyByOwn(UpdateHistory.DESIGN_ITEM)) {
      update.getBuilder().setDesign(own.network().getDesign());
    }
    for (Setting setting : Setting.values()) {
      if (isChangedOnlyByOwn(setting.getName())) {
        update.getBuilder().set(setting, own.network().get(setting));
      }
    }
  }

  private List<RelayRow> mergeRows() {
    Map<String, RelayRow> ownRows = indexRows(own);
    Map<String, RelayRow> merged = indexRows(later);
    merged.keySet().removeIf(item -> isChangedOnlyByOwn(item) && !ownRows.containsKey(item));
    Set<Position> laterPositions = new HashSet<>();
    merged.forEach(
        (item, row) -> {
          if (!isChangedOnlyByOwn(item)) {
            laterPositions.add(row.project(later.network().getProjection()));
          }
        });
    ownRows.forEach(
        (item, row) -> {
          // A row at the position of another is one village, which the copies have named apart.
          if (isChangedOnlyByOwn(item)
              && !laterPositions.contains(row.project(later.network().getProjection()))
              && (merged.containsKey(item) || later.findCourier(row.name()).isEmpty())) {
            merged.put(item, row);
          }
        });
    return merged.isEmpty() || merged.size() > NetworkBuilder.MAX_RELAY_COUNT
        ? later.listRows()
        : List.copyOf(merged.values());
  }

  private static Map<String, RelayRow> indexRows(OperatorState state) {
    Map<String, RelayRow> rowsByItem = new LinkedHashMap<>();
    state.listRows().forEach(row -> rowsByItem.put(UpdateHistory.getItemName(row), row));
    return rowsByItem;
  }
}
