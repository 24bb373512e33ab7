package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the values of options. A bad value is a usage error that shows the expected form. */
public final class Converters {
  private static final Pattern TERM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,3})?) ?([a-z]*) ?");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final String DEGREES = "\\s*([+-]?\\d{1,3}(?:\\.\\d+)?)\\s*";

  private Converters() {}

  /** Degrees north and east. */
  record Coordinates(double latitude, double longitude) {}

  /** A time that may be relative to the node's clock, which can differ from the system's. */
  interface Deadline {
    Instant resolveTime(Instant now);
  }

  /** Applies to {@code commandLine}, and to the subcommands that it already has. */
  public static CommandLine configureParser(CommandLine commandLine) {
    return commandLine
        // A message may start with '@', and must not be read as the name of an argument file.
        .setExpandAtFiles(false)
        // The text "-hello" would count as -h, and exit with 0 although nothing was sent.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Converters::parseDuration)
        .registerConverter(Instant.class, Converters::parseTime)
        .registerConverter(Deadline.class, Converters::parseDeadline)
        .registerConverter(InetSocketAddress.class, value -> parseAddress(value, true))
        .registerConverter(Coordinates.class, Converters::parseCoordinates);
  }

  /** Accepts 90s, 15m, 1h30m, 2d or 500ms. A bare number counts seconds. */
  private static Duration parseDuration(String value) {
    String text = value.strip().toLowerCase(Locale.ROOT);
    Matcher term = TERM.matcher(text.matches("[\\d.]+") ? text + "s" : text);
    Duration total = Duration.ZERO;
    do {
      Long unitMillis = term.lookingAt() ? UNIT_MILLIS.get(term.group(2)) : null;
      if (unitMillis == null) {
        throw createError(value, "a duration such as 30s, 15m, 1h30m or 2d");
      }
      total = total.plusMillis(Math.round(Double.parseDouble(term.group(1)) * unitMillis));
      term.region(term.end(), term.regionEnd());
    } while (term.regionStart() < term.regionEnd());
    return total;
  }

  /** Accepts an ISO 8601 date and time, local unless it has an offset. */
  private static Instant parseTime(String value) {
    String text = value.strip().toUpperCase(Locale.ROOT).replaceFirst(" ", "T");
    try {
      return text.matches(".*T.*[Z+-].*")
          ? OffsetDateTime.parse(text).toInstant()
          : toInstant(LocalDateTime.parse(text), System.getenv("TZ"));
    } catch (DateTimeException e) {
      throw createError(value, "a time such as '2030-01-31 18:00' or 2030-01-31T15:00Z");
    }
  }

  /** Java ignores the daylight-saving rule of a POSIX {@code tz}, the variable TZ. */
  static Instant toInstant(LocalDateTime time, @Nullable String tz) {
    if (tz == null || !tz.matches("(<.*>|[A-Za-z]{3,})[-+]?[0-9][0-9:]*[A-Za-z<].*")) {
      return time.atZone(ZoneId.systemDefault()).toInstant();
    }
    ProcessBuilder date = new ProcessBuilder("date", "--date=" + time, "+%s");
    date.environment().put("TZ", tz);
    try (InputStream output = date.start().getInputStream()) {
      return Instant.ofEpochSecond(
          Long.parseLong(new String(output.readAllBytes(), US_ASCII).strip()));
    } catch (IOException | NumberFormatException e) {
      throw new TypeConversionException(
          "cannot place " + time + " in TZ=" + tz + "; add its offset, as in " + time + "+02:00");
    }
  }

  /** Accepts a time, a date for the end of that local day, or a duration from now. */
  private static Deadline parseDeadline(String value) {
    String text = value.strip();
    if (text.matches("(?i)\\d[\\d.a-z ]*[a-z]")) {
      Duration duration = parseDuration(text);
      return now -> now.plus(duration);
    }
    Instant time = parseTime(text.matches("[\\d-]+") ? text + " 23:59:59" : text);
    return now -> time;
  }

  /** Accepts HOST:PORT without the lookup of a name, so that the daemon starts out of range. */
  public static final class RemoteAddress implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String value) {
      InetSocketAddress address = parseAddress(value, false);
      if (address.getPort() == 0) {
        throw new TypeConversionException("'" + value + "' needs a port above 0");
      }
      return address;
    }
  }

  /** Accepts HOST:PORT. */
  private static InetSocketAddress parseAddress(String value, boolean resolveHost) {
    try {
      return resolveHost ? SocketAddresses.parse(value) : SocketAddresses.parseDeferred(value);
    } catch (MalformedDataException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static Coordinates parseCoordinates(String value) {
    Matcher match = Pattern.compile(DEGREES + "," + DEGREES).matcher(value);
    if (!match.matches()) {
      throw createError(value, "LAT,LON in decimal degrees, such as -3.37,36.68");
    }
    return new Coordinates(Double.parseDouble(match.group(1)), Double.parseDouble(match.group(2)));
  }

  private static TypeConversionException createError(String value, String expected) {
    return new TypeConversionException("'" + value + "' is not " + expected);
  }
}
