package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;

/** Which of a contact's devices the messages of each period were for. A device may return. */
public final class DeviceHistory {
  /** Beyond it, the oldest period's messages count as no device's. */
  private static final int MAX_PERIOD_COUNT = 8;

  private record Period(long deviceHash, long endSeconds) {}

  /** The ended periods, oldest first. */
  private final List<Period> periods = new ArrayList<>(0);

  /** Records that the device with {@code deviceHash} is cut off. The caller saves the channel. */
  public void endPeriod(long deviceHash, long nowSeconds) {
    if (!periods.isEmpty() && periods.get(periods.size() - 1).deviceHash() == deviceHash) {
      periods.remove(periods.size() - 1);
    }
    periods.add(new Period(deviceHash, nowSeconds));
    if (periods.size() > MAX_PERIOD_COUNT) {
      periods.remove(0);
      periods.set(0, new Period(0, periods.get(0).endSeconds()));
    }
  }

  /** Returns when the period of the current device began, or 0. */
  public long getStartSeconds() {
    return periods.isEmpty() ? 0 : periods.get(periods.size() - 1).endSeconds();
  }

  /** Returns when the device with {@code deviceHash} was last cut off, or 0. */
  public long getEndSeconds(long deviceHash) {
    return periods.stream()
        .filter(period -> period.deviceHash() == deviceHash)
        .mapToLong(Period::endSeconds)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether another device than that with {@code deviceHash} was the last to be cut off.
   */
  public boolean endsWithOtherDevice(long deviceHash) {
    return !periods.isEmpty() && periods.get(periods.size() - 1).deviceHash() != deviceHash;
  }

  /** Returns whether {@code seconds} is in a period of the contact's current device. */
  public boolean isCurrentDeviceAt(long seconds, long currentDeviceHash) {
    for (Period period : periods) {
      if (seconds < period.endSeconds()) {
        return period.deviceHash() == currentDeviceHash;
      }
    }
    return true;
  }

  void limitTimes(long nowSeconds) {
    periods.replaceAll(
        period -> new Period(period.deviceHash(), Math.min(period.endSeconds(), nowSeconds)));
  }

  void clear() {
    periods.clear();
  }

  void encode(ByteBuffer output) {
    Fields.putVarint(output, periods.size());
    periods.forEach(period -> Fields.putVarints(output, period.deviceHash(), period.endSeconds()));
  }

  void decode(ByteBuffer input) {
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      periods.add(new Period(Fields.getLongVarint(input), Fields.getLongVarint(input)));
    }
  }
}
