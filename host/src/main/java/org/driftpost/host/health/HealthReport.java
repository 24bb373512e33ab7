package org.driftpost.host.health;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A relay's daily figures, as the text of a message: a version, then name=value pairs. */
public record HealthReport(Map<String, String> figures) {
  public static final String HOURS = "hours";
  public static final String STORAGE_PERCENT = "storage_percent";
  public static final String EVICTED = "evicted";
  public static final String DECLINED = "declined";
  public static final String SENT_KILOBYTES = "sent_kb";
  public static final String AIRTIME_PERCENT = "airtime_percent";
  public static final String CLOCK = "clock";
  public static final String DISK = "disk";

  /** The day since the Unix epoch on which the relay last found damage, while it reports that. */
  public static final String DAMAGE_DAY = "damage_day";

  public static final String NETWORK = "network";
  public static final String VERSION = "version";
  public static final String KEYS = "keys";

  /** The relay's key generation. Two generations' editions can have one serial number. */
  public static final String GENERATION = "gen";

  /** The zone of the position in the relay's certificate. */
  public static final String ZONE = "zone";

  /** The value of {@link #CLOCK}, {@link #DISK} and {@link #KEYS} when nothing is wrong. */
  public static final String OK = "ok";

  private static final String PREFIX = "health/1 ";
  private static final Pattern FIGURE = Pattern.compile("([a-z_]+)=([\\w.+-]{1,24})");

  /** Returns null if {@code text} is not a report of this version. */
  public static @Nullable HealthReport parse(String text) {
    if (!text.startsWith(PREFIX)) {
      return null;
    }
    Map<String, String> figures = new LinkedHashMap<>();
    for (Matcher matcher = FIGURE.matcher(text); matcher.find(); ) {
      figures.put(matcher.group(1), matcher.group(2));
    }
    return new HealthReport(figures);
  }

  /** Rounds to a multiple of {@code unit} with one significant digit, hiding single encounters. */
  public static long roundCoarsely(long value, long unit) {
    long unitCount = Math.round((double) value / unit);
    return BigDecimal.valueOf(unitCount).round(new MathContext(1)).longValue() * unit;
  }

  /** Returns the figure called {@code name}, or "-" if the relay did not report it. */
  public String getFigure(String name) {
    return figures.getOrDefault(name, "-");
  }

  /** Returns the figure called {@code name}, or -1 if it is not a number. */
  public long getNumber(String name) {
    return getFigure(name).matches("\\d{1,9}") ? Long.parseLong(getFigure(name)) : -1;
  }

  public String formatText() {
    return figures.entrySet().stream()
        .map(figure -> figure.getKey() + "=" + figure.getValue())
        .collect(Collectors.joining(" ", PREFIX, ""));
  }
}
