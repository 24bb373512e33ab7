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
 * @param travelChosen whether the owner has set {@code privateTravel}, to either value
 * @param stationaryPosition where the owner has declared that the device stays, or null
 * @param maxCarriedBytes what others' copies may take of the capacity, or {@link #UNLIMITED}
 */
public record Preferences(
    boolean privateTravel,
    boolean travelChosen,
    UsageLimits limits,
    @Nullable Position stationaryPosition,
    long maxCarriedBytes) {
  static final long UNLIMITED = Long.MAX_VALUE;

  static final int RECORD_BYTES = 3 + 4 * Integer.BYTES + Long.BYTES;
  private static final Preferences DEFAULT =
      new Preferences(false, false, UsageLimits.DEFAULT, null, UNLIMITED);
  private static final byte PRIVATE_TRAVEL = 1;
  private static final byte CARRYING = 2;
  private static final byte VERSION = 2;

  /** A record of version 1 has this limit unless the owner chose one. */
  private static final long VERSION_1_DEFAULT_FLASH_BYTES = 50_000_000;

  public Preferences withPrivateTravel(boolean enabled) {
    return new Preferences(enabled, true, limits, stationaryPosition, maxCarriedBytes);
  }

  public Preferences withLimits(UsageLimits newLimits) {
    return new Preferences(
        privateTravel, travelChosen, newLimits, stationaryPosition, maxCarriedBytes);
  }

  Preferences withStationaryPosition(@Nullable Position position) {
    return new Preferences(privateTravel, travelChosen, limits, position, maxCarriedBytes);
  }

  public Preferences withMaxCarriedBytes(long bytes) {
    return new Preferences(privateTravel, travelChosen, limits, stationaryPosition, bytes);
  }

  public static Preferences load(RecordStore records) {
    return records.readSingle(RecordType.PREFERENCES, Preferences::decode).orElse(DEFAULT);
  }

  private static Preferences decode(byte[] bytes) {
    int version = bytes[0] == 1 ? 1 : VERSION;
    ByteBuffer body = RecordBody.open(bytes, 0, bytes.length, version);
    byte travel = body.get();
    UsageLimits limits = new UsageLimits(body.getInt(), body.getInt(), body.getLong());
    if (version == 1 && limits.flashBytes() == VERSION_1_DEFAULT_FLASH_BYTES) {
      limits =
          new UsageLimits(
              limits.radioSeconds(), limits.wifiSeconds(), UsageLimits.DEFAULT.flashBytes());
    }
    Position position = body.get() == 1 ? new Position(body.getInt(), body.getInt()) : null;
    long maxCarriedBytes =
        bytes.length > RECORD_BYTES ? ByteBuffer.wrap(bytes).getLong(RECORD_BYTES) : UNLIMITED;
    return new Preferences(
        travel == PRIVATE_TRAVEL, travel != 0, limits, position, maxCarriedBytes);
  }

  byte[] encode() {
    boolean hasCarryLimit = maxCarriedBytes != UNLIMITED;
    ByteBuffer body =
        ByteBuffer.allocate(RECORD_BYTES + (hasCarryLimit ? Long.BYTES : 0)).put(VERSION);
    body.put(privateTravel ? PRIVATE_TRAVEL : travelChosen ? CARRYING : 0);
    body.putInt(limits.radioSeconds()).putInt(limits.wifiSeconds()).putLong(limits.flashBytes());
    if (stationaryPosition != null) {
      body.put((byte) 1).putInt(stationaryPosition.xMetres()).putInt(stationaryPosition.yMetres());
    }
    return (hasCarryLimit ? body.putLong(RECORD_BYTES, maxCarriedBytes) : body).array();
  }
}
