package org.driftpost.operator.directory;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.network.Setting;

/**
 * Merges the rows, the office, the design and the settings of two copies of the operator's state.
 * An item that only one has changed takes that copy's value; otherwise the later state wins. All
 * rows are one item, since routes and zones make each depend on the others.
 */
final class PlanMerger {
  private final OperatorState own;
  private final OperatorState later;
  private final UpdateHistory ownHistory;
  private final UpdateHistory laterHistory;

  PlanMerger(OperatorState own, OperatorState later) throws IOException {
    this.own = own;
    this.later = later;
    ownHistory = own.readHistory();
    laterHistory = later.readHistory();
  }

  /** Returns the state whose rows the merged state has. */
  OperatorState getRowSource() {
    return keepsOwnRows() ? own : later;
  }

  /** Returns whether {@code own} has signed a change of the rows that the merge discards. */
  boolean hasRowConflict() {
    boolean mayHaveEarlierChange = hasUnknownUpdates() && !hasSameInitialRows() && !hasSameRows();
    return (hasUnknownRows() || mayHaveEarlierChange) && !keepsOwnRows();
  }

  /** Returns whether {@code own} has signed an update on which the later state does not build. */
  boolean hasUnknownUpdates() {
    return !laterHistory.containsAll(ownHistory);
  }

  boolean isUnknownLater(String item) {
    return !laterHistory.containsChange(ownHistory, item);
  }

  /** Unlike {@link #isUnknownLater}, this allows for updates of releases without a history. */
  boolean mayBeUnknownLater(String item) {
    return !laterHistory.provesChange(ownHistory, item);
  }

  boolean isChangedOnlyByOwn(String item) {
    return isUnknownLater(item) && ownHistory.containsChange(laterHistory, item);
  }

  /** {@code mergedNames} has the name in {@link #getRowSource} of each village of {@code own}. */
  void repeatChanges(NetworkUpdate update, Map<String, String> mergedNames) throws IOException {
    update.addMergedUpdates(own);
    if (keepsOwnRows()) {
      update.replaceRows(own.listRows(), matchCurrentEntries(update));
    }
    if (keepsOwnZones()) {
      update.keepZones(own);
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

  /** The entries of {@code update} have the merged holders and provisions, unlike {@code later}. */
  private Map<String, RelayEntry> matchCurrentEntries(NetworkUpdate update) {
    Map<String, RelayEntry> matches = RowMatcher.matchVillages(later, own);
    OperatorState current = later.withRelays(update.getRelays());
    matches.replaceAll((name, entry) -> current.getRelay(entry.name()));
    return matches;
  }

  private boolean hasUnknownRows() {
    return isUnknownLater(UpdateHistory.ROWS_ITEM) && !hasSameRows();
  }

  /** An update without a snapshot can have changed the rows, and is in neither history. */
  private boolean hasSameInitialRows() {
    return ownHistory.initialRowsDigest().equals(laterHistory.initialRowsDigest());
  }

  private boolean hasSameRows() {
    return Set.copyOf(own.listRows()).equals(Set.copyOf(later.listRows()));
  }

  /**
   * Returns whether only {@code own} has planned zones. Their IDs depend on the order of its
   * changes, so planning them again can give others.
   */
  private boolean keepsOwnZones() {
    Setting minimum = Setting.MIN_ZONE_POPULATION;
    List<String> items = List.of(UpdateHistory.ROWS_ITEM, minimum.getName());
    return (keepsOwnRows() || hasSameRows())
        && items.stream().anyMatch(this::isUnknownLater)
        && items.stream().allMatch(item -> ownHistory.containsChange(laterHistory, item))
        // An update without a snapshot can have planned zones, and is in neither history.
        && (isUnknownLater(minimum.getName())
            || own.network().get(minimum) == later.network().get(minimum))
        && own.network().getZoneMap().getZoneCount() >= later.network().getZoneMap().getZoneCount();
  }

  private boolean keepsOwnRows() {
    return hasUnknownRows()
        && isChangedOnlyByOwn(UpdateHistory.ROWS_ITEM)
        && hasSameInitialRows()
        && own.listRows().stream().noneMatch(row -> later.isOnlyCourierName(row.name()));
  }
}
