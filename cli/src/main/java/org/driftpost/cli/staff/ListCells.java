package org.driftpost.cli.staff;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.driftpost.core.channel.api.StaffKeys;
import org.jspecify.annotations.Nullable;

/** Splits the cells of the column {@code lists}, in which a comma may be a part of a name. */
final class ListCells {
  /** Semicolons of any script, bars and line breaks. */
  static final Pattern SEPARATOR = Pattern.compile("[;\\u061b\\uff1b\\u037e|\\v]");

  private static final Pattern COMMA = Pattern.compile("[,\\u060c\\uff0c\\u3001]");

  /** As in prose or in a number. Any other comma is more likely a separator. */
  private static final Pattern NAME_COMMA =
      Pattern.compile("[,\\u060c]\\h|\\d,\\d|[\\uff0c\\u3001]");

  /** The keys of the names that some cell delimits without a comma. */
  private final Set<String> delimitedKeys = new HashSet<>();

  private boolean hasSeparator;

  /** Call it for every cell of the column, before {@link #split}. */
  void addCell(String cell) {
    boolean isSeparated = SEPARATOR.matcher(cell).find();
    hasSeparator |= isSeparated;
    if (isSeparated || !COMMA.matcher(cell).find()) {
      listParts(SEPARATOR, cell).forEach(name -> delimitedKeys.add(StaffKeys.getNameKey(name)));
    }
  }

  /** Returns null if the column does not show whether the cell's commas separate names. */
  @Nullable List<String> split(String cell) {
    List<String> names = new ArrayList<>();
    for (String name : listParts(SEPARATOR, cell)) {
      List<String> parts = listParts(COMMA, name);
      long knownCount = parts.stream().filter(this::isDelimited).count();
      boolean isSplit =
          isDelimited(name)
              ? knownCount == parts.size()
              : knownCount > 0 || !(hasSeparator || NAME_COMMA.matcher(name).find());
      if (isSplit) {
        names.addAll(parts);
      } else if (isDelimited(name)) {
        names.add(name);
      } else {
        return null;
      }
    }
    return names;
  }

  private boolean isDelimited(String name) {
    return delimitedKeys.contains(StaffKeys.getNameKey(name));
  }

  private static List<String> listParts(Pattern separator, String text) {
    return separator
        .splitAsStream(text)
        .map(part -> part.replaceAll("(?U)\\s+", " ").strip())
        .filter(part -> !part.isEmpty())
        .toList();
  }
}
