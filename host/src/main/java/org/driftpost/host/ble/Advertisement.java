package org.driftpost.host.ble;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The service data that a device advertises (docs/protocol/ble.md).
 *
 * @param psm the L2CAP protocol/service multiplexer on which the device listens
 * @param token a random number that lasts no longer than the advertising address
 */
public record Advertisement(int psm, long token) {
  public static final UUID SERVICE_UUID = UUID.fromString("5f0c7b1e-93a4-4d62-b8e7-2c41d6a9f035");

  /** The first byte of the service data. */
  public static final byte VERSION = 2;

  /** Every device tries to listen here, so that its PSM does not distinguish it. */
  public static final int COMMON_PSM = 0x85;

  /** The dynamic LE range is from this value to 0xff. */
  public static final int MIN_PSM = 0x80;

  /** All that fits in a connectable legacy advertisement beside a 128-bit UUID. */
  private static final int ENCODED_BYTES = 2 + Long.BYTES;

  private static final long CONTINUOUS_BIT = 1L << 63;
  private static final long ACTIVE_BIT = 1L << 62;
  private static final long CLASS_MASK = CONTINUOUS_BIT | ACTIVE_BIT;

  /** Returns null unless {@code serviceData} is an advertisement of this version. */
  public static @Nullable Advertisement tryDecode(byte @Nullable [] serviceData) {
    if (serviceData == null || serviceData.length != ENCODED_BYTES || serviceData[0] != VERSION) {
      return null;
    }
    int psm = Byte.toUnsignedInt(serviceData[1]);
    return psm < MIN_PSM ? null : new Advertisement(psm, ByteBuffer.wrap(serviceData).getLong(2));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES).put(VERSION).put((byte) psm).putLong(token).array();
  }

  /** Turns random bits into a token, whose two top bits give the device's class. */
  static long createToken(long randomBits, boolean scanningContinuously, boolean active) {
    return (randomBits & ~CLASS_MASK)
        | (scanningContinuously ? CONTINUOUS_BIT : 0)
        | (active ? ACTIVE_BIT : 0);
  }

  /** Returns whether the device is moving or in use, so that its neighbours may be new to it. */
  public static boolean isActive(long token) {
    return (token & ACTIVE_BIT) != 0;
  }

  /**
   * Returns whether the device with {@code ownToken} connects. Exactly one of a pair does, so the
   * initiator never has to say on the channel which advertisement is its own.
   */
  static boolean isInitiator(long ownToken, long peerToken) {
    long difference = ownToken ^ peerToken;
    // The higher class scans more. Within a class, order alone would make one token of a crowd open
    // all of its channels.
    boolean lowerInitiates = (difference & CLASS_MASK) == 0 && (difference & 1) == 0;
    return difference != 0 && (Long.compareUnsigned(ownToken, peerToken) < 0) == lowerInitiates;
  }
}
