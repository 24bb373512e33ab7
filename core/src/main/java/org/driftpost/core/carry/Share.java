package org.driftpost.core.carry;

import java.util.stream.IntStream;
import org.driftpost.core.platform.RandomSource;

/**
 * What a copy's holder tells the peer to which it offers or gives the copy. One byte on air.
 *
 * @param weight the part of the copy's weight that the peer gets
 * @param atRelay whether a relay of this zone is known to have had the envelope
 */
public record Share(float weight, boolean atRelay, boolean urgent) {
  public static final Share NONE = new Share(0, false, false);

  private static final int AT_RELAY_BIT = 0x40;
  private static final int URGENT_BIT = 0x80;
  private static final Share[] DECODED =
      IntStream.range(0, 1 << Byte.SIZE).mapToObj(Share::createDecoded).toArray(Share[]::new);

  public byte encode(RandomSource random) {
    return encode((byte) random.nextLong());
  }

  /** {@code randomByte} rounds the weight. */
  public byte encode(byte randomByte) {
    int flags = (atRelay ? AT_RELAY_BIT : 0) | (urgent ? URGENT_BIT : 0);
    return (byte) (Weight.encodeCoarse(weight, randomByte) | flags);
  }

  public static Share decode(byte code) {
    return DECODED[code & 0xff];
  }

  private static Share createDecoded(int code) {
    return new Share(
        Weight.decodeCoarse(code), (code & AT_RELAY_BIT) != 0, (code & URGENT_BIT) != 0);
  }
}
