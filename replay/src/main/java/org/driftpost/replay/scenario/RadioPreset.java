package org.driftpost.replay.scenario;

import java.util.Locale;

/** Real hardware that can replace a scenario's radio link. */
public enum RadioPreset {
  /**
   * The daemon's default: SF7 at 125 kHz, where a full frame takes 425 ms, and a duty cycle of 1%,
   * of which beacons use a tenth.
   */
  LORA_DEFAULT,
  /** An L2CAP channel, whose link layer repeats lost packets, after 0 to 12 s of discovery. */
  BLE;

  /** {@code loss} is that of the scenario's own radio. */
  LinkSettings createSettings(double loss) {
    return switch (this) {
      case LORA_DEFAULT -> new LinkSettings(683, 251, 39, loss, 0, 0.85, 0.01, 82, 17);
      case BLE -> new LinkSettings(25_000, 1_200, 2, 0, 0, 12, 1, 0, 0);
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
