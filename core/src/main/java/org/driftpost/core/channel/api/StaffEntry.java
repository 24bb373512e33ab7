package org.driftpost.core.channel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One worker's row of an office's staff sheet.
 *
 * @param team empty for none
 * @param supervisorId another row's {@code id}, or empty
 * @param lists the names of the worker's announcement lists, which the constructor sorts
 */
public record StaffEntry(
    String id, String name, String village, String team, String supervisorId, List<String> lists) {
  public static final int MAX_LIST_COUNT = 8;

  /** Each is a contact on the supervisor's phone. */
  public static final int MAX_SUPERVISED_COUNT = 1000;

  /** Leaves space for the suffix that tells a list's parts, or a list and a team, apart. */
  private static final int MAX_GROUP_NAME_BYTES = 96;

  private static final int MAX_GROUP_NAME_CHARACTERS = 52;

  /** It is a part of a namesake's contact name. */
  private static final int MAX_ID_CHARACTERS = 40;

  public StaffEntry {
    id = ContactNames.getKey(id);
    name = ContactNames.normalize(name);
    // An office keeps 40,000 rows, which repeat these values.
    village = ContactNames.normalize(village).intern();
    team = ContactNames.normalize(team).intern();
    supervisorId = ContactNames.getKey(supervisorId).intern();
    lists =
        new ArrayList<>(
            lists.stream()
                .map(list -> ContactNames.normalize(list).intern())
                .distinct()
                .sorted()
                .collect(Collectors.toList()));
  }

  /** Reverses {@link #toFields}. */
  public static StaffEntry fromFields(List<String> fields) {
    return new StaffEntry(
        fields.get(0),
        fields.get(1),
        fields.get(2),
        fields.get(3),
        fields.get(4),
        fields.subList(5, fields.size()));
  }

  /** Returns the components in their order, with one field for each list. */
  public List<String> toFields() {
    List<String> fields = new ArrayList<>(List.of(id, name, village, team, supervisorId));
    fields.addAll(lists);
    return fields;
  }

  /** Returns why an office refuses the row, whatever its other rows are; or null. */
  public @Nullable String findError() {
    if (!ContactNames.isValid(id) || id.length() > MAX_ID_CHARACTERS) {
      return "id must have 1 to " + MAX_ID_CHARACTERS + " characters and no control characters";
    }
    if (!ContactNames.isValid(name) || !ContactNames.isValid(village)) {
      return (ContactNames.isValid(name) ? "village" : "name")
          + " must have 1 to "
          + ContactNames.MAX_CHARACTERS
          + " characters and no control characters";
    }
    if (supervisorId.equals(id)
        || !(supervisorId.isEmpty() || ContactNames.isValid(supervisorId))) {
      return "supervisor must be the id of another row";
    }
    if (lists.size() > MAX_LIST_COUNT) {
      return "a worker has at most " + MAX_LIST_COUNT + " lists, not " + lists.size();
    }
    if (!(team.isEmpty() || isGroupName(team))
        || !lists.stream().allMatch(StaffEntry::isGroupName)) {
      return "the name of a team or a list must have 1 to "
          + MAX_GROUP_NAME_CHARACTERS
          + " characters, and at most "
          + MAX_GROUP_NAME_BYTES
          + " bytes in UTF-8";
    }
    return null;
  }

  public static boolean isGroupName(String name) {
    return ContactNames.isValid(name)
        && name.length() <= MAX_GROUP_NAME_CHARACTERS
        && name.getBytes(UTF_8).length <= MAX_GROUP_NAME_BYTES;
  }
}
