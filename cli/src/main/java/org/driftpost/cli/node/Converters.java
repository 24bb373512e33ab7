package org.driftpost.cli.node;

import java.net.InetSocketAddress;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.udp.SocketAddresses;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the values of options. A bad value is a usage error that shows the expected form. */
public final class Converters {
  private Converters() {}

  /** Degrees north and east. */
  public record Coordinates(double latitude, double longitude) {}

  /** A time that may be relative to the node's clock, which can differ from the system's. */
  public interface Deadline {
    Instant resolveTime(Instant now);
  }

  /** Accepts 90s, 15m, 1h30m, 2d or 500ms. A bare number counts seconds. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    private static final Pattern TERM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,3})?) ?([a-z]*) ?");
    private static final Map<String, Long> UNIT_MILLIS =
        Map.of(
            "ms", 1L, "s", 1000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    @Override
    public Duration convert(String value) {
      String text = value.strip().toLowerCase(Locale.ROOT);
      Matcher term = TERM.matcher(text.matches("[\\d.]+") ? text + "s" : text);
      Duration total = Duration.ZERO;
      do {
        Long unitMillis = term.lookingAt() ? UNIT_MILLIS.get(term.group(2)) : null;
        if (unitMillis == null) {
          throw new TypeConversionException(
              "'" + value + "' is not a duration such as 30s, 15m, 1h30m or 2d");
        }
        total = total.plusMillis(Math.round(Double.parseDouble(term.group(1)) * unitMillis));
        term.region(term.end(), term.regionEnd());
      } while (term.regionStart() < term.regionEnd());
      return total;
    }
  }

  /** Accepts an ISO 8601 date and time, local unless it has an offset. */
  public static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String value) {
      String text = value.strip().toUpperCase(Locale.ROOT).replaceFirst(" ", "T");
      try {
        return text.matches(".*T.*[Z+-].*")
            ? OffsetDateTime.parse(text).toInstant()
            : LocalTimes.toInstant(LocalDateTime.parse(text), System.getenv("TZ"));
      } catch (DateTimeException e) {
        throw new TypeConversionException(
            "'" + value + "' is not a time such as '2030-01-31 18:00' or 2030-01-31T15:00Z");
      }
    }
  }

  /** Accepts a time, a date for the end of that local day, or a duration from now. */
  public static final class DeadlineConverter implements ITypeConverter<Deadline> {
    @Override
    public Deadline convert(String value) {
      String text = value.strip();
      if (text.matches("(?i)\\d[\\d.a-z ]*[a-z]")) {
        Duration duration = new DurationConverter().convert(text);
        return now -> now.plus(duration);
      }
      Instant time =
          new TimeConverter().convert(text.matches("[\\d-]+") ? text + " 23:59:59" : text);
      return now -> time;
    }
  }

  /** Accepts HOST:PORT. */
  public static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String value) {
      try {
        return SocketAddresses.parse(value);
      } catch (MalformedDataException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  /** Accepts LAT,LON in decimal degrees. */
  public static final class CoordinatesConverter implements ITypeConverter<Coordinates> {
    private static final String DEGREES = "\\s*([+-]?\\d{1,3}(?:\\.\\d+)?)\\s*";
    private static final Pattern FORMAT = Pattern.compile(DEGREES + "," + DEGREES);

    @Override
    public Coordinates convert(String value) {
      Matcher matcher = FORMAT.matcher(value);
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "'" + value + "' is not LAT,LON in decimal degrees, such as -3.37,36.68");
      }
      return new Coordinates(
          Double.parseDouble(matcher.group(1)), Double.parseDouble(matcher.group(2)));
    }
  }
}
