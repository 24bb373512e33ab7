package org.driftpost.core.channel.direct;

import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.jspecify.annotations.Nullable;

/**
 * A send chain that this side has offered.
 *
 * @param handshake the message that the chain carries; null for the chain of messages
 * @param entry the number of the offer's entry, counted across one side's offers
 * @param sessionId the session's ID at the time of the offer
 * @param chainNumber the session's send chain number at that time
 */
record DirectOffer(
    Session session,
    SendChain chain,
    int epoch,
    @Nullable PendingHandshake handshake,
    int entry,
    long sessionId,
    int chainNumber) {
  /** Returns false once the contact is removed, replaced, blocked or rekeyed in the encounter. */
  boolean isLive(Channels channels) {
    return session.equals(session.getChannel().getSession())
        && channels.isOpen(session.getChannel())
        && epoch >= chain.keys.getFirstEpoch()
        && (handshake == null
            ? session.sendsOn(sessionId)
            : session.getHandshakes().contains(handshake));
  }
}
