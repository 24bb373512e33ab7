package org.driftpost.replay.report;

import static java.util.regex.Matcher.quoteReplacement;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats the values of report.json for people. A missing value is a dash. */
public final class Figures {
  /** All messages, and then each {@code MessageRange} in order. */
  public static final List<String> RANGES =
      List.of("all", "same_village", "same_area", "other_area");

  private static final Map<String, String> LABELS =
      Map.ofEntries(
          Map.entry("all", "All"),
          Map.entry("same_village", "Within a village"),
          Map.entry("same_area", "Within a district"),
          Map.entry("other_area", "To another district"),
          Map.entry("refused", "The sender's phone refused it"),
          Map.entry("never_left", "It never left the sender's phone"),
          Map.entry("in_transit", "It did not reach the recipient's village"),
          Map.entry("evicted", "Full devices dropped every copy"),
          Map.entry("not_fetched", "It reached the village, but not the recipient"),
          Map.entry("recipient_away", "The recipient sleeps away from home"),
          Map.entry("recipient_far", "The recipient lives far from a relay"),
          Map.entry("sender_away", "The sender sleeps away from home"),
          Map.entry("sender_far", "The sender lives far from a relay"),
          Map.entry("both_near_relay", "Both are at home, near a relay"));

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([\\w/]+):?([^}]*)}");

  private Figures() {}

  /**
   * Replaces each {@code {POINTER}} or {@code {POINTER:FORMAT}} by that value of {@code source}.
   */
  static String fillTemplate(JsonNode source, String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> quoteReplacement(formatValue(source, match)));
  }

  /** Returns a table row of {@code label} and the filled {@code templates}. */
  static List<String> fillRow(String label, JsonNode source, String... templates) {
    Stream<String> cells = Stream.of(templates).map(template -> fillTemplate(source, template));
    return Stream.concat(Stream.of(label), cells).toList();
  }

  private static String formatValue(JsonNode source, MatchResult placeholder) {
    JsonNode value = source.at("/" + placeholder.group(1));
    return switch (placeholder.group(2)) {
      case "" -> value.asText("-");
      case "percent" -> formatPercent(value);
      case "share" -> formatShare(value);
      case "count" -> formatCount(value);
      case "bytes" -> formatBytes(value.asDouble());
      case "minutes" -> String.format(Locale.ROOT, "%.2f min", value.asDouble() / 60);
      default -> String.format(Locale.ROOT, placeholder.group(2), value.asDouble());
    };
  }

  public static String formatPercent(JsonNode share) {
    // 99.6% must not read as all.
    long maxPercent = share.asDouble() < 1 - 1e-9 ? 99 : Long.MAX_VALUE;
    return share.isNumber() ? Math.min(maxPercent, Math.round(100 * share.asDouble())) + "%" : "-";
  }

  public static String formatShare(JsonNode share) {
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

  static String formatRadioName(JsonNode report) {
    return report.path("links").asText().equals("ble") ? "BLE" : "radio";
  }

  /** Returns the messages' lifetime in {@code report}, such as "72 hours". */
  static String formatLifetime(JsonNode report) {
    int seconds = report.path("message_ttl_s").asInt();
    return seconds >= 7_200 ? seconds / 3_600 + " hours" : seconds + " seconds";
  }

  /** Returns an operator's words for a range, a cause of loss or a circumstance. */
  public static String toPlainLabel(String key) {
    return LABELS.getOrDefault(key, toLabel(key));
  }

  /** Returns a table row for each property of {@code object}, from its key and its value. */
  static List<List<String>> mapRows(
      JsonNode object, BiFunction<String, JsonNode, List<String>> mapper) {
    return object.propertyStream().map(row -> mapper.apply(row.getKey(), row.getValue())).toList();
  }

  static String toLabel(String key) {
    return key.replace('_', ' ');
  }
}
