package org.driftpost.operator.plan;

import java.util.Collection;
import java.util.stream.Collectors;

/** Formats a list of names for a message of one line. */
public final class NameList {
  private static final int MAX_LISTED_COUNT = 10;

  private NameList() {}

  public static String formatNames(Collection<String> names) {
    int omittedCount = names.size() - MAX_LISTED_COUNT;
    return names.stream().limit(MAX_LISTED_COUNT).collect(Collectors.joining("; "))
        + (omittedCount > 0 ? "; and " + omittedCount + " more" : "");
  }
}
