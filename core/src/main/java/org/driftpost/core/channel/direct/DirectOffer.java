package org.driftpost.core.channel.direct;

import java.util.ArrayDeque;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.jspecify.annotations.Nullable;

/** A send chain that a {@link DirectSender} has offered. */
final class DirectOffer {
  final Session session;
  final SendChain chain;
  final int epoch;

  /** The Noise message that the chain carries; null for the chain of messages. */
  final @Nullable PendingHandshake handshake;

  /** The number of the offer's entry, counted across one side's offers. */
  final int entry;

  private final long sessionId;
  private final int chainNumber;

  /** The messages still to send; null until the peer has answered. */
  @Nullable ArrayDeque<OutboxEntry> unsent;

  DirectOffer(
      Session session,
      SendChain chain,
      int epoch,
      @Nullable PendingHandshake handshake,
      int entry) {
    this.session = session;
    this.chain = chain;
    this.epoch = epoch;
    this.handshake = handshake;
    this.entry = entry;
    sessionId = session.id;
    chainNumber = session.getSendChainNumber();
  }

  /** Returns false once the contact is removed, replaced, blocked or rekeyed in the encounter. */
  boolean isLive() {
    return session.equals(session.channel.session)
        && session.channel.isOpen()
        && epoch >= chain.keys.getFirstEpoch()
        && (handshake == null
            ? session.sendsOn(sessionId)
            : session.handshakes.contains(handshake));
  }

  /** Returns whether the chain is still the one that the session sends on. */
  boolean isCurrent() {
    return chain.equals(session.sendChain);
  }

  /** Returns whether the message's latest envelope is on the offered chain. */
  boolean hasEnvelopeOf(Transmission transmission) {
    return transmission.sessionId == sessionId
        && transmission.chainNumber == chainNumber
        && transmission.getEnvelopeCount() > 0;
  }
}
