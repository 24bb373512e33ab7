package org.driftpost.host.loop;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The daemon's log. A line must hold no message text, envelope address, contact name, peer address
 * or position, and nothing about a single encounter. Thread-safe.
 */
public final class DaemonLog {
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int MAX_REMEMBERED_LINES = 100;

  private final PrintWriter writer;
  private final Map<String, Long> warningTimesNanos = new HashMap<>();

  public DaemonLog(PrintWriter writer) {
    this.writer = writer;
  }

  public synchronized void logInfo(String line) {
    writer.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line);
    writer.flush();
  }

  /** Logs a line unless it repeats a recent one, so that a lasting fault cannot fill the disk. */
  public synchronized void logWarning(String line) {
    long nowNanos = System.nanoTime();
    warningTimesNanos.values().removeIf(time -> nowNanos - time > REPEAT_INTERVAL_NANOS);
    if (warningTimesNanos.size() < MAX_REMEMBERED_LINES
        && warningTimesNanos.putIfAbsent(line, nowNanos) == null) {
      logInfo("warning: " + line);
    }
  }

  /** Logs a bug by its type and stack trace. Its message could hold private values. */
  public void logBug(Throwable error) {
    StringBuilder text = new StringBuilder("internal error: ");
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      text.append(cause.equals(error) ? "" : "\nCaused by: ").append(cause.getClass().getName());
      for (StackTraceElement frame : cause.getStackTrace()) {
        text.append("\n\tat ").append(frame);
      }
    }
    logWarning(text.toString());
  }
}
