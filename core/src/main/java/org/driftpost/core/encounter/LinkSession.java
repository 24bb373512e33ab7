package org.driftpost.core.encounter;

import java.util.function.Consumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.link.RateMeter;
import org.driftpost.core.routing.MovementTracker;

/** What the rounds of one established link share. A handoff may outlast the round that began it. */
record LinkSession(
    NodeParts node,
    LinkProperties link,
    RateMeter rate,
    byte[] handshakeHash,
    boolean initiator,
    HandoffGiver giver,
    HandoffReceiver receiver,
    DeliveryQueue deliveries,
    LinkHistory history) {
  /** {@code answers} gets the records that answer the peer's steps of a handoff. */
  static LinkSession create(
      NodeParts node,
      LinkProperties link,
      RateMeter rate,
      byte[] handshakeHash,
      boolean initiator,
      Consumer<byte[]> answers) {
    // Both sides derive the same ID for each handoff, and report it to their listeners.
    long firstGivenId = Pack.bigEndianToLong(handshakeHash, initiator ? 0 : Long.BYTES);
    long firstReceivedId = Pack.bigEndianToLong(handshakeHash, initiator ? Long.BYTES : 0);
    HandoffGiver giver = new HandoffGiver(node, firstGivenId, answers);
    HandoffReceiver receiver = new HandoffReceiver(node, firstReceivedId, answers);
    return new LinkSession(
        node,
        link,
        rate,
        handshakeHash,
        initiator,
        giver,
        receiver,
        new DeliveryQueue(node, link),
        new LinkHistory());
  }

  LinkProof createProof() {
    int zone =
        node.movement().isZoneCertain()
            ? node.movement().getCurrentZone()
            : MovementTracker.NO_ZONE;
    return new LinkProof(
        node.keyring(), node.clock().getNowSeconds(), zone, handshakeHash, initiator);
  }

  /** Returns the hash of the addresses that this side lists if {@code own}, and else the peer. */
  AddressPrf createSalt(int roundNumber, boolean own) {
    return new AddressPrf(
        Salt.deriveAnnouncementSalt(handshakeHash, initiator == own, roundNumber));
  }

  DirectExchange startDirectExchange(int roundNumber) {
    byte[] ownSalt = Salt.deriveDirectSalt(handshakeHash, initiator, roundNumber);
    byte[] peerSalt = Salt.deriveDirectSalt(handshakeHash, !initiator, roundNumber);
    return node.endpoint().startDirectExchange(ownSalt, peerSalt, link);
  }
}
