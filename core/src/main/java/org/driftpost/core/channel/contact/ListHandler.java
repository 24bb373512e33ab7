package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.protocol.MessageHandler;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;

/** Delivers the messages of an announcement list that its owner has signed. */
public record ListHandler(Channels channels, MessageHandler messages) implements PacketHandler {

  /** Any member can seal a packet on the chain, so an unsigned one must not retire its address. */
  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Group list = chain.channel.group;
    Channel owner = list == null ? null : channels.find(list.ownerId);
    if (list == null
        || owner == null
        || !owner.isOpen()
        || !packet.kind.hasMessageId()
        || packet.signature == null) {
      return Outcome.DEFERRED;
    }
    byte[] content = ListSender.encodeContent(list, packet);
    byte[] digest =
        ListSender.computeSignedDigest(
            content, (int) chain.sessionId, packet.envelopeEpoch, packet.envelopeIndex);
    if (!Ed25519.verify(list.signatureKey, digest, packet.signature)) {
      return Outcome.DEFERRED;
    }
    // The signature covers no option.
    packet.messageId = Fields.hash64(content);
    packet.previousEpochCount = Packet.UNKNOWN_COUNT;
    packet.sealedSeconds = packet.createdSeconds;
    packet.recipientInstance = 0;
    Outcome outcome = messages.deliver(owner, chain.channel, packet);
    if (outcome != Outcome.DEFERRED) {
      channels.save(owner);
    }
    return outcome;
  }
}
