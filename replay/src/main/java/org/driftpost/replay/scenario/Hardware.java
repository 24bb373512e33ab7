package org.driftpost.replay.scenario;

import java.util.Locale;
import org.driftpost.host.loop.PhoneProfile;
import org.jspecify.annotations.Nullable;

/** The phones on which a scenario is replayed. */
public enum Hardware {
  /** Links and capacities as the scenario states them, exact clocks, and exact fixes. */
  SCENARIO(0, 0, 0, 0),

  /** What the app does: BLE alone, and a process that is killed and never closed. */
  ANDROID(PhoneProfile.STORAGE_BYTES, 30, 120, 0.5);

  /** The capacity of every phone, or 0 for that of nodes.csv. */
  public final long phoneStorageBytes;

  public final int fixErrorMetres;
  public final int clockSkewSeconds;

  /** The share of phones, drawn for each night, that get no fix from 18:00 to 07:00. */
  public final double indoorShare;

  Hardware(long phoneStorageBytes, int fixErrorMetres, int clockSkewSeconds, double indoorShare) {
    this.phoneStorageBytes = phoneStorageBytes;
    this.fixErrorMetres = fixErrorMetres;
    this.clockSkewSeconds = clockSkewSeconds;
    this.indoorShare = indoorShare;
  }

  /** Returns {@code override} or else this hardware's radio; null is the scenario's own. */
  public @Nullable RadioPreset selectRadio(@Nullable RadioPreset override) {
    return override == null && this == ANDROID ? RadioPreset.BLE : override;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
