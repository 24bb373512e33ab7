package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;

/** Formats the values of report.json for people. A missing value is a dash. */
public final class Figures {
  private Figures() {}

  public static String formatPercent(JsonNode share) {
    // Rounds down, so that 99.6% does not read as all.
    return share.isNumber() ? (int) (100 * share.asDouble() + 1e-9) + "%" : "-";
  }

  static String formatShare(JsonNode share) {
    return share.isNumber() ? String.format(Locale.ROOT, "%.2f%%", 100 * share.asDouble()) : "-";
  }

  public static String formatCount(JsonNode count) {
    return String.format(Locale.ROOT, "%,d", count.asLong());
  }

  public static String formatBytes(double bytes) {
    int exponent = (int) Math.min(4, Math.log10(Math.max(1, bytes)) / 3);
    String unit = List.of("B", "kB", "MB", "GB", "TB").get(exponent);
    return String.format(
        Locale.ROOT, exponent == 0 ? "%.0f %s" : "%.2f %s", bytes / Math.pow(1000, exponent), unit);
  }

  static String formatMinutes(double seconds) {
    return String.format(Locale.ROOT, "%.2f min", seconds / 60);
  }

  /** Returns the messages' lifetime in {@code report}, such as "72 hours". */
  static String formatLifetime(JsonNode report) {
    int seconds = report.path("message_ttl_s").asInt();
    return seconds >= 7_200 ? seconds / 3_600 + " hours" : seconds + " seconds";
  }

  static String toLabel(String key) {
    return key.replace('_', ' ');
  }
}
