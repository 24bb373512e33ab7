package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Local times as the system reads them. Java ignores the daylight-saving rule of a POSIX TZ. */
final class LocalTimes {
  private LocalTimes() {}

  /** {@code tz} is the environment variable TZ. */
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
}
