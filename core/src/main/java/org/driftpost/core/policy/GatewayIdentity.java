package org.driftpost.core.policy;

import java.nio.ByteBuffer;

/**
 * How a gateway names itself to its peers.
 *
 * @param id the holder number above the zone. It survives a restart, and differs between zones that
 *     share a code
 * @param instanceId random, and new whenever the gateway may have lost copies or its peers' state
 */
record GatewayIdentity(int id, long instanceId) {
  static final int BYTES = Integer.BYTES + Long.BYTES;

  static GatewayIdentity create(int holderNumber, int zone, long instanceId) {
    return new GatewayIdentity(holderNumber << Short.SIZE | (char) zone, instanceId);
  }

  /** Returns the zone, which is beyond every zone map for a gateway without a position. */
  static int getZone(int id) {
    return (char) id;
  }

  int getZone() {
    return getZone(id);
  }

  void encode(ByteBuffer output) {
    output.putInt(id).putLong(instanceId);
  }

  static GatewayIdentity decode(ByteBuffer input) {
    return new GatewayIdentity(input.getInt(), input.getLong());
  }
}
