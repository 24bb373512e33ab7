package org.driftpost.core.routing;

import org.driftpost.core.model.MalformedDataException;

/**
 * What a node tells a peer about its next move (docs/protocol/claims.md).
 *
 * @param zone the adjoining zone that the node may enter next, or {@link Router#NO_ZONE}
 * @param level the coarse likelihood from 1 to {@link #MAX_LEVEL}, or 0 without a zone
 */
record Claim(int zone, int level) {
  static final int MAX_LEVEL = 3;
  static final Claim STAY = new Claim(Router.NO_ZONE, 0);

  private static final int VERSION = 1;
  private static final int ENCODED_BYTES = 3;

  byte[] encode() {
    int wireZone = Math.max(zone, 0);
    return new byte[] {(byte) (VERSION << 4 | level), (byte) (wireZone >>> 8), (byte) wireZone};
  }

  /** A later version reads as {@link #STAY}, so that mixed networks still exchange envelopes. */
  static Claim decode(byte[] bytes) {
    int version = bytes.length == 0 ? 0 : (bytes[0] & 0xff) >>> 4;
    if (version > VERSION) {
      return STAY;
    }
    if (version != VERSION || bytes.length != ENCODED_BYTES || (bytes[0] & 0x0f) > MAX_LEVEL) {
      throw new MalformedDataException(
          "invalid claim: version " + version + ", " + bytes.length + " bytes");
    }
    int level = bytes[0] & 0x0f;
    return level == 0 ? STAY : new Claim((bytes[1] & 0xff) << 8 | (bytes[2] & 0xff), level);
  }
}
