package org.driftpost.host.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.StateFiles;
import org.jspecify.annotations.Nullable;

/**
 * The daily byte cap. A 24th of it is released each hour, so that a backlog in the morning does not
 * silence the gateway until midnight. Usage is stored ahead of time, so a crash never refunds any.
 */
final class DataBudget {
  private static final Pattern FORMAT =
      Pattern.compile("(1 -?\\d{1,12} \\d{1,18}( \\d{1,18})?\n){1,9}");
  static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final long HOURS_PER_DAY = 24;
  private static final long MINUTE_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final int WRITES_PER_CAP = 100;

  /** After a pause begins, a connection may take this many windows: two, answers and headers. */
  private static final int IN_FLIGHT_WINDOW_COUNT = 6;

  private static final int SEGMENT_BYTES = 1400;

  /** The IPv4 and TCP headers of a segment and of its acknowledgment. */
  private static final int SEGMENT_OVERHEAD_BYTES = 104;

  /** The days whose usage is kept, for a clock that returns from a wrong date. */
  private static final int MAX_DAY_COUNT = 4;

  private static final long WRITE_RETRY_MILLIS = 10_000;

  private final Path file;
  private final @Nullable Long capBytes;
  private final long inFlightBytes;
  private final Clock clock;
  private final DaemonLog log;

  /** The days that the clock showed before the current one, in that order. */
  private final LinkedHashMap<Long, Long> earlierBytesByDay = new LinkedHashMap<>();

  /** This process's usage in the last day, by minute of the monotonic clock. */
  private final TreeMap<Long, Long> bytesByMinute = new TreeMap<>();

  private long day;
  private long usedBytes;

  /** The part of {@link #usedBytes} with which the clock entered this day. */
  private long inheritedBytes;

  /** The part of {@link #usedBytes} that belongs to this day only if the last step was right. */
  private long provisionalBytes;

  private long storedBytes;
  private int peakConnectionCount = 1;
  private long writeRetryMillis = Long.MIN_VALUE;

  /** The wall time minus the monotonic time, which only a step of the clock changes. */
  private @Nullable Long clockOffsetMillis;

  /** {@code windowBytes} is what each direction of a connection may have in flight. */
  DataBudget(Path file, @Nullable Long capBytes, int windowBytes, Clock clock, DaemonLog log)
      throws IOException {
    this.file = file;
    this.capBytes = capBytes;
    inFlightBytes = (long) IN_FLIGHT_WINDOW_COUNT * windowBytes;
    this.clock = clock;
    this.log = log;
    day = getToday();
    if (capBytes != null && Files.exists(file)) {
      String text = StateFiles.readText(file);
      if (FORMAT.matcher(text).matches()) {
        for (String line : text.split("\n", 0)) {
          String[] fields = line.split(" ", -1);
          day = Long.parseLong(fields[1]);
          earlierBytesByDay.put(day, Long.parseLong(fields[2]));
          inheritedBytes = fields.length > 3 ? Long.parseLong(fields[3]) : 0;
        }
        usedBytes = Objects.requireNonNull(earlierBytesByDay.remove(day));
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

  /** Returns whether the released bytes are used, or further ones could not be recorded. */
  boolean isExhausted() {
    return getUsedBytes() >= getReleasedBytes() || !storeAhead();
  }

  /** Returns when {@link #isExhausted} may change. */
  long getMillisUntilRelease() {
    return getUsedBytes() < getReleasedBytes()
        ? WRITE_RETRY_MILLIS
        : HOUR_MILLIS - Math.floorMod(clock.getWallMillis(), HOUR_MILLIS);
  }

  /** Reserves the bytes that {@code connectionCount} peers may have in flight at the last pause. */
  void recordConnectionCount(int connectionCount) {
    peakConnectionCount = Math.max(peakConnectionCount, connectionCount);
  }

  /** Counts one read or write, with an estimate of its packets' headers. */
  void addTransfer(int payloadBytes) {
    updateDay();
    long bytes = payloadBytes + (payloadBytes / SEGMENT_BYTES + 1L) * SEGMENT_OVERHEAD_BYTES;
    usedBytes += bytes;
    if (capBytes == null) {
      return;
    }
    bytesByMinute.merge(getMinute(0), bytes, Long::sum);
    bytesByMinute.headMap(getMinute(DAY_MILLIS)).clear();
    storeAhead();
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
    long reservedBytes = Math.min(capBytes / 2, peakConnectionCount * inFlightBytes);
    return (capBytes - reservedBytes) / HOURS_PER_DAY * (hour + 1);
  }

  private long getToday() {
    return Math.floorDiv(clock.getWallMillis(), DAY_MILLIS);
  }

  /**
   * Continues with today's usage. After a step of the clock the date that it left may have been
   * wrong, so the bytes transferred under it also count for today and for the later recorded days.
   * If the date goes back, the whole usage carries over. A step to an unused day may be a
   * correction, so that day starts with what was transferred since its midnight by the new time.
   */
  private void updateDay() {
    long today = getToday();
    long offsetMillis = clock.getWallMillis() - clock.getMonotonicMillis();
    boolean stepped =
        clockOffsetMillis == null || Math.abs(offsetMillis - clockOffsetMillis) > HOUR_MILLIS;
    clockOffsetMillis = offsetMillis;
    if (today == day) {
      return;
    }
    long addedBytes = stepped ? Math.max(0, usedBytes - inheritedBytes) : 0;
    earlierBytesByDay.replaceAll(
        (recordedDay, total) ->
            total + (recordedDay > day || recordedDay == today ? addedBytes : 0));
    Long recordedBytes = earlierBytesByDay.remove(today);
    long carriedBytes = today < day ? usedBytes - provisionalBytes : 0;
    earlierBytesByDay.put(day, today < day ? carriedBytes : usedBytes);
    provisionalBytes =
        stepped && today > day && recordedBytes == null ? sumBytesSinceMidnight() : 0;
    if (earlierBytesByDay.size() >= MAX_DAY_COUNT) {
      earlierBytesByDay.remove(earlierBytesByDay.keySet().iterator().next());
    }
    day = today;
    usedBytes = Math.max(carriedBytes, recordedBytes == null ? provisionalBytes : recordedBytes);
    inheritedBytes = usedBytes;
    storedBytes = 0;
    peakConnectionCount = 1;
  }

  private long sumBytesSinceMidnight() {
    long firstMinute = getMinute(Math.floorMod(clock.getWallMillis(), DAY_MILLIS));
    return bytesByMinute.tailMap(firstMinute).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the minute of the monotonic clock {@code ageMillis} ago. */
  private long getMinute(long ageMillis) {
    return Math.floorDiv(clock.getMonotonicMillis() - ageMillis, MINUTE_MILLIS);
  }

  /** Returns whether the file has more than the usage, after a write if that is due. */
  private boolean storeAhead() {
    if (capBytes != null
        && usedBytes >= storedBytes
        && clock.getMonotonicMillis() >= writeRetryMillis) {
      storeUsage(usedBytes + capBytes / WRITES_PER_CAP);
    }
    return capBytes == null || usedBytes < storedBytes;
  }

  private void storeUsage(long bytes) {
    StringBuilder text = new StringBuilder();
    earlierBytesByDay.forEach(
        (earlierDay, total) -> text.append(formatDay(earlierDay, total)).append('\n'));
    text.append(formatDay(day, bytes)).append(inheritedBytes > 0 ? " " + inheritedBytes : "");
    if (StateFiles.tryWrite(file, text + "\n", log)) {
      storedBytes = bytes;
    } else {
      writeRetryMillis = clock.getMonotonicMillis() + WRITE_RETRY_MILLIS;
    }
  }

  private static String formatDay(long dayNumber, long bytes) {
    return "1 " + dayNumber + " " + bytes;
  }
}
