package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.Handshaker;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveChain.Kind;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.StaticKeys;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Connects two devices that know each other's static keys, with no invitation. Each side that lacks
 * the channel starts a first handshake, and each contact listens for one, so it does not matter
 * which of them has removed the other, restored an older backup, or joined a team first.
 */
public record PairHandshakes(
    ChannelContext context,
    Handshaker handshaker,
    HandshakeHandler handshakes,
    ContactDevices devices)
    implements ChannelService, PacketHandler {
  /** A handshake that is unanswered this long may use a root key that the contact has dropped. */
  private static final int PROBE_DELAY_SECONDS = 2 * Durations.HOUR_SECONDS;

  /** Longer than most first handshakes take, which a probe that overtakes them starts over. */
  private static final int FIRST_PROBE_DELAY_SECONDS = Epochs.EPOCH_SECONDS;

  /** A reconnection that is unanswered this long has an invitation that was withdrawn. */
  private static final int RECONNECTION_TIMEOUT_SECONDS = 30 * Epochs.EPOCH_SECONDS;

  /** Returns what stands for an invitation of the device with {@code staticKey}. */
  Invitation createInvitation(byte[] staticKey, int zone) {
    return createInvitation(staticKey, zone, identity().getPublicKey());
  }

  static boolean isValid(byte[] staticKey, int zone) {
    return zone != Zones.NONE && Invitation.isValidKey(staticKey);
  }

  /** Starts the channel over, with a handshake that is due now. The caller saves the channel. */
  void connect(Channel channel, byte[] staticKey, int zone) {
    connect(channel, staticKey, zone, null);
  }

  /**
   * Connects, and still listens for message 1 of {@code introduction}, whose early chain has the
   * initiator's first messages. The caller saves the channel.
   */
  void connectAsResponder(Channel channel, Invitation introduction) {
    connect(channel, introduction.staticKey(), introduction.zone(), introduction);
  }

  private void connect(
      Channel channel, byte[] staticKey, int zone, @Nullable Invitation introduction) {
    // A message 1 from before this time may belong to the channel that this node has lost.
    long staleSeconds = Math.max(channel.zones.peerSeconds, identity().restoreSeconds);
    devices.merger().mergeKeepingNames(channel);
    devices.resetSession(channel);
    channel.zones.ignorePacketsBefore(staleSeconds);
    channel.zones.startWithZones(zones().getOwnZones());
    if (introduction != null) {
      handshaker.awaitInitiation(channel.session, introduction);
    }
    handshaker.acceptInvitation(channel.session, createInvitation(staticKey, zone));
    channel.session.receiveChains.removeIf(chain -> chain.kind == Kind.REJECTION);
    markIfAmbiguous(
        channel, Objects.requireNonNull(channel.session.findHandshake(Kind.INVITATION)));
    listen(channel);
  }

  /** Listens to each contact whose static key has become known, and queues the due probes. */
  void scanContacts() {
    HolderKeys holderKeys = new HolderKeys(context, devices.merger().transmitter());
    for (Channel channel : new ArrayList<>(channels().getAll())) {
      if (!channel.isContact()) {
        if (channel.session.isStopped()
            || channel.isUnansweredSince(
                clock().getConfirmedSeconds() - RECONNECTION_TIMEOUT_SECONDS)) {
          devices.merger().cancelReconnection(channel);
        }
        continue;
      }
      channels().runIsolated(channel, () -> holderKeys.runDueTask(channel));
      if (channel.session.peerStaticKey == null || !channel.isOpen()) {
        continue;
      }
      if (needsProbe(channel)
          || awaitsInFormerHome(channel)
          || channel.session.findReceiveChain(Kind.PAIR, 0) == null) {
        store().commitIfStagingIsFull();
        if (!store().reserveSpace(0)) {
          return;
        }
        channels().runIsolated(channel, () -> updateContact(channel));
      }
    }
  }

  /** Returns whether this node has moved while it waits for message 1 of an introduction. */
  private boolean awaitsInFormerHome(Channel channel) {
    int home = Zones.getHome(zones().getOwnZones());
    return channel.session.state == Session.State.INVITED
        && channel.introducerId != 0
        && Zones.getHome(channel.zones.peer) != Zones.NONE
        && home != Zones.NONE
        && home != Zones.getHome(channel.zones.announced);
  }

  private void updateContact(Channel channel) {
    if (awaitsInFormerHome(channel)) {
      Session session = channel.session;
      // Message 1 goes to the former home, which must stay tested.
      channel.zones.announceZones(zones().getOwnZones(), clock().getNowSeconds());
      connectAsResponder(
          channel,
          new Invitation(
              Objects.requireNonNull(session.peerStaticKey),
              Objects.requireNonNull(session.invitationSecret),
              Zones.getHome(channel.zones.peer),
              session.invitationEpoch,
              0));
    }
    if (needsProbe(channel)) {
      queueProbe(channel.session);
    }
    listen(channel);
    channels().save(channel);
  }

  /** Returns whether a handshake or a reset has timed out without a probe. */
  private boolean needsProbe(Channel channel) {
    Session session = channel.session;
    long limitSeconds = clock().getNowSeconds() - PROBE_DELAY_SECONDS;
    // A reset's serial is the time of its start.
    boolean timedOut =
        session.findHandshake(Kind.REPLY) != null
            ? (session.usedInvitation == null || mayHaveCrossed(channel))
                && channel.zones.peerSeconds <= limitSeconds
            : session.findHandshake(Kind.RECOVERY) != null
                && session.recovery.ownId.serial() <= limitSeconds;
    return (timedOut || isInitiationIgnored(channel)) && session.findHandshake(Kind.PAIR) == null;
  }

  /**
   * Returns whether message 1 of an invitation or an introduction has timed out. The device may not
   * listen for it, and yet have this node as a contact. A blind relay never receives an answer.
   */
  private boolean isInitiationIgnored(Channel channel) {
    return carrier().receivesEnvelopes()
        && channel.session.findHandshake(Kind.INVITATION) != null
        && !isConnecting(channel)
        && channel.isUnansweredSince(clock().getNowSeconds() - FIRST_PROBE_DELAY_SECONDS)
        && channels().listDuplicates(channel).isEmpty();
  }

  /**
   * Returns whether the device may have given up the handshake of an invitation for another.
   * Release 0.3.0 keeps the sessions of two invitations, and a needless probe would end one of
   * them.
   */
  private boolean mayHaveCrossed(Channel channel) {
    return channels().listDuplicates(channel).stream()
        .anyMatch(other -> !other.isContact() || other.introducerId != 0);
  }

  /** Tells a contact which root key this node has, until the pending handshake ends. */
  void queueProbe(Session session) {
    byte[] key = Objects.requireNonNull(session.peerStaticKey);
    SendChain chain = new SendChain(createInvitation(key, 0).createKeyChain());
    handshaker.queueHandshake(
        session, new PendingHandshake(Kind.PAIR, 0, chain, createProbe(session), new byte[0]));
    ReceiveChain pairChain = session.findReceiveChain(Kind.PAIR, 0);
    if (pairChain != null) {
      // A probe makes the contact's pair handshake likely.
      pairChain.leaveRanking();
      channels().markRekeyed(session.channel);
    }
  }

  /** The device takes {@code handshake} for stale if it has heard another session in its second. */
  private void markIfAmbiguous(Channel channel, PendingHandshake handshake) {
    if (channel.lastSealedSeconds == clock().getNowSeconds()) {
      handshake.markAmbiguous(clock().getNowSeconds());
    }
  }

  private static byte[] createProbe(Session session) {
    return Arrays.copyOf(Kdf.derive(session.getRootKey(), "driftpost pair probe"), Long.BYTES);
  }

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    List<Channel> deviceChannels = channels().listDuplicates(chain.channel);
    deviceChannels.add(chain.channel);
    // Duplicates from release 0.3.0 listen at the same addresses.
    Channel channel =
        deviceChannels.stream()
            .filter(other -> other.isContact() && other.isOpen())
            .max(Comparator.comparingLong(other -> other.zones.peerSeconds))
            .orElse(chain.channel);
    Outcome outcome = applyHandshake(channel, deviceChannels, packet);
    // The caller saves only the channel of the chain.
    if (!channel.equals(chain.channel)) {
      channels().save(channel);
    }
    return outcome;
  }

  private static boolean matchesProbe(Session session, Packet probe) {
    return session.rootKey != null && Arrays.equals(probe.body, createProbe(session));
  }

  /**
   * Returns false for a probe that has been handled. Carriers offer it again after a restart, and
   * later packets do not make it stale if the clock that dated it has been corrected.
   */
  private boolean registerProbe(Channel channel, Packet probe) {
    long probeHash = ByteBuffer.wrap(probe.body).getLong() + probe.sealedSeconds;
    if (channel.hasFutureProbe(probeHash)) {
      return false;
    }
    if (probe.sealedSeconds > clock().getNowSeconds()) {
      channel.addFutureProbe(probeHash);
    }
    return true;
  }

  private Outcome applyHandshake(Channel channel, List<Channel> deviceChannels, Packet packet) {
    Session session = channel.session;
    int zone = Zones.getHome(packet.senderZones);
    boolean isProbe = packet.body.length == Long.BYTES;
    if (packet.kind != Packet.Kind.HANDSHAKE
        || zone == Zones.NONE
        || (isProbe && !registerProbe(channel, packet))
        || (isProbe
            && deviceChannels.stream().anyMatch(other -> matchesProbe(other.session, packet)))) {
      return Outcome.REFUSED;
    }
    byte[] key = Objects.requireNonNull(session.peerStaticKey);
    long sessionId = HandshakeKeys.getSessionId(packet.body);
    PendingHandshake reply = session.findHandshake(Kind.REPLY);
    PendingHandshake own = session.findHandshake(Kind.INVITATION);
    // Within one second, a pair handshake follows that of an invitation, and may precede another.
    long staleSeconds = channel.zones.peerSeconds - (session.usedInvitation == null ? 0 : 1);
    if (reply != null && reply.sessionId == sessionId) {
      handshaker.queueHandshake(session, reply);
    } else if (packet.sealedSeconds <= staleSeconds
        || session.findReceiveChain(Kind.EARLY, sessionId) != null) {
      if (own != null && isConnecting(channel) && packet.sealedSeconds == staleSeconds) {
        // If both have unblocked in that second, the device takes this node's for stale too.
        handshaker.queueHandshake(session, own);
        delayHandshake(session);
      }
      // The device has used this channel since, by its own clock.
      return Outcome.REFUSED;
    } else if (own != null
        && isConnecting(channel)
        && (isProbe || StaticKeys.isLower(identity().getPublicKey(), key))) {
      // Of two crossed handshakes, that of the lower key goes on.
      if (channel.zones.setPeerZones(packet.senderZones)) {
        channels().requestResendScan(channel);
      }
      handshaker.queueHandshake(session, own);
      if (isProbe) {
        delayHandshake(session);
      }
    } else if (session.recoveryKeys.acceptsRoot()) {
      if (awaitsInviter(channel)) {
        detachInvitation(channel);
      }
      // Before its restore, this node may have answered the message with another ephemeral key.
      if (!isProbe && packet.sealedSeconds > identity().restoreSeconds) {
        return answer(channel, key, packet);
      }
      connect(channel, key, zone);
      delayHandshake(channel.session);
    } else if (channel.restriction == null
        || (channel.hasRestriction(DeviceRestriction.Kind.RECONNECT_DECLINED)
            && channel.restriction.sourceId() != sessionId)) {
      // The static key alone must not do what a backup of that age cannot do by a recovery.
      channel.setRestriction(
          new DeviceRestriction(DeviceRestriction.Kind.RECONNECT_REQUESTED, sessionId, key, zone));
      channels().markChanged(channel);
    }
    return Outcome.APPLIED;
  }

  /** The device takes a message 1 for stale if it has heard the ended session in that second. */
  private void delayHandshake(Session session) {
    session.scheduleHandshakes(clock().getNowSeconds() + 1);
  }

  /**
   * Continues the handshake of an accepted invitation as a reconnection. Only the inviter knows
   * whether the invitation still stands, and whether the pair handshake is from before it.
   */
  private void detachInvitation(Channel contact) {
    Channel reconnection = channels().createReconnection(contact, contact.name);
    reconnection.takeSession(contact);
    reconnection.session.receiveChains.removeIf(chain -> chain.kind == Kind.PAIR);
    contact.session.setPeerStaticKey(reconnection.session.peerStaticKey);
    channels().save(reconnection);
    channels().markRekeyed(reconnection);
    channels().markActive(reconnection, 0);
  }

  /** Returns whether the owner has accepted an invitation, and its inviter has not answered. */
  boolean awaitsInviter(Channel channel) {
    return channel.session.findHandshake(Kind.INVITATION) != null
        && !isConnecting(channel)
        && channel.introducerId == 0;
  }

  /** Returns whether the channel's first handshake is one of this kind. */
  boolean isConnecting(Channel channel) {
    Session session = channel.session;
    return session.peerStaticKey != null
        && session.acceptedInvitationHash
            == Fields.hash64(createInvitation(session.peerStaticKey, 0).secret());
  }

  private Outcome answer(Channel channel, byte[] key, Packet packet) {
    boolean followsInvitation = channel.session.usedInvitation != null;
    devices.merger().mergeKeepingNames(channel);
    devices.resetSession(channel);
    Session session = channel.session;
    session.setPeerStaticKey(key);
    channel.zones.startWithZones(zones().getOwnZones());
    channel.zones.acceptPeerZones(packet.senderZones, packet.sealedSeconds);
    handshaker.awaitInitiation(session, createInvitation(key, 0, key));
    if (identity().restoreSeconds == 0) {
      // A restored node's lost disk may have answered an earlier copy, and shown its messages.
      session.recovery.markOriginal();
    }
    Outcome outcome =
        handshakes.handlePacket(
            Objects.requireNonNull(session.findReceiveChain(Kind.INVITATION, 0)), packet);
    session.receiveChains.removeIf(chain -> chain.kind == Kind.INVITATION);
    session.forgetInvitation();
    boolean wasAnswered = hasAbandonedSession(HandshakeKeys.getSessionId(packet.body));
    if (outcome == Outcome.APPLIED && wasAnswered && packet.mergesContacts) {
      channel.receiveOrder.resumeLatestStream(channel.getDeviceHash());
    }
    if (outcome == Outcome.APPLIED
        && (wasAnswered
            || packet.sealedSeconds
                <= identity().restoreSeconds + Envelope.MAX_REMAINING_SECONDS)) {
      // The initiator may yet complete the handshake with an earlier reply, or a lost disk's.
      handshaker.startRecovery(session);
    }
    if (outcome == Outcome.APPLIED && followsInvitation) {
      // The device may have given this handshake up for that of the invitation.
      queueProbe(session);
      markIfAmbiguous(channel, Objects.requireNonNull(session.findHandshake(Kind.PAIR)));
    }
    listen(channel);
    if (outcome == Outcome.APPLIED) {
      devices.losses().requestQueries(channel);
    }
    return outcome;
  }

  private boolean hasAbandonedSession(long sessionId) {
    return Stream.concat(channels().getAll().stream(), channels().getRemoved().stream())
        .anyMatch(channel -> channel.hasAbandonedSession(sessionId));
  }

  private void listen(Channel channel) {
    byte[] key = Objects.requireNonNull(channel.session.peerStaticKey);
    channel.session.addReceiveChain(Kind.PAIR, 0, createInvitation(key, 0, key).createKeyChain());
    channels().markRekeyed(channel);
  }

  private Invitation createInvitation(byte[] staticKey, int zone, byte[] initiatorKey) {
    byte[] secret =
        Kdf.derive(X25519.agree(identity().privateKey, staticKey), "driftpost pair", initiatorKey);
    return new Invitation(staticKey, secret, zone, Invitation.PERMANENT, 0);
  }
}
