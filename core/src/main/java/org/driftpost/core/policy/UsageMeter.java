package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.Clock;

/**
 * Measures airtime and flash writes against the owner's daily limits, as leaky buckets. A new stay
 * empties them, or a peer could mark the phone by filling one.
 */
public final class UsageMeter {
  public static final int LEVEL_BYTES = 3 * Float.BYTES;

  private static final double DAY_MILLIS = 86_400_000;

  /**
   * The bytes written for each cached byte, as replays measure them. Counting the real writes would
   * let compaction of private copies show in what a worker link is refused.
   */
  private static final int WRITE_AMPLIFICATION = 4;

  /** Throttling starts at this share of a day's limit, and rises by a step at each quarter more. */
  private static final double THROTTLE_START = 0.5;

  private final Clock clock;
  private final boolean limitedByDefault;
  private UsageLimits limits = UsageLimits.DEFAULT;
  private boolean limited;

  // Each is a share of the daily limit.
  private double radioLevel;
  private double wifiLevel;
  private double flashLevel;
  private long drainedMillis;

  /** A relay or a courier is not {@code limitedByDefault}: carrying is its purpose. */
  public UsageMeter(Clock clock, boolean limitedByDefault) {
    this.clock = clock;
    this.limitedByDefault = limitedByDefault;
    limited = limitedByDefault;
    drainedMillis = clock.getMonotonicMillis();
  }

  public void setLimits(UsageLimits newLimits) {
    limits = newLimits;
    limited = limitedByDefault || !newLimits.equals(UsageLimits.DEFAULT);
  }

  public void recordFrame(LinkProperties link, int length) {
    double seconds = (double) length / link.bytesPerSecond();
    if (link.kind() == LinkKind.WIFI) {
      wifiLevel += seconds / limits.wifiSeconds();
    } else if (!link.isGateway()) {
      radioLevel += seconds / limits.radioSeconds();
    }
  }

  /** Counts a cached item, and returns false, with nothing counted, at the flash limit. */
  boolean tryRecordWrite(int length) {
    if (isFlashExhausted()) {
      return false;
    }
    flashLevel += (double) length * WRITE_AMPLIFICATION / limits.flashBytes();
    return true;
  }

  boolean isFlashExhausted() {
    return limited && flashLevel >= 1;
  }

  /** Returns how often to halve the use of {@code link}. */
  int getThrottle(LinkProperties link) {
    drainLevels();
    double excess = (link.kind() == LinkKind.WIFI ? wifiLevel : radioLevel) - THROTTLE_START;
    return !limited || link.isGateway() || excess < 0
        ? 0
        : (int) Math.min(Claim.MAX_THROTTLE, 1 + 4 * excess);
  }

  public void encodeLevels(ByteBuffer output) {
    drainLevels();
    output.putFloat((float) radioLevel).putFloat((float) wifiLevel).putFloat((float) flashLevel);
  }

  public void restoreLevels(ByteBuffer input, long ageMillis) {
    radioLevel = input.getFloat();
    wifiLevel = input.getFloat();
    flashLevel = input.getFloat();
    drainedMillis -= ageMillis;
  }

  private void drainLevels() {
    double elapsedDays = (clock.getMonotonicMillis() - drainedMillis) / DAY_MILLIS;
    drainedMillis = clock.getMonotonicMillis();
    radioLevel = Math.max(0, radioLevel - elapsedDays);
    wifiLevel = Math.max(0, wifiLevel - elapsedDays);
    flashLevel = Math.max(0, flashLevel - elapsedDays);
  }

  void reset() {
    radioLevel = 0;
    wifiLevel = 0;
    flashLevel = 0;
  }
}
