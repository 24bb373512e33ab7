package org.driftpost.core.channel.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A team or a list of the staff sheet that continues under {@code newName}. */
public record GroupRename(boolean isList, String oldName, String newName) {
  public GroupRename {
    oldName = ContactNames.normalize(oldName);
    newName = ContactNames.normalize(newName);
  }

  /**
   * Returns the names that only {@code before} has, each with the name that only {@code after} has
   * for most of its remaining workers. Of several candidates, the most similar membership wins.
   */
  public static List<GroupRename> detect(
      Collection<StaffEntry> before, Collection<StaffEntry> after) {
    List<GroupRename> renames = detect(before, after, false);
    renames.addAll(detect(before, after, true));
    return renames;
  }

  private static List<GroupRename> detect(
      Collection<StaffEntry> before, Collection<StaffEntry> after, boolean isList) {
    Function<StaffEntry, List<String>> listNames = entry -> listGroupNames(entry, isList);
    Set<String> namesBefore = new HashSet<>();
    Set<String> namesAfter = new HashSet<>();
    before.forEach(entry -> namesBefore.addAll(listNames.apply(entry)));
    after.forEach(entry -> namesAfter.addAll(listNames.apply(entry)));
    if (namesBefore.containsAll(namesAfter) || namesAfter.containsAll(namesBefore)) {
      return new ArrayList<>();
    }

    Map<String, StaffEntry> afterById = new HashMap<>();
    after.forEach(entry -> afterById.put(StaffKeys.getIdKey(entry.id()), entry));
    Map<String, Integer> rowCounts = new HashMap<>();
    Map<GroupRename, Integer> movedCounts = new HashMap<>();
    for (StaffEntry entry : before) {
      StaffEntry next = afterById.get(StaffKeys.getIdKey(entry.id()));
      if (next == null) {
        continue;
      }
      List<String> oldNames = new ArrayList<>(listNames.apply(entry));
      List<String> newNames = new ArrayList<>(listNames.apply(next));
      oldNames.removeIf(namesAfter::contains);
      newNames.removeIf(namesBefore::contains);
      newNames.forEach(name -> rowCounts.merge(name, 1, Integer::sum));
      for (String oldName : oldNames) {
        rowCounts.merge(oldName, 1, Integer::sum);
        newNames.forEach(
            name -> movedCounts.merge(new GroupRename(isList, oldName, name), 1, Integer::sum));
      }
    }
    return selectBest(movedCounts, rowCounts);
  }

  /** {@code rowCounts} has each old and each new name; no name is both. */
  private static List<GroupRename> selectBest(
      Map<GroupRename, Integer> movedCounts, Map<String, Integer> rowCounts) {
    Map<GroupRename, Double> jaccardDistances = new HashMap<>();
    movedCounts.forEach(
        (rename, movedCount) -> {
          int oldCount = rowCounts.getOrDefault(rename.oldName, 0);
          int newCount = rowCounts.getOrDefault(rename.newName, 0);
          int unionCount = oldCount + newCount - movedCount;
          // The old name stays an alias, so it must not come to mean a mostly different group.
          if (2 * movedCount > oldCount && 2 * movedCount >= newCount) {
            jaccardDistances.put(rename, 1 - (double) movedCount / unionCount);
          }
        });
    List<GroupRename> candidates = new ArrayList<>(jaccardDistances.keySet());
    candidates.sort(
        Comparator.<GroupRename, Double>comparing(jaccardDistances::get)
            .thenComparing(GroupRename::oldName)
            .thenComparing(GroupRename::newName));
    Set<String> usedNames = new HashSet<>();
    List<GroupRename> renames = new ArrayList<>();
    for (GroupRename rename : candidates) {
      if (!usedNames.contains(rename.oldName) && usedNames.add(rename.newName)) {
        usedNames.add(rename.oldName);
        renames.add(rename);
      }
    }
    return renames;
  }

  /** Returns the names of the lists of {@code entry}, or else that of its team if it has one. */
  public static List<String> listGroupNames(StaffEntry entry, boolean isList) {
    return isList ? entry.lists() : entry.team().isEmpty() ? List.of() : List.of(entry.team());
  }
}
