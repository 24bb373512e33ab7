package org.driftpost.core.channel.mailbox;

import org.driftpost.core.channel.wire.Epochs;

/**
 * Allows as many events in any 24 hours as {@code eventSeconds} has elements.
 *
 * @param eventSeconds the unsigned times of the latest events, or 0. It is changed in place
 */
record DailyAllowance(int[] eventSeconds) {
  /** Records an event, or returns false at the limit. */
  boolean tryTake(long nowSeconds) {
    for (int index = 0; index < eventSeconds.length; index++) {
      long ageSeconds = nowSeconds - Integer.toUnsignedLong(eventSeconds[index]);
      // A time from a clock that was far ahead must not block the allowance until that date.
      if (Math.abs(ageSeconds) >= Epochs.EPOCH_SECONDS) {
        eventSeconds[index] = (int) nowSeconds;
        return true;
      }
    }
    return false;
  }

  /** Returns the time until {@link #tryTake}, which has just failed, succeeds. */
  long getWaitSeconds(long nowSeconds) {
    long waitSeconds = Long.MAX_VALUE;
    for (int seconds : eventSeconds) {
      long ageSeconds = nowSeconds - Integer.toUnsignedLong(seconds);
      waitSeconds = Math.min(waitSeconds, Epochs.EPOCH_SECONDS - ageSeconds);
    }
    return waitSeconds;
  }
}
