package org.driftpost.daemon.host;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/** Paces the attempts of a polling loop until a timeout. */
public final class RetryTimer {
  private static final long INTERVAL_MILLIS = 50;

  private final long startNanos = System.nanoTime();
  private final long timeoutMillis;

  public RetryTimer(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /** Sleeps until the next attempt and returns true, or returns false after the timeout. */
  public boolean awaitRetry() throws InterruptedIOException {
    long remainingMillis =
        timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (remainingMillis <= 0) {
      return false;
    }
    sleep(Math.min(INTERVAL_MILLIS, remainingMillis));
    return true;
  }

  public static void sleep(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
