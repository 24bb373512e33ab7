package org.driftpost.replay.engine;

import java.time.Instant;
import org.driftpost.core.platform.Clock;

/** One node's clock in a replay. It never goes backwards. */
public final class VirtualClock implements Clock {
  /** The Unix time at which every scenario starts. */
  public static final long START_SECONDS = Instant.parse("2030-01-07T00:00:00Z").getEpochSecond();

  private final long skewMillis;
  private long elapsedMillis;

  /** The wall clock is {@code skewMillis} ahead of the true time. */
  public VirtualClock(long skewMillis) {
    this.skewMillis = skewMillis;
  }

  VirtualClock createCopy() {
    VirtualClock copy = new VirtualClock(skewMillis);
    copy.elapsedMillis = elapsedMillis;
    return copy;
  }

  void advanceTo(long millis) {
    elapsedMillis = Math.max(elapsedMillis, millis);
  }

  int getElapsedSeconds() {
    return (int) (elapsedMillis / 1000);
  }

  @Override
  public long getWallMillis() {
    return START_SECONDS * 1000 + skewMillis + elapsedMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return elapsedMillis;
  }
}
