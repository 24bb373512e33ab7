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
  public static final byte VERSION = 1;

  /** Every device tries to listen here, so that its PSM does not distinguish it. */
  public static final int COMMON_PSM = 0x85;

  /** The dynamic LE range is from this value to 0xff. */
  public static final int MIN_PSM = 0x80;

  /** All that fits in a connectable legacy advertisement beside a 128-bit UUID. */
  private static final int ENCODED_BYTES = 2 + Long.BYTES;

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

  /** Turns random bits into a token, whose top bit says that the device scans continuously. */
  static long createToken(long randomBits, boolean scanningContinuously) {
    return scanningContinuously ? randomBits | Long.MIN_VALUE : randomBits & Long.MAX_VALUE;
  }

  /**
   * Returns whether the device with {@code ownToken} connects. Exactly one of a pair does, so the
   * initiator never has to say on the channel which advertisement is its own.
   */
  static boolean isInitiator(long ownToken, long peerToken) {
    long difference = ownToken ^ peerToken;
    // Order alone would make the lowest token in a crowd open all of its channels.
    boolean lowerInitiates = difference < 0 || (difference & 1) == 0;
    return difference != 0 && (ownToken < peerToken) == lowerInitiates;
  }
}
