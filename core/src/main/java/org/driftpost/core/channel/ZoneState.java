package org.driftpost.core.channel;

import java.nio.ByteBuffer;

/** What the two ends of a channel know of each other's packed {@link Zones}. */
final class ZoneState {
  int peer = Zones.UNKNOWN;

  /** When the contact sealed the packet that {@link #peer} came from. */
  long peerSeconds;

  /** The zones of this node that the contact knows, or is being told. */
  int announced = Zones.UNKNOWN;

  long updateDueSeconds = Epochs.NEVER;
  int updateCount;

  boolean isUpdatePending() {
    return updateDueSeconds != Epochs.NEVER;
  }

  void forgetPeer() {
    peer = Zones.UNKNOWN;
    peerSeconds = 0;
    updateDueSeconds = Epochs.NEVER;
  }

  void encode(ByteBuffer output) {
    output
        .putInt(peer)
        .putInt((int) peerSeconds)
        .putInt(announced)
        .putInt((int) updateDueSeconds)
        .put((byte) updateCount);
  }

  void decode(ByteBuffer input) {
    peer = input.getInt();
    peerSeconds = Fields.getSeconds(input);
    announced = input.getInt();
    updateDueSeconds = Fields.getSeconds(input);
    updateCount = input.get();
  }
}
