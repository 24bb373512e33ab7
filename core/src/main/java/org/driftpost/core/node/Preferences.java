package org.driftpost.core.node;

import java.nio.ByteBuffer;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.store.RecordBody;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The owner's stored choices.
 *
 * @param stationaryPosition where the owner has declared that the device stays, or null
 */
public record Preferences(
    boolean privateTravel, UsageLimits limits, @Nullable Position stationaryPosition) {
  static final int RECORD_BYTES = 3 + 4 * Integer.BYTES + Long.BYTES;
  private static final Preferences DEFAULT = new Preferences(false, UsageLimits.DEFAULT, null);
  private static final byte VERSION = 2;

  /** A record of version 1 has this limit unless the owner chose one. */
  private static final long VERSION_1_DEFAULT_FLASH_BYTES = 50_000_000;

  public Preferences withPrivateTravel(boolean enabled) {
    return new Preferences(enabled, limits, stationaryPosition);
  }

  public Preferences withLimits(UsageLimits newLimits) {
    return new Preferences(privateTravel, newLimits, stationaryPosition);
  }

  Preferences withStationaryPosition(@Nullable Position position) {
    return new Preferences(privateTravel, limits, position);
  }

  static Preferences load(RecordStore records) {
    Preferences[] loaded = {DEFAULT};
    records.forEach(
        RecordType.PREFERENCES,
        (id, buffer, offset, length) -> loaded[0] = decode(buffer, offset, length));
    return loaded[0];
  }

  private static Preferences decode(byte[] buffer, int offset, int length) {
    int version = buffer[offset] == 1 ? 1 : VERSION;
    ByteBuffer body = RecordBody.open(buffer, offset, length, version);
    boolean privateTravel = body.get() == 1;
    UsageLimits limits = new UsageLimits(body.getInt(), body.getInt(), body.getLong());
    if (version == 1 && limits.flashBytes() == VERSION_1_DEFAULT_FLASH_BYTES) {
      limits =
          new UsageLimits(
              limits.radioSeconds(), limits.wifiSeconds(), UsageLimits.DEFAULT.flashBytes());
    }
    Position position = body.get() == 1 ? new Position(body.getInt(), body.getInt()) : null;
    return new Preferences(privateTravel, limits, position);
  }

  byte[] encode() {
    ByteBuffer body = ByteBuffer.allocate(RECORD_BYTES).put(VERSION);
    body.put((byte) (privateTravel ? 1 : 0));
    body.putInt(limits.radioSeconds()).putInt(limits.wifiSeconds()).putLong(limits.flashBytes());
    if (stationaryPosition != null) {
      body.put((byte) 1).putInt(stationaryPosition.xMetres()).putInt(stationaryPosition.yMetres());
    }
    return body.array();
  }
}
