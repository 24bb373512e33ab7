package org.driftpost.core.envelope;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;

/**
 * The preimage of an envelope's address, which only the two ends of a channel know until one of
 * them releases it as proof of delivery: a secret (8 bytes), the zone (2) and the low byte of the
 * epoch. The zone and the epoch limit a brute-force search to the envelopes of one zone and day.
 * Thread-safe.
 */
public final class Vaccine {
  public static final int BYTES = 8 + 2 + 1;

  private static final int ZONE_OFFSET = 8;
  private static final int EPOCH_OFFSET = 10;
  private static final int EPOCH_SECONDS = 24 * 3600;

  /** The days by which an envelope's expiry follows its epoch; a chain may start in the future. */
  private static final int MIN_EXPIRY_DAYS = -2;

  private static final int MAX_EXPIRY_DAYS = 4;
  private static final byte[] LABEL = "driftpost vaccine".getBytes(UTF_8);

  private Vaccine() {}

  public static byte[] create(long secret, int zone, int epoch) {
    return ByteBuffer.allocate(BYTES)
        .putLong(secret)
        .putShort((short) zone)
        .put((byte) epoch)
        .array();
  }

  /** Returns the address of the envelope that the vaccine at {@code offset} deletes. */
  public static long computeAddress(byte[] buffer, int offset) {
    byte[] input = Arrays.copyOf(LABEL, LABEL.length + BYTES);
    System.arraycopy(buffer, offset, input, LABEL.length, BYTES);
    return Sha256.hash64(input, 0, input.length);
  }

  /** Returns the address for the vaccine with these fields. */
  public static long computeAddress(long secret, int zone, int epoch) {
    return computeAddress(create(secret, zone, epoch), 0);
  }

  public static int getZone(byte[] buffer, int offset) {
    return Pack.bigEndianToShort(buffer, offset + ZONE_OFFSET) & 0xffff;
  }

  /**
   * Returns whether the vaccine's zone and epoch fit an envelope whose address it matches. Pass the
   * zone of the envelope's header, not the zone that has replaced it.
   */
  public static boolean isValidFor(
      byte[] buffer, int offset, int envelopeZone, long envelopeExpirySeconds) {
    int days = (byte) (envelopeExpirySeconds / EPOCH_SECONDS - buffer[offset + EPOCH_OFFSET]);
    return getZone(buffer, offset) == envelopeZone
        && days >= MIN_EXPIRY_DAYS
        && days <= MAX_EXPIRY_DAYS;
  }
}
