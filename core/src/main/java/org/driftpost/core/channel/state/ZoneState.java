package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;

/** What the two ends of a channel know of each other's packed {@link Zones}. */
public final class ZoneState {
  public int peer = Zones.UNKNOWN;

  /** When the contact sealed the packet that {@link #peer} came from. */
  public long peerSeconds;

  /** The zones of this node that the contact knows, or is being told. */
  public int announced = Zones.UNKNOWN;

  public long updateDueSeconds = Epochs.NEVER;
  public int updateCount;

  public boolean isUpdatePending() {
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
