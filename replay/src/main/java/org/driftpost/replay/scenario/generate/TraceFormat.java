package org.driftpost.replay.scenario.generate;

import java.util.List;
import java.util.Locale;

/** The formats of recorded contact traces. */
public enum TraceFormat {
  /** Events of the ONE simulator. */
  ONE(
      "time CONN a b up|down",
      Names.TIME,
      "event|type|action|conn",
      Names.FIRST,
      Names.SECOND,
      "state|status|updown"),
  /** A contact that was active during [t - 20 s, t]. */
  SOCIOPATTERNS("t i j", Names.TIME, Names.FIRST, Names.SECOND),
  INTERVALS("a b start end", Names.FIRST, Names.SECOND, Names.START, Names.END);

  final String layout;

  /** For each column, matches its header field in lower case without punctuation. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<String> columnPatterns;

  TraceFormat(String layout, String... columnPatterns) {
    this.layout = layout;
    this.columnPatterns = List.of(columnPatterns);
  }

  String getExampleHeader() {
    return this == ONE ? "time event a b state" : layout;
  }

  boolean isDeviceColumn(int column) {
    return List.of(Names.FIRST, Names.SECOND).contains(columnPatterns.get(column));
  }

  boolean isTimeColumn(int column) {
    return List.of(Names.TIME, Names.START, Names.END).contains(columnPatterns.get(column));
  }

  /** Returns whether {@code key} names a device, without saying which of the two. */
  static boolean isDeviceKey(String key) {
    return !key.isEmpty() && key.matches(Names.DEVICE + "(id)?|from|to");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static final class Names {
    static final String UNIT =
        "(ts|timestamp|epoch|unix|utc|at)?(s|sec|secs|seconds|ms|msec|millis|milliseconds)?";
    static final String DEVICE = "(node|id|host|device|user|person|p|peer|phone|mac|badge|tag)?";
    static final String TIME = "(t|time|timestamp|datetime)" + UNIT;
    static final String FIRST = DEVICE + "(a|i|1)(id)?|src|source|u";
    static final String SECOND = DEVICE + "(b|j|2)(id)?|dst|target|v";
    static final String START = "((t|time|contact)?(start|begin|up)(time)?|firstseen)" + UNIT;
    static final String END = "((t|time|contact)?(end|stop|down)(time)?|lastseen)" + UNIT;
  }
}
