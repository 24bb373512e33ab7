package org.driftpost.core.channel.contact;

import java.security.MessageDigest;
import java.util.Objects;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveChain.Kind;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/**
 * Tells an inviter who has used its invitation, in case it has restored a backup from before that.
 * Such a backup has neither the holder's key nor its zone, so only the holder can start.
 */
record HolderKeys(ChannelContext context, Transmitter transmitter) implements ChannelService {
  private static final int SILENCE_TIMEOUT_SECONDS = Epochs.EPOCH_SECONDS;

  private static final int PROOF_BYTES = 16;

  /** After a silence of this length, the key is stated only while a message is pending. */
  private static final int MAX_IDLE_SILENCE_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** Stages the inviter's receive chain, or the holder's envelopes of the day, if either is due. */
  void runDueTask(Channel contact) {
    Session session = contact.session;
    byte[] secret = session.invitationSecret;
    if (secret != null && needsReceiveChain(session) && reserveSpace()) {
      session.addReceiveChain(Kind.HOLDER_KEY, 0, Invitation.createHolderKeyChain(secret));
      channels().markRekeyed(contact);
      channels().save(contact);
    }
    for (SendChain chain : session.listHolderKeyChains()) {
      if (isKeyDue(contact, chain) && reserveSpace()) {
        transmitter.sendToSender(
            contact, chain, contact.zones.peer, createStatement(session, chain));
        channels().save(contact);
      }
    }
  }

  /** Returns the static key that {@code statement} proves, or null. */
  byte @Nullable [] verifyStatement(ReceiveChain chain, byte[] statement) {
    byte[] key = Arrays.copyOf(statement, Fields.KEY_BYTES);
    return Invitation.isValidKey(key)
            && MessageDigest.isEqual(
                statement, Arrays.concatenate(key, computeProof(key, chain.keys)))
        ? key
        : null;
  }

  private byte[] createStatement(Session session, SendChain chain) {
    byte[] proof = computeProof(Objects.requireNonNull(session.peerStaticKey), chain.keys);
    return Arrays.concatenate(identity().getPublicKey(), proof);
  }

  /** Whoever has seen the invitation can write on {@code chain}, and could name another's key. */
  private byte[] computeProof(byte[] peerKey, KeyChain chain) {
    byte[] secret = X25519.agree(identity().privateKey, peerKey);
    return Arrays.copyOf(
        Kdf.derive(secret, "driftpost holder proof", chain.deriveEpochKey(0)), PROOF_BYTES);
  }

  private static boolean needsReceiveChain(Session session) {
    return session.state == Session.State.INVITED
        && session.recovery.isUnconfirmed()
        && session.findReceiveChain(Kind.HOLDER_KEY, 0) == null;
  }

  private boolean isKeyDue(Channel contact, SendChain chain) {
    long nowSeconds = clock().getNowSeconds();
    return contact.isOpen()
        && carrier().receivesEnvelopes()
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
