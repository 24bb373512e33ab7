package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** A channel whose keys many devices have, so that only a signature proves a packet's author. */
public abstract class SharedChannel extends Channel {
  protected SharedChannel(long id) {
    super(id);
  }

  @Override
  public final @Nullable Device findDevice() {
    return null;
  }

  /** Returns the public key that signs its packets and markers. */
  protected abstract byte[] getSignatureKey();

  /** Applies the packet at an address. An unsigned one is deferred, so that it retires none. */
  protected abstract Outcome handlePacket(ReceiveWindow window, int index, Packet packet);
}
