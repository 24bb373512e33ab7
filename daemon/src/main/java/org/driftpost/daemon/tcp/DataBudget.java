package org.driftpost.daemon.tcp;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.platform.Clock;
import org.driftpost.daemon.host.StateFiles;
import org.driftpost.host.loop.DaemonLog;
import org.jspecify.annotations.Nullable;

/**
 * The daily byte cap. A 24th of it is released each hour, so that a backlog in the morning does not
 * silence the gateway until midnight. Usage is stored ahead of time, so a crash never refunds any.
 */
final class DataBudget {
  private static final Pattern FORMAT = Pattern.compile("1 (-?\\d{1,12}) (\\d{1,18})\n");
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int HOURS_PER_DAY = 24;
  private static final int WRITES_PER_CAP = 100;

  /** A peer's window, which may still arrive after the connection is closed. */
  private static final long IN_FLIGHT_BYTES = 36L * GatewaySettings.MTU_BYTES;

  private static final int SEGMENT_BYTES = 1400;

  /** The IPv4 and TCP headers of a segment and of its acknowledgment. */
  private static final int SEGMENT_OVERHEAD_BYTES = 104;

  private final Path file;
  private final @Nullable Long capBytes;
  private final Clock clock;
  private final DaemonLog log;
  private long day;
  private long usedBytes;
  private long storedBytes;

  DataBudget(Path file, @Nullable Long capBytes, Clock clock, DaemonLog log) throws IOException {
    this.file = file;
    this.capBytes = capBytes;
    this.clock = clock;
    this.log = log;
    updateDay();
    if (capBytes != null && Files.exists(file)) {
      Matcher matcher = FORMAT.matcher(StateFiles.readText(file));
      if (matcher.matches()) {
        day = Long.parseLong(matcher.group(1));
        usedBytes = Long.parseLong(matcher.group(2));
      } else {
        log.logWarning(file + " is damaged; the gateway waits for the next hour");
        usedBytes = getReleasedBytes();
      }
      storedBytes = usedBytes;
    }
  }

  long getUsedBytes() {
    updateDay();
    return usedBytes;
  }

  boolean isExhausted() {
    return getUsedBytes() >= getReleasedBytes();
  }

  long getMillisUntilRelease() {
    return HOUR_MILLIS - Math.floorMod(clock.getWallMillis(), HOUR_MILLIS);
  }

  /** Counts one read or write, with an estimate of its packets' headers. */
  void addTransfer(int payloadBytes) {
    updateDay();
    usedBytes += payloadBytes + (payloadBytes / SEGMENT_BYTES + 1L) * SEGMENT_OVERHEAD_BYTES;
    if (capBytes != null && usedBytes > storedBytes) {
      storeUsage(usedBytes + capBytes / WRITES_PER_CAP);
    }
  }

  /** Replaces the usage that was stored ahead by the exact one. */
  void close() {
    if (capBytes != null && usedBytes != storedBytes) {
      storeUsage(usedBytes);
    }
  }

  private long getReleasedBytes() {
    if (capBytes == null) {
      return Long.MAX_VALUE;
    }
    long hour = Math.floorMod(Math.floorDiv(clock.getWallMillis(), HOUR_MILLIS), HOURS_PER_DAY);
    return (capBytes - IN_FLIGHT_BYTES) / HOURS_PER_DAY * (hour + 1);
  }

  private void updateDay() {
    long today = Math.floorDiv(clock.getWallMillis(), HOURS_PER_DAY * HOUR_MILLIS);
    if (today != day) {
      day = today;
      usedBytes = 0;
      storedBytes = 0;
    }
  }

  private void storeUsage(long bytes) {
    storedBytes = bytes;
    StateFiles.tryWrite(file, "1 " + day + " " + bytes + "\n", log);
  }
}
