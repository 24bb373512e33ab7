package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.Clock;

/**
 * Measures airtime and flash writes against the owner's daily limits, as leaky buckets. A peer
 * could mark the phone by filling one, so a worker link sees only those of this stay. A resident
 * link sees those of the whole time in this zone, or each lapse of the fix would lift the limits.
 * The stay's airtime is measured against the default limits, since the owner's would identify the
 * phone in every zone.
 */
public final class UsageMeter {
  public static final int LEVEL_BYTES = 3 * Float.BYTES;

  private static final double DAY_MILLIS = 86_400_000;

  /** The bytes written for each cached byte, as replays measure them. */
  private static final int WRITE_AMPLIFICATION = 4;

  /** Throttling starts at this share of a day's limit, and rises by a step at each quarter more. */
  private static final double THROTTLE_START = 0.5;

  /** Spare airtime ends well before throttling starts, so that using it throttles no message. */
  private static final double SPARE_LIMIT = THROTTLE_START / 2;

  /** Shares of the daily limits. */
  private static final class Levels {
    double radio;
    double wifi;
    double flash;

    void add(double radioChange, double wifiChange, double flashChange) {
      radio = Math.max(0, radio + radioChange);
      wifi = Math.max(0, wifi + wifiChange);
      flash = Math.max(0, flash + flashChange);
    }

    void addAirtime(LinkProperties link, int length, UsageLimits limits) {
      double seconds = (double) length / link.bytesPerSecond();
      if (link.kind() == LinkKind.WIFI) {
        add(0, seconds / limits.wifiSeconds(), 0);
      } else {
        add(seconds / limits.radioSeconds(), 0, 0);
      }
    }

    void convertLimits(UsageLimits from, UsageLimits to) {
      radio = radio * from.radioSeconds() / to.radioSeconds();
      wifi = wifi * from.wifiSeconds() / to.wifiSeconds();
      flash = flash * from.flashBytes() / to.flashBytes();
    }

    void encode(ByteBuffer output) {
      output.putFloat((float) radio).putFloat((float) wifi).putFloat((float) flash);
    }
  }

  private final Clock clock;
  private final boolean limitedByDefault;
  private UsageLimits limits = UsageLimits.DEFAULT;
  private boolean limited;

  private Levels stayLevels = new Levels();
  private Levels zoneLevels = new Levels();
  private long drainedMillis;

  /** A relay or a courier is not {@code limitedByDefault}: carrying is its purpose. */
  public UsageMeter(Clock clock, boolean limitedByDefault) {
    this.clock = clock;
    this.limitedByDefault = limitedByDefault;
    limited = limitedByDefault;
    drainedMillis = clock.getMonotonicMillis();
  }

  public void setLimits(UsageLimits newLimits) {
    drainLevels();
    stayLevels.flash = stayLevels.flash * limits.flashBytes() / newLimits.flashBytes();
    zoneLevels.convertLimits(limits, newLimits);
    limits = newLimits;
    limited = limitedByDefault || !newLimits.equals(UsageLimits.DEFAULT);
  }

  public void recordFrame(LinkProperties link, int length) {
    stayLevels.addAirtime(link, length, UsageLimits.DEFAULT);
    zoneLevels.addAirtime(link, length, limits);
  }

  /** Counts a cached item, and returns false, with nothing counted, at the flash limit. */
  boolean tryRecordWrite(int length) {
    if (limited && stayLevels.flash >= 1) {
      return false;
    }
    addToLevels(0, 0, (double) length * WRITE_AMPLIFICATION / limits.flashBytes());
    return true;
  }

  /** Returns whether residents should offer no more cache copies. */
  boolean isFlashExhausted() {
    return limited && zoneLevels.flash >= 1;
  }

  /** Returns whether {@code link} may carry what is no message. */
  public boolean hasSpareAirtime(LinkProperties link) {
    drainLevels();
    return !limited
        || (link.kind() == LinkKind.WIFI ? zoneLevels.wifi : zoneLevels.radio) < SPARE_LIMIT;
  }

  /** Returns how often to halve the use of {@code link}. */
  int getThrottle(LinkProperties link, LinkClass peerClass) {
    drainLevels();
    Levels levels = peerClass == LinkClass.RESIDENT ? zoneLevels : stayLevels;
    double excess = (link.kind() == LinkKind.WIFI ? levels.wifi : levels.radio) - THROTTLE_START;
    return !limited || excess < 0 ? 0 : (int) Math.min(Claim.MAX_THROTTLE, 1 + 4 * excess);
  }

  public void encodeLevels(ByteBuffer output) {
    drainLevels();
    stayLevels.encode(output);
  }

  /** Follows {@link #encodeLevels}. */
  public void encodeZoneLevels(ByteBuffer output) {
    zoneLevels.encode(output);
  }

  /** Follows {@link #restoreLevels}, which takes the stay's levels for the zone's. */
  public void restoreZoneLevels(ByteBuffer input) {
    zoneLevels = new Levels();
    zoneLevels.add(input.getFloat(), input.getFloat(), input.getFloat());
  }

  public void restoreLevels(ByteBuffer input, long ageMillis) {
    addToLevels(input.getFloat(), input.getFloat(), input.getFloat());
    drainedMillis -= ageMillis;
  }

  private void drainLevels() {
    double elapsedDays = (clock.getMonotonicMillis() - drainedMillis) / DAY_MILLIS;
    drainedMillis = clock.getMonotonicMillis();
    addToLevels(-elapsedDays, -elapsedDays, -elapsedDays);
  }

  private void addToLevels(double radioChange, double wifiChange, double flashChange) {
    stayLevels.add(radioChange, wifiChange, flashChange);
    zoneLevels.add(radioChange, wifiChange, flashChange);
  }

  /** Empties the levels of the stay, and with {@code includingZone} those of the zone. */
  void reset(boolean includingZone) {
    stayLevels = new Levels();
    zoneLevels = includingZone ? new Levels() : zoneLevels;
  }
}
