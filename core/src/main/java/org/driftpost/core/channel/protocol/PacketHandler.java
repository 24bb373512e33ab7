package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.Packet;

/** Applies the authentic packets of one kind. It only stages, and the caller saves the channel. */
public interface PacketHandler {
  /** What became of a packet. */
  enum Outcome {
    /** It had its effect, now or earlier, and its copies can go. */
    APPLIED,
    /** It will never have an effect on this node. */
    REFUSED,
    /** Nothing changed, for lack of space, and the packet may come again. */
    DEFERRED
  }

  Outcome handlePacket(ReceiveChain chain, Packet packet);
}
