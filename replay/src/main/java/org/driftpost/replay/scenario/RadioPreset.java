package org.driftpost.replay.scenario;

import java.util.Locale;
import org.driftpost.core.link.LinkKind;
import org.driftpost.host.ble.BleProfile;

/** Real hardware that can replace a scenario's radio link. */
public enum RadioPreset {
  /**
   * The daemon's default: SF7 at 125 kHz, where a full frame takes 425 ms, and a duty cycle of 1%,
   * of which beacons use a tenth.
   */
  LORA_DEFAULT,
  /** The app's L2CAP channel, whose link layer repeats lost packets. */
  BLE;

  /** {@code loss} is that of the scenario's own radio. */
  LinkSettings createSettings(double loss) {
    return switch (this) {
      case LORA_DEFAULT ->
          new LinkSettings(LinkKind.RADIO, 683, 251, 39, loss, 0, 0.85, 1, 0.01, 82, 17);
      case BLE ->
          new LinkSettings(
              BleProfile.LINK.kind(),
              BleProfile.LINK.bytesPerSecond(),
              BleProfile.LINK.mtuBytes(),
              BleProfile.FRAME_OVERHEAD_BYTES,
              0,
              BleProfile.PHONE_DISCOVERY_SECONDS * (1 - BleProfile.DISCOVERY_SPREAD),
              BleProfile.PHONE_DISCOVERY_SECONDS * (1 + BleProfile.DISCOVERY_SPREAD),
              BleProfile.RELAY_DISCOVERY_SECONDS / BleProfile.PHONE_DISCOVERY_SECONDS,
              1,
              0,
              0);
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
