package org.driftpost.cli.staff;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.host.api.StaffHandlers;

/**
 * The difference between an office's rows and a sheet.
 *
 * @param storedCount how many workers the office has before the change
 * @param rows the whole sheet
 */
record StaffPlan(
    List<StaffSheet.Row> added,
    List<Change> changed,
    List<StaffEntry> departed,
    List<GroupRename> renames,
    int storedCount,
    List<StaffSheet.Row> rows) {
  /** {@code rejoins} says that the worker has left a group, and is invited to it again. */
  record Change(StaffEntry before, StaffSheet.Row row, boolean rejoins) {}

  /** So few changed cells are ordinary even in a small sheet. */
  private static final int MIN_SUSPICIOUS_EDIT_COUNT = 10;

  /** {@code leaverIds} are the stored workers who have left their team or one of their lists. */
  static StaffPlan compare(
      List<StaffEntry> stored, Set<String> leaverIds, List<StaffSheet.Row> rows) {
    Map<String, StaffEntry> remaining = new TreeMap<>();
    stored.forEach(entry -> remaining.put(entry.id(), entry));
    List<StaffSheet.Row> added = new ArrayList<>();
    List<Change> changed = new ArrayList<>();
    for (StaffSheet.Row row : rows) {
      StaffEntry before = remaining.remove(row.entry().id());
      if (before == null) {
        added.add(row);
      } else if (!before.equals(row.entry()) || leaverIds.contains(before.id())) {
        changed.add(new Change(before, row, leaverIds.contains(before.id())));
      }
    }
    return new StaffPlan(
        added,
        changed,
        List.copyOf(remaining.values()),
        GroupRename.detect(stored, rows.stream().map(StaffSheet.Row::entry).toList()),
        stored.size(),
        rows);
  }

  boolean isEmpty() {
    return added.isEmpty() && changed.isEmpty() && departed.isEmpty();
  }

  /** Changes precede additions, so that a worker who moves frees a team's slot first. */
  List<StaffEntry> listEntriesToPut() {
    return Stream.concat(changed.stream().map(Change::row), added.stream())
        .map(StaffSheet.Row::entry)
        .toList();
  }

  /** Returns what suggests a partial, wrongly sorted or wrongly labelled sheet; usually nothing. */
  List<String> listRisks() {
    List<String> risks = new ArrayList<>();
    if (!departed.isEmpty() && 10 * departed.size() >= storedCount) {
      risks.add("the sheet removes %s of the %s workers".formatted(departed.size(), storedCount));
    }
    addEditRisk(risks, "renames", (before, after) -> !before.name().equals(after.name()));
    Set<GroupRename> renameSet = Set.copyOf(renames);
    addEditRisk(
        risks,
        "changes or empties the team or the lists of",
        (before, after) ->
            losesGroup(before, after, false, renameSet)
                || losesGroup(before, after, true, renameSet));
    return risks;
  }

  /** Returns whether the worker leaves a list, or else the team, other than by its rename. */
  private static boolean losesGroup(
      StaffEntry before, StaffEntry after, boolean isList, Set<GroupRename> renames) {
    List<String> newNames = GroupRename.listGroupNames(after, isList);
    return GroupRename.listGroupNames(before, isList).stream()
        .anyMatch(
            oldName ->
                !newNames.contains(oldName)
                    && newNames.stream()
                        .noneMatch(
                            name -> renames.contains(new GroupRename(isList, oldName, name))));
  }

  private void addEditRisk(
      List<String> risks, String verb, BiPredicate<StaffEntry, StaffEntry> isEdited) {
    long count =
        changed.stream().filter(each -> isEdited.test(each.before(), each.row().entry())).count();
    if (count >= MIN_SUSPICIOUS_EDIT_COUNT && 10 * count >= storedCount) {
      risks.add("the sheet %s %s of the %s workers".formatted(verb, count, storedCount));
    }
  }

  /** Returns one line for each rename, change and departure, and for the first additions. */
  List<String> formatLines(int maxAdditionCount) {
    List<String> lines = new ArrayList<>();
    added.stream().limit(maxAdditionCount).forEach(row -> lines.add("Add " + format(row.entry())));
    if (added.size() > maxAdditionCount) {
      lines.add("Add " + (added.size() - maxAdditionCount) + " more; --dry-run lists them all");
    }
    for (GroupRename rename : renames) {
      lines.add(
          "Rename the %s \"%s\" to \"%s\"; it keeps its messages"
              .formatted(rename.isList() ? "list" : "team", rename.oldName(), rename.newName()));
    }
    changed.forEach(change -> lines.add(formatChange(change)));
    departed.forEach(entry -> lines.add("Remove " + format(entry)));
    return lines;
  }

  /** Shows at a glance whether every column was understood. */
  String formatTotals() {
    List<StaffEntry> entries = rows.stream().map(StaffSheet.Row::entry).toList();
    return "Workers: %s. Teams: %s. Lists: %s. Workers with a supervisor: %s."
        .formatted(
            entries.size(),
            entries.stream()
                .map(StaffEntry::team)
                .filter(team -> !team.isEmpty())
                .distinct()
                .count(),
            entries.stream().flatMap(entry -> entry.lists().stream()).distinct().count(),
            entries.stream().filter(entry -> !entry.supervisorId().isEmpty()).count());
  }

  private static String formatChange(Change change) {
    JsonNode before = StaffHandlers.toJson(change.before());
    List<String> details = new ArrayList<>();
    StaffHandlers.toJson(change.row().entry())
        .forEachEntry(
            (field, value) -> {
              if (!value.equals(before.get(field))) {
                details.add(field + " from " + before.get(field) + " to " + value);
              }
            });
    if (change.rejoins()) {
      details.add("has left a group, and is invited again");
    }
    return "Change " + format(change.before()) + ": " + String.join("; ", details);
  }

  private static String format(StaffEntry entry) {
    return "%s (id %s, %s)".formatted(entry.name(), entry.id(), entry.village());
  }
}
