package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.ReceiveChain.Kind;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.NoiseHandshake.Pattern;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/**
 * Keys channels with Noise IKpsk1: from an invitation, or from the recovery key after a restore.
 * See docs/protocol/channels.md. The caller reserves space and saves the channel.
 */
final class Handshaker {
  private static final byte[] PROLOGUE = "driftpost channel 1".getBytes(UTF_8);

  /** Message 1 carries the early secret, the first epoch of the session's chains, and the time. */
  private static final int PAYLOAD_BYTES = Fields.KEY_BYTES + 2 + 4;

  private final Services services;
  private final Identity identity;
  private final Channels channels;

  Handshaker(Services services, Identity identity, Channels channels) {
    this.services = services;
    this.identity = identity;
    this.channels = channels;
  }

  /** Returns the first epoch of new chains. It leaves a day for a contact's slow clock. */
  int getFirstEpoch() {
    return Epochs.getEpoch(services.clock().getConfirmedSeconds()) - 1;
  }

  /** Listens for the holder of {@code invitation}. */
  void awaitInitiation(Channel channel, Invitation invitation) {
    channel.staticPrivateKey = identity.getPrivateKey();
    channel.invitationSecret = invitation.secret;
    channel.announcedZones = services.getOwnZones();
    channel.addReceiveChain(Kind.INVITATION, 0, invitation.createKeyChain());
    channels.markRekeyed();
  }

  /** Starts the first handshake. Throws, with nothing changed, if the key has low order. */
  void acceptInvitation(Channel channel, Invitation invitation) {
    X25519.agree(identity.getPrivateKey(), invitation.staticKey);
    channel.staticPrivateKey = identity.getPrivateKey();
    channel.peerStaticKey = invitation.staticKey;
    channel.peerZones = Zones.pack(invitation.zone, -1);
    channel.acceptedInvitationHash = Fields.hash64(invitation.secret);
    byte[] earlySecret =
        initiate(
            channel,
            Kind.INVITATION,
            invitation.secret,
            new SendChain(invitation.createKeyChain()));
    setRecoveryKey(channel, earlySecret, true);
  }

  /** Keys a channel from a secret that both sides agreed on in {@code epoch}. */
  void importSecret(Channel channel, byte[] secret, boolean initiator, int epoch) {
    long sessionId = getSessionId(Kdf.derive(secret, "driftpost import session"));
    byte[] forward = Kdf.derive(secret, "driftpost import initiator");
    byte[] backward = Kdf.derive(secret, "driftpost import responder");
    setRecoveryKey(channel, secret, initiator);
    channel.setSendChain(createFinalChain(initiator ? forward : backward, epoch), sessionId, true);
    channel.addReceiveChain(
        Kind.FINAL, sessionId, createFinalChain(initiator ? backward : forward, epoch));
    channels.markRekeyed();
  }

  /** Abandons the send chain, whose addresses may have been used, and starts a new handshake. */
  void startRecovery(Channel channel) {
    byte[] recoveryKey = channel.recoveryKey;
    if (recoveryKey == null) {
      return;
    }
    PendingHandshake previous = channel.findHandshake(Kind.RECOVERY);
    channel.handshakes.removeIf(handshake -> handshake.kind != Kind.INVITATION);
    SendChain chain =
        previous != null
            ? previous.chain
            : new SendChain(createRecoveryChain(recoveryKey, channel.firstInitiator));
    initiate(channel, Kind.RECOVERY, deriveRecoverySecret(recoveryKey), chain);
  }

  /** Handles a Noise message that arrived on {@code chain}; returns whether it was accepted. */
  boolean handleHandshake(ReceiveChain chain, Packet packet) {
    return chain.kind == Kind.REPLY ? handleReply(chain, packet) : handleInitiation(chain, packet);
  }

  /** Handles the proof, given by {@code packet}, that the contact has the keys of {@code chain}. */
  void handleFinalPacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    PendingHandshake reply = channel.findHandshake(Kind.REPLY);
    if (reply != null && reply.sessionId == chain.sessionId) {
      channel.handshakes.remove(reply);
      channel.handshakeFloorSeconds = Math.max(channel.handshakeFloorSeconds, packet.sealedSeconds);
    }
    // The contact never returns to an earlier chain.
    for (ReceiveChain earlier :
        channel.receiveChains.subList(0, channel.receiveChains.indexOf(chain))) {
      if (earlier.kind != Kind.RECOVERY) {
        earlier.endAfter(Epochs.getEpoch(packet.sealedSeconds));
      }
    }
  }

  /** Queues message 1, switches to the early chain, and returns the early secret. */
  private byte[] initiate(Channel channel, Kind kind, byte[] presharedKey, SendChain chain) {
    byte[] earlySecret = services.random().nextBytes(Fields.KEY_BYTES);
    int epoch = getFirstEpoch();
    byte[] secrets =
        ByteBuffer.allocate(2 * Fields.KEY_BYTES + PAYLOAD_BYTES)
            .put(services.random().nextBytes(Fields.KEY_BYTES))
            .put(presharedKey)
            .put(earlySecret)
            .putShort((short) epoch)
            .putInt((int) services.getNowSeconds())
            .array();
    byte[] message = createInitiator(channel, secrets).writeMessage(getPayload(secrets));
    long sessionId = getSessionId(message);
    queue(channel, new PendingHandshake(kind, sessionId, chain, message, secrets));
    channel.setSendChain(createEarlyChain(earlySecret, epoch), sessionId, false);
    channel.addReceiveChain(Kind.REPLY, sessionId, createReplyChain(earlySecret, epoch));
    channels.markRekeyed();
    return earlySecret;
  }

  private boolean handleInitiation(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    long sessionId = getSessionId(packet.body);
    PendingHandshake reply = channel.findHandshake(Kind.REPLY);
    if (reply != null && reply.sessionId == sessionId) {
      queue(channel, reply);
      return true;
    }
    byte[] presharedKey = getPresharedKey(chain);
    if (presharedKey == null || packet.sealedSeconds <= channel.handshakeFloorSeconds) {
      return false;
    }
    byte[] ephemeralKey = services.random().nextBytes(Fields.KEY_BYTES);
    byte[] privateKey = StaticKeys.getPrivateKey(channel);
    NoiseHandshake noise =
        new NoiseHandshake(
            Pattern.IK_PSK1, false, PROLOGUE, ephemeralKey, privateKey, null, presharedKey);
    byte[] payload = noise.readMessage(packet.body);
    if (payload == null || payload.length < PAYLOAD_BYTES) {
      return false;
    }
    byte[] expectedKey = StaticKeys.getPeerKey(channel);
    if (expectedKey != null && !Arrays.equals(expectedKey, noise.getRemoteStaticKey())) {
      return false;
    }
    answerInitiation(chain, packet, noise, payload);
    return true;
  }

  private void answerInitiation(
      ReceiveChain chain, Packet packet, NoiseHandshake noise, byte[] payload) {
    Channel channel = chain.channel;
    long sessionId = getSessionId(packet.body);
    byte[] earlySecret = Arrays.copyOf(payload, Fields.KEY_BYTES);
    int epoch = getPayloadEpoch(payload);
    channel.addReceiveChain(Kind.EARLY, sessionId, createEarlyChain(earlySecret, epoch));
    channels.markRekeyed();

    // The lost disk may have answered this message already, with another ephemeral key.
    long startSeconds =
        chain.kind == Kind.RECOVERY ? getPayloadSeconds(payload) : packet.sealedSeconds;
    boolean precedesRestore = startSeconds <= identity.getRestoreSeconds();
    PendingHandshake crossed = channel.findHandshake(chain.kind);
    boolean hasLowerKey =
        crossed != null && StaticKeys.hasLowerKey(channel, noise.getRemoteStaticKey());
    if (crossed != null
        && (chain.kind == Kind.RECOVERY
            ? isLaterRecovery(crossed, startSeconds, hasLowerKey)
            : precedesRestore || hasLowerKey)) {
      queue(channel, crossed);
      return;
    }
    if (chain.kind == Kind.INVITATION) {
      channel.peerStaticKey = noise.getRemoteStaticKey();
      channel.invitationSecret = null;
      setRecoveryKey(channel, earlySecret, false);
    }
    channel.handshakeFloorSeconds = packet.sealedSeconds;
    channel.handshakes.clear();
    identity.requestErasure();
    if (precedesRestore) {
      startRecovery(channel);
      return;
    }
    byte[] message = noise.writeMessage(new byte[0]);
    byte[][] keys = noise.splitKeys();
    channel.setSendChain(createFinalChain(keys[0], epoch), sessionId, true);
    channel.addReceiveChain(Kind.FINAL, sessionId, createFinalChain(keys[1], epoch));
    SendChain replyChain = new SendChain(createReplyChain(earlySecret, epoch));
    queue(channel, new PendingHandshake(Kind.REPLY, sessionId, replyChain, message, new byte[0]));
  }

  /** Of two crossed recoveries the later wins, because no lost disk can have answered it. */
  private static boolean isLaterRecovery(PendingHandshake own, long peerSeconds, boolean winsTie) {
    long ownSeconds = getPayloadSeconds(getPayload(own.initiatorSecrets));
    return ownSeconds == peerSeconds ? winsTie : ownSeconds > peerSeconds;
  }

  private boolean handleReply(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    for (PendingHandshake handshake : channel.handshakes) {
      if (handshake.kind != Kind.REPLY && handshake.sessionId == chain.sessionId) {
        return completeHandshake(channel, handshake, packet);
      }
    }
    // A repeated reply: the contact is still waiting for a packet on the final chain.
    return channel.sendChainId == (chain.sessionId | 1);
  }

  private boolean completeHandshake(Channel channel, PendingHandshake handshake, Packet packet) {
    NoiseHandshake noise = createInitiator(channel, handshake.initiatorSecrets);
    byte[] payload = getPayload(handshake.initiatorSecrets);
    noise.writeMessage(payload);
    if (noise.readMessage(packet.body) == null) {
      return false;
    }
    int epoch = getPayloadEpoch(payload);
    byte[][] keys = noise.splitKeys();
    // A late reply to the first handshake must not bring back the keys that a recovery replaced.
    channel.handshakes.removeIf(
        pending -> pending.equals(handshake) || pending.kind == Kind.INVITATION);
    channel.addReceiveChain(Kind.FINAL, handshake.sessionId, createFinalChain(keys[1], epoch));
    PendingHandshake recovery = channel.findHandshake(Kind.RECOVERY);
    if (recovery == null) {
      channel.setSendChain(createFinalChain(keys[0], epoch), handshake.sessionId, true);
    } else {
      // The lost disk may have sent on these keys. The contact now has the recovery key.
      ReceiveChain[] chains = channel.receiveChains.toArray(new ReceiveChain[0]);
      for (ReceiveChain chain : chains) {
        if (chain.sessionId == recovery.sessionId) {
          channel.receiveChains.remove(chain);
          channel.receiveChains.add(chain);
        }
      }
      queue(channel, recovery);
    }
    channel.invitationSecret = null;
    channel.handshakeFloorSeconds = Math.max(channel.handshakeFloorSeconds, packet.sealedSeconds);
    identity.requestErasure();
    channels.markRekeyed();
    return true;
  }

  /** Makes {@code handshake} pending and due now. */
  private void queue(Channel channel, PendingHandshake handshake) {
    if (!channel.handshakes.contains(handshake)) {
      channel.handshakes.add(handshake);
    }
    handshake.dueSeconds = services.getNowSeconds();
    channels.markActive(channel, handshake.dueSeconds);
  }

  private static void setRecoveryKey(Channel channel, byte[] secret, boolean initiator) {
    byte[] recoveryKey = Kdf.derive(secret, "driftpost recovery");
    channel.recoveryKey = recoveryKey;
    channel.firstInitiator = initiator;
    channel.receiveChains.removeIf(chain -> chain.kind == Kind.RECOVERY);
    channel.addReceiveChain(Kind.RECOVERY, 0, createRecoveryChain(recoveryKey, !initiator));
  }

  private static byte @Nullable [] getPresharedKey(ReceiveChain chain) {
    byte[] recoveryKey = chain.channel.recoveryKey;
    return chain.kind == Kind.RECOVERY && recoveryKey != null
        ? deriveRecoverySecret(recoveryKey)
        : chain.channel.invitationSecret;
  }

  /** {@code secrets} holds the ephemeral private key, the pre-shared key and the payload. */
  private static NoiseHandshake createInitiator(Channel channel, byte[] secrets) {
    return new NoiseHandshake(
        Pattern.IK_PSK1,
        true,
        PROLOGUE,
        Arrays.copyOf(secrets, Fields.KEY_BYTES),
        StaticKeys.getPrivateKey(channel),
        StaticKeys.getPeerKey(channel),
        Arrays.copyOfRange(secrets, Fields.KEY_BYTES, 2 * Fields.KEY_BYTES));
  }

  private static byte[] getPayload(byte[] secrets) {
    return Arrays.copyOfRange(secrets, 2 * Fields.KEY_BYTES, secrets.length);
  }

  private static int getPayloadEpoch(byte[] payload) {
    return Pack.bigEndianToShort(payload, Fields.KEY_BYTES) & 0xffff;
  }

  private static long getPayloadSeconds(byte[] payload) {
    return Pack.bigEndianToInt(payload, Fields.KEY_BYTES + 2) & 0xffffffffL;
  }

  /** Returns a nonzero even number; a chain ID uses bit 0. */
  private static long getSessionId(byte[] message) {
    return (Fields.hash64(message) | 2) & ~1L;
  }

  private static byte[] deriveRecoverySecret(byte[] recoveryKey) {
    return Kdf.derive(recoveryKey, "driftpost recovery psk");
  }

  private static KeyChain createRecoveryChain(byte[] recoveryKey, boolean fromInitiator) {
    return KeyChain.createPermanent(
        recoveryKey,
        fromInitiator ? "driftpost recovery initiator" : "driftpost recovery responder");
  }

  private static KeyChain createEarlyChain(byte[] earlySecret, int epoch) {
    return KeyChain.createRatcheted(earlySecret, "driftpost early", epoch);
  }

  private static KeyChain createReplyChain(byte[] earlySecret, int epoch) {
    return KeyChain.createRatcheted(earlySecret, "driftpost reply", epoch);
  }

  private static KeyChain createFinalChain(byte[] transportKey, int epoch) {
    return KeyChain.createRatcheted(transportKey, "driftpost final", epoch);
  }
}
