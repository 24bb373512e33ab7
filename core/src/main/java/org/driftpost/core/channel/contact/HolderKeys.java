package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain.Kind;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Invitation;

/**
 * Tells an inviter who has used its invitation, in case it has restored a backup from before that.
 * Such a backup has neither the holder's key nor its zone, so only the holder can start.
 */
record HolderKeys(ChannelContext context, Transmitter transmitter) implements ChannelService {
  private static final int SILENCE_TIMEOUT_SECONDS = Epochs.EPOCH_SECONDS;

  /** After a silence of this length, the key is stated only while a message is pending. */
  private static final int MAX_IDLE_SILENCE_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** Stages the inviter's receive chain, or the holder's envelope of the day, if either is due. */
  void runDueTask(Channel contact) {
    Session session = contact.session;
    byte[] secret = session.invitationSecret;
    SendChain chain = session.holderKeyChain;
    if (secret != null && needsReceiveChain(session) && reserveSpace()) {
      session.addReceiveChain(Kind.HOLDER_KEY, 0, Invitation.createHolderKeyChain(secret));
      channels().markRekeyed(contact);
      channels().save(contact);
    } else if (chain != null && isKeyDue(contact, chain) && reserveSpace()) {
      transmitter.sendToSender(contact, chain, contact.zones.peer, identity().getPublicKey());
      channels().save(contact);
    }
  }

  private static boolean needsReceiveChain(Session session) {
    return session.state == Session.State.INVITED
        && session.recovery.isUnconfirmed()
        && session.findReceiveChain(Kind.HOLDER_KEY, 0) == null;
  }

  private boolean isKeyDue(Channel contact, SendChain chain) {
    long nowSeconds = clock().getNowSeconds();
    // Message 1 of the invitation states the key itself.
    PendingHandshake initiation = contact.session.findHandshake(Kind.INVITATION);
    return contact.isOpen()
        && carrier().receivesEnvelopes()
        && (initiation == null || !initiation.chain.keys.isRatcheted())
        && chain.getEpochCount(Epochs.getEpoch(nowSeconds)) == 0
        && awaitsAnswer(contact, nowSeconds);
  }

  private boolean awaitsAnswer(Channel contact, long nowSeconds) {
    long limitSeconds = nowSeconds - SILENCE_TIMEOUT_SECONDS;
    if (contact.isUnansweredSince(limitSeconds)) {
      // A message with a short TTL has expired by now.
      return !contact.isUnansweredSince(nowSeconds - MAX_IDLE_SILENCE_SECONDS)
          || contact.pendingMessages.stream().anyMatch(outbox()::isPending);
    }
    // A packet that was sealed before a message is no answer to it, and may be a lost disk's.
    return contact.pendingMessages.stream()
        .filter(outbox()::isPending)
        .anyMatch(
            entry ->
                entry.createdSeconds > contact.zones.peerSeconds
                    && entry.createdSeconds <= limitSeconds);
  }

  private boolean reserveSpace() {
    store().commitIfStagingIsFull();
    return store().reserveSpace(0);
  }
}
