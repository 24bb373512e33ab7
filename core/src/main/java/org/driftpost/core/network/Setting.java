package org.driftpost.core.network;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.driftpost.core.model.RefusedException;

/** The tunable values of a network. The network file overrides a default by lower-case name. */
public enum Setting {
  /** The protocol version of the current release. A device with a lower one warns its owner. */
  PROTOCOL_VERSION(3, 3, 255),

  // Zones.

  /** The fewest workers in a zone, among whom a recipient hides. */
  MIN_ZONE_POPULATION(100, 1, 1e9),

  // Channels.

  /** 1 to send receipts and re-sends; 0 to compare with published spray-and-wait. */
  RECEIPTS(1, 0, 1),

  /** The most re-sends of one message for an overdue receipt. */
  MAX_RESENDS(2, 0, 16),

  /** The most messages and notices in one envelope. At 1, a length shows no burst. */
  MAX_BUNDLE_ITEMS(16, 1, 16),

  // Routing.

  /** The copies with which an envelope starts in the baseline design. */
  INITIAL_COPIES(16, 1, 255),

  /** The counted copies with which a message starts in the zoned design. Cache copies follow. */
  COUNTED_COPIES(4, 1, 127),

  /** The share of handoffs whose count gets a secret adjustment. */
  ADJUSTMENT_PROBABILITY(0.25, 0, 1),

  /** Scales the value that a copy must have to be worth a link's airtime. */
  PRICE_FACTOR(1, 0.01, 100),

  /** The most airtime for a phone's announcement. */
  PHONE_ANNOUNCEMENT_SECONDS(2, 0.1, 60),

  /** The most airtime for a relay's announcement on a slow link. */
  RELAY_ANNOUNCEMENT_SECONDS(15, 0.1, 60),

  /** The most that a relay streams to a phone in one round. */
  RELAY_STREAM_BYTES(4e6, 1e4, 1e8),

  /** The UTC hour at which workers are asleep. */
  NIGHT_HOUR_UTC(2, 0, 23),

  /** Scales every privacy delay. At 0 all keys derive from the network key, as in an ad hoc one. */
  PRIVACY_DELAY_SECONDS(4 * 3600, 0, 24 * 3600);

  private final double defaultValue;
  private final double minimum;
  private final double maximum;

  Setting(double defaultValue, double minimum, double maximum) {
    this.defaultValue = defaultValue;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /**
   * Returns the setting called {@code name}, in any letter case and with hyphens or underscores.
   */
  public static Setting parse(String name) {
    String normalized = name.trim().toLowerCase(Locale.ROOT).replace('-', '_');
    for (Setting setting : values()) {
      if (setting.getName().equals(normalized)) {
        return setting;
      }
    }
    String names = Arrays.stream(values()).map(Setting::getName).collect(Collectors.joining(", "));
    throw new RefusedException("unknown setting '" + name + "'; the settings are " + names);
  }

  /** Returns the name in the network file and on the command line. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the override or the default. A later version may widen a range, so it is clamped. */
  double resolve(Map<String, Double> overrides) {
    return Math.max(minimum, Math.min(maximum, overrides.getOrDefault(getName(), defaultValue)));
  }

  /** Throws {@link RefusedException} if {@code value} is outside this setting's range. */
  public void checkValue(double value) {
    if (!(value >= minimum && value <= maximum)) {
      throw new RefusedException(
          String.format(
              "%s must be between %s and %s, but is %s",
              getName(), formatValue(minimum), formatValue(maximum), formatValue(value)));
    }
  }

  /** Returns {@code value} without an exponent or trailing zeros. */
  public static String formatValue(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
