package org.driftpost.daemon.serial;

import java.nio.file.Path;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * A modem and the limits of its channel. The constructor refuses unusable or illegal values.
 *
 * @param frequencyHertz the center frequency; null if a KISS modem's is not known
 * @param dutyCyclePercent the share of any hour spent transmitting; null for the band's default
 */
public record RadioSettings(
    Path device,
    Protocol protocol,
    int baudRate,
    Modulation modulation,
    @Nullable Long frequencyHertz,
    int powerDbm,
    @Nullable Double dutyCyclePercent) {
  /** The largest frame that RNode sends as one LoRa packet. */
  static final int MTU_BYTES = 254;

  private static final double DEFAULT_DUTY_CYCLE_PERCENT = 1;
  private static final long BASE_REPLY_TIMEOUT_MILLIS = 5_000;

  /** A limit below this many full frames an hour cannot complete an encounter. */
  private static final int MIN_FRAMES_PER_HOUR = 4;

  private record Band(long lowHertz, long highHertz, double dutyCyclePercent, int powerDbm) {}

  /** The EU868 sub-bands. The last entry covers the rest of the band, and their boundaries. */
  private static final Band[] BANDS = {
    new Band(865_000_000, 868_600_000, 1, 14),
    new Band(869_400_000, 869_650_000, 10, 27),
    new Band(869_700_000, 870_000_000, 1, 14),
    new Band(863_000_000, 870_000_000, 0.1, 14),
  };

  /** The serial protocol. RNode reuses the command numbers of KISS with other meanings. */
  public enum Protocol {
    KISS,
    RNODE
  }

  public RadioSettings {
    Modulation.checkRange("--serial-baud", baudRate, 1200, 4_000_000);
    Modulation.checkRange("--radio-power", powerDbm, 0, 37);
    if (frequencyHertz != null) {
      Modulation.checkRange("--radio-frequency", frequencyHertz, 1_000_000, 3_000_000_000L);
    }
    if (protocol == Protocol.RNODE
        && (frequencyHertz == null || !(modulation instanceof Modulation.Lora))) {
      throw new RefusedException("--modem rnode needs --radio-frequency, and no --radio-bit-rate");
    }
    Band band = findBand(frequencyHertz, modulation);
    double maxPercent = band == null ? 100 : band.dutyCyclePercent();
    double percent = selectPercent(dutyCyclePercent, band);
    if (!(percent > 0 && percent <= maxPercent)) {
      throw new RefusedException(
          "--duty-cycle is " + percent + ", expected above 0 and at most " + maxPercent + " here");
    }
    if (band != null) {
      Modulation.checkRange("--radio-power in this sub-band", powerDbm, 0, band.powerDbm());
    }
    int frameMillis = modulation.getAirtimeMillis(MTU_BYTES);
    if (toMillisPerHour(percent) < MIN_FRAMES_PER_HOUR * frameMillis) {
      throw new RefusedException(
          "a duty cycle of " + percent + "% is too low for frames of " + frameMillis + " ms");
    }
  }

  int getAirtimeLimitMillis() {
    return toMillisPerHour(selectPercent(dutyCyclePercent, findBand(frequencyHertz, modulation)));
  }

  /** Returns how long to wait for a modem, which may defer to other frames before it answers. */
  long getReplyTimeoutMillis() {
    return BASE_REPLY_TIMEOUT_MILLIS + 4L * modulation.getAirtimeMillis(MTU_BYTES);
  }

  private static int toMillisPerHour(double percent) {
    return (int) (percent * 36_000);
  }

  private static double selectPercent(@Nullable Double requested, @Nullable Band band) {
    if (requested != null) {
      return requested;
    }
    return band == null ? DEFAULT_DUTY_CYCLE_PERCENT : band.dutyCyclePercent();
  }

  /** Returns the sub-band that holds the whole signal, or null if all of it is outside EU868. */
  private static @Nullable Band findBand(@Nullable Long frequencyHertz, Modulation modulation) {
    Band whole = BANDS[BANDS.length - 1];
    int halfWidth = modulation instanceof Modulation.Lora lora ? lora.bandwidthHertz() / 2 : 0;
    if (frequencyHertz == null
        || frequencyHertz + halfWidth < whole.lowHertz()
        || frequencyHertz - halfWidth > whole.highHertz()) {
      return null;
    }
    for (Band band : BANDS) {
      if (frequencyHertz - halfWidth >= band.lowHertz()
          && frequencyHertz + halfWidth <= band.highHertz()) {
        return band;
      }
    }
    return whole;
  }
}
