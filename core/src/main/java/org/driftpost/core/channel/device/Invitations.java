package org.driftpost.core.channel.device;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The pending invitations. Every change only stages, and a refusal precedes every change. */
public record Invitations(
    Channels channels,
    Identity identity,
    NodeClock clock,
    RandomSource random,
    ZoneResolver zones,
    Carrier carrier,
    ChannelStore store,
    Devices devices,
    Handshaker handshaker,
    int networkId) {
  /** How long an inviter tells the holders of a used or revoked invitation so. */
  public static final int REJECTION_EPOCHS = 30;

  /** An open invitation's record, and the growth of its contact's. */
  private static final int REPLACEMENT_BYTES = 768;

  public @Nullable PendingInvitation find(long invitationId) {
    return channels.find(invitationId) instanceof PendingInvitation invitation ? invitation : null;
  }

  public List<PendingInvitation> list() {
    return channels.list(PendingInvitation.class);
  }

  /** Refuses unless a handshake can start now: it needs a home zone and space. */
  public void requireHandshake() {
    requireHomeZone();
    store.requireSpace(0);
  }

  /** The same for an invitation that replaces a device, whose keys and envelopes free more. */
  public void requireReplacement() {
    requireHomeZone();
    store.requireBytes(REPLACEMENT_BYTES);
  }

  private void requireHomeZone() {
    if (Zones.getHome(zones.getOwnZones()) == Zones.NONE) {
      throw new RefusedException(
          "zone_unknown",
          "the home zone is unknown, so a contact could not reply; set a position first");
    }
  }

  /** Returns an open invitation; {@link #findUri} has its text. The caller has required it. */
  public PendingInvitation create(long contactId) {
    PendingInvitation invitation = createRecord(contactId, PendingInvitation.State.OPEN);
    byte[] secret = random.nextBytes(Fields.KEY_BYTES);
    handshaker.awaitInitiation(
        invitation.getSession(), describe(invitation, secret, handshaker.getFirstEpoch()));
    channels.save(invitation);
    return invitation;
  }

  /** Returns the URI of an open invitation, or null. A card has a {@code suffix}. */
  public @Nullable String findUri(PendingInvitation invitation, byte[] suffix) {
    Session session = invitation.getSession();
    return session.invitationSecret == null || session.invitationEpoch == 0
        ? null
        : describe(invitation, session.invitationSecret, session.invitationEpoch).toUri(suffix);
  }

  /** Refuses an invitation that this node cannot accept. It changes nothing. */
  public void check(Invitation invitation) {
    requireHandshake();
    checkContent(invitation);
  }

  /** The part of {@link #check} that needs no clock, position or space. */
  public void checkContent(Invitation invitation) {
    if (Arrays.equals(invitation.staticKey(), identity.getPublicKey())) {
      throw new RefusedException(
          "invitation_own", "this node created the invitation; the contact must accept it");
    }
    if (invitation.networkId() != 0 && invitation.networkId() != networkId) {
      throw new RefusedException(
          "invitation_other_network",
          "the invitation is for another network; both devices must join the same one");
    }
    if (!zones.isInNetwork(invitation.zone())) {
      throw new RefusedException(
          "invitation_other_network",
          "the invitation names zone "
              + invitation.zone()
              + ", which this node's network file lacks: it is for another network, or the file is"
              + " out of date");
    }
    if (!Invitation.isValidKey(invitation.staticKey())) {
      throw Invitation.createRefusal("the invitation's key is invalid: it is a low-order point");
    }
  }

  /** Returns whether the inviter's present keys, or a pending handshake, come from it. */
  public boolean wasAccepted(Invitation invitation) {
    Device device = devices.find(invitation.staticKey());
    long hash = Fields.hash64(invitation.secret());
    return device != null
        && device.streamSessions().anyMatch(session -> session.acceptedInvitationHash == hash);
  }

  /**
   * Starts the handshake. The inviter's device exists from now on, and keeps any keys that it has
   * until it answers, because an invitation may be used, withdrawn or forged.
   */
  public PendingInvitation accept(long contactId, Invitation invitation) {
    check(invitation);
    Device device = devices.getOrCreate(invitation.staticKey(), invitation.zone());
    PendingInvitation accepted = createRecord(contactId, PendingInvitation.State.ACCEPTED);
    accepted.setDevice(device);

    accepted.hasOverlappedHandshake = device.getSession().state != Session.State.ESTABLISHED;
    handshaker.acceptInvitation(accepted.getSession(), invitation);
    // The first epoch precedes the day of the invitation, and a move takes about a day.
    if (invitation.firstEpoch() + 1 < Epochs.getEpoch(clock.getNowSeconds())) {
      accepted.getZones().markPeerOutdated();
    }
    channels.save(accepted);
    return accepted;
  }

  /** Stages that a number of the invitation's stream is taken. */
  public void saveStream(PendingInvitation invitation) {
    channels.save(invitation);
  }

  /** Stages that an open invitation counts as used, by no device. The caller has reserved space. */
  public void revoke(PendingInvitation invitation) {
    Session session = invitation.getSession();
    session.spendInvitation(null, 0, Objects.requireNonNull(session.invitationSecret));
    session.removeReceiveChains(ReceiveChain.Kind.HOLDER_KEY);
    int lastEpoch = Epochs.getEpoch(clock.getNowSeconds()) + REJECTION_EPOCHS;
    session.receiveChains.forEach(chain -> chain.endAfter(lastEpoch));
    invitation.state = PendingInvitation.State.REVOKED;
    identity.requestErasure();
    channels.save(invitation);
    channels.markRekeyed(invitation);
  }

  /** Stages the removal of each revoked invitation whose chain has ended. */
  public void removeRevoked() {
    for (PendingInvitation invitation : list()) {
      if (invitation.state == PendingInvitation.State.REVOKED
          && invitation.getSession().receiveChains.isEmpty()) {
        store.commitIfStagingIsFull();
        remove(invitation);
      }
    }
  }

  /** Stages its removal in any state. */
  public void remove(PendingInvitation invitation) {
    stop(invitation);
    if (invitation.device != null) {
      invitation.device.invitations.remove(invitation);
    }
    channels.remove(invitation);
  }

  /**
   * Records that the device with {@code key} has used an open invitation, and returns it. A new
   * device continues the invitation's stream.
   */
  public Device recordUse(PendingInvitation invitation, byte[] key, int zone, long sealedSeconds) {
    Device device = devices.getOrCreate(key, zone, invitation::getSendStream);
    if (device.adoptSendStream(invitation.getSendStream())) {
      devices.save(device);
    }
    invitation.setDevice(device);
    invitation.replacesUnconfirmedUse =
        device.getSession().state == Session.State.ANSWERED
            && device.getSession().getUsedInvitation() != null
            && sealedSeconds >= device.getZones().getPeerSeconds();
    return device;
  }

  /** Ends the open invitation whose secret has {@code secretHash}, as used by {@code device}. */
  public void finishIfOpen(long secretHash, Device device) {
    for (PendingInvitation invitation : list()) {
      byte[] secret = invitation.getSession().invitationSecret;
      if (invitation.state == PendingInvitation.State.OPEN
          && secret != null
          && Fields.hash64(secret) == secretHash) {
        invitation.setDevice(device);
        finish(invitation, PendingInvitation.State.SUCCEEDED);
      }
    }
  }

  /** Replaces the session of the invitation's device by the invitation's. */
  public void passKeys(PendingInvitation invitation) {
    Device device = Objects.requireNonNull(invitation.device);
    if (invitation.state == PendingInvitation.State.OPEN) {
      // The device is connected, and two crossed handshakes could each end the other.
      device
          .listAcceptedInvitations()
          .forEach(accepted -> finish(accepted, PendingInvitation.State.SUCCEEDED));
    }
    device.forgetSession();
    device.takeSession(invitation);
    device.hasErasedKeys = false;
    channels.markRekeyed(device);
    finish(invitation, PendingInvitation.State.SUCCEEDED);
  }

  /**
   * Stages the removal of each invitation that has the root key of its device. It has passed its
   * keys on, and damage has revived its record; the two sessions would supersede each other.
   */
  public void removeRevived() {
    for (PendingInvitation invitation : list()) {
      byte[] rootKey = invitation.getSession().rootKey;
      if (rootKey != null
          && invitation.device != null
          && Arrays.equals(rootKey, invitation.device.getSession().rootKey)) {
        store.commitIfStagingIsFull();
        remove(invitation);
      }
    }
  }

  /** Stages the invitation's final state, without keys. */
  public void finish(PendingInvitation invitation, PendingInvitation.State state) {
    long secretHash = invitation.getSession().acceptedInvitationHash;
    stop(invitation);
    invitation.state = state;
    invitation.forgetSession();
    invitation.getSession().acceptedInvitationHash = secretHash;
    channels.save(invitation);
    channels.markRekeyed(invitation);
  }

  /** An unanswered message 1 would use the invitation up, and is withdrawn. */
  private void stop(PendingInvitation invitation) {
    PendingHandshake initiation =
        invitation.getSession().findHandshake(ReceiveChain.Kind.INVITATION);
    if (initiation != null) {
      initiation.chain.forEachUsedAddress(clock.getNowSeconds(), carrier::removeOwnEnvelope);
    }

    identity.requestErasure();
  }

  private PendingInvitation createRecord(long contactId, PendingInvitation.State state) {
    PendingInvitation invitation =
        new PendingInvitation(random.nextLong() | 1, contactId, state, SendStream.create(random));
    invitation.getZones().startWithZones(zones.getOwnZones());
    return invitation;
  }

  private Invitation describe(PendingInvitation invitation, byte[] secret, int firstEpoch) {
    int zone = Zones.getHome(invitation.getZones().announced);
    return new Invitation(identity.getPublicKey(), secret, zone, firstEpoch, networkId);
  }
}
