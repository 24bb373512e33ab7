package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Handshaker;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.protocol.ResetHandler;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.DeviceRestriction.Kind;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Referral;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * The owner's changes to contacts. Every method only stages, and a refusal precedes every change.
 */
public record ContactManager(
    ChannelContext context,
    Handshaker handshaker,
    ResetHandler resets,
    Scheduler scheduler,
    MessageComposer composer,
    NetworkFile network,
    ContactDevices devices,
    PairHandshakes pairs,
    SentReports sentReports)
    implements ChannelService {
  private static final int MIN_SECRET_BYTES = 16;

  /** How long an offer without a date is taken to have waited for the owner. */
  private static final int ASSUMED_OFFER_AGE_EPOCHS = 30;

  String createInvitation(String name) {
    prepareHandshake();
    return inviteDevice(channels().create(name));
  }

  /** An introduced contact's secret came from the introducer, and works only for that contact. */
  static boolean hasInvitation(Channel channel) {
    Session session = channel.session;
    return session.invitationSecret != null
        && session.invitationEpoch != 0
        && session.peerStaticKey == null;
  }

  @Nullable String findInvitation(Channel channel) {
    Session session = channel.session;
    return session.invitationSecret != null && hasInvitation(channel)
        ? createOwnInvitation(channel, session.invitationSecret, session.invitationEpoch).toUri()
        : null;
  }

  /** Returns the ID of the new contact, or of the one that has the inviter's device. */
  long acceptInvitation(String name, Invitation invitation) {
    prepareHandshake();
    checkInvitation(invitation);
    Channel known = new DeviceIndex(channels()).find(invitation.staticKey());
    Channel channel =
        known != null && known.hasDevice(invitation.staticKey()) && mayReconnect(known, name)
            ? prepareReconnection(known, name)
            : channels().create(name);
    channel.zones.startWithZones(zones().getOwnZones());
    handshaker.acceptInvitation(channel.session, invitation);
    // The first epoch precedes the day of the invitation, and a move takes about a day.
    if (invitation.firstEpoch() + 1 < Epochs.getEpoch(clock().getNowSeconds())) {
      channel.zones.markPeerOutdated();
    }
    saveAndSend(channel);
    return channel.isContact() ? channel.id : channel.primaryId;
  }

  /** A device that only a team's creator has named may be another person's. */
  private boolean mayReconnect(Channel contact, String name) {
    return !contact.hasRestriction(Kind.UNCONFIRMED)
        || contact.equals(channels().findContact(name));
  }

  /**
   * Returns the channel that takes an invitation of the device of {@code contact}. Anyone can forge
   * one, so {@code name} must lead to no other session before the inviter has answered.
   */
  private Channel prepareReconnection(Channel contact, String name) {
    if (pairs.awaitsInviter(contact)) {
      throw new RefusedException(
          "contact_connecting",
          "another invitation of this device was accepted as '"
              + contact.name
              + "', which is still connecting; remove that contact to use this one instead");
    }
    if (contact.session.rootKey != null && contact.session.state != Session.State.REJECTED) {
      // An earlier reconnection goes on, because its inviter may have switched to it.
      return channels().createReconnection(contact, name);
    }
    channels().renameKeepingName(contact, name);
    devices.resetSession(contact);
    contact.setIntroducer(0, "");
    return contact;
  }

  void importChannel(
      String name, byte[] secret, boolean initiator, int peerZone, long agreedSeconds) {
    if (secret.length < MIN_SECRET_BYTES) {
      throw new RefusedException(
          "secret has " + secret.length + " bytes, expected at least " + MIN_SECRET_BYTES);
    }
    if (peerZone < 0 || peerZone >= Zones.NONE) {
      throw new RefusedException("peerZone " + peerZone + " is not a zone");
    }
    store().requireSpace(0);
    Channel channel = channels().create(name);
    channel.zones.startWithZones(zones().getOwnZones());
    channel.zones.setPeerZones(Zones.pack(peerZone, -1));
    handshaker.importSecret(channel.session, secret, initiator, Epochs.getEpoch(agreedSeconds) - 1);
    channels().save(channel);
  }

  void rename(Channel channel, String newName) {
    if (channel.group != null && channel.group.isOwned() && !newName.equals(channel.name)) {
      GroupNotices.checkName(newName);
    }
    store().requireSpace(0);
    channels().rename(channel, newName);
    channels().save(channel);
    channels().markChanged(channel);
  }

  /** A block covers the device, and so removes every contact that has it. */
  void remove(Channel channel, boolean blocks) {
    if (blocks && channel.session.state != Session.State.REJECTED) {

      devices.merger().cancelReconnections(channel);
      channels().listDuplicates(channel).forEach(duplicate -> removeChannel(duplicate, true));
    }
    removeChannel(channel, blocks);
  }

  private void removeChannel(Channel channel, boolean blocks) {
    store().commitIfStagingIsFull();
    store()
        .records
        .removeInParts(
            channel.pendingMessages,
            entry -> {
              if (entry.transmission != null) {
                outbox()
                    .finish(entry, entry.hasAnyFlag(OutboxEntry.LEFT) ? 0 : OutboxEntry.CANCELLED);
              }
            });
    channel.pendingMessages.clear();
    scheduler.transmitter().withdrawInitiation(channel);
    context.drafts().saveDraft(channel, new byte[0]);
    if (!channel.isIntroduced()) {
      devices.notices().withdrawNotices(channel);
      devices.endDevicePeriod(channel);
    }
    // The holder of a used invitation has never had a channel to the inviter's device.
    if (blocks && channel.session.state != Session.State.REJECTED) {
      blockDevice(channel);
    } else {
      channels().remove(channel, null, null);
    }
    devices.stopLists(channel);
    for (Channel other : new ArrayList<>(channels().getAll())) {
      if (other.isIntroduced() && other.introducerId == channel.id && other.group == null) {
        removeChannel(other, false);
      }
    }
  }

  /** A device that the owner has not confirmed is blocked too, and stays an offer. */
  private void blockDevice(Channel channel) {
    DeviceRestriction block =
        ContactDevices.createRestriction(channel, Kind.BLOCKED, identity().restoreSeconds);
    Invitation offered = channel.isIntroduced() ? null : Referrals.findInvitation(channel);
    Referral offer =
        offered == null
            ? null
            : ContactDevices.createOffer(
                Referrals.getIntroducerId(channel), offered.staticKey(), offered.zone());
    DeviceRestriction confirmed = channel.restriction;
    if (confirmed != null && confirmed.kind() == Kind.UNCONFIRMED) {
      offer = ContactDevices.createOffer(confirmed.sourceId(), block.staticKey(), block.zone());
      // If the confirmed device is now another contact's, this one awaits its next device.
      byte[] key =
          isDeviceInUse(confirmed.staticKey(), channel) ? new byte[0] : confirmed.staticKey();
      block = new DeviceRestriction(Kind.BLOCKED, block.sourceId(), key, confirmed.zone());
    }
    boolean hasDevice =
        block.staticKey().length > 0
            || channel.replacedKeyHashes.length > 0
            || channel.hasRestriction(Kind.UNCONFIRMED);
    channels().remove(channel, hasDevice ? block : null, hasDevice ? offer : null);
  }

  static boolean canUnblock(Channel channel, DeviceIndex index) {
    byte[] key =
        channel.removed && channel.restriction != null ? channel.restriction.staticKey() : null;
    return key != null && (key.length == 0 || channel.equals(index.find(key)));
  }

  void unblock(Channel channel) {
    DeviceRestriction block = channel.restriction;
    if (block == null || !canUnblock(channel, new DeviceIndex(channels()))) {
      throw createRefusal("nothing_pending", channel, "is not blocked");
    }
    prepareHandshake();
    // The rest of a roster must not add this contact to what was written before the unblock.
    for (OutboxEntry entry : outbox().entries.select(outbox()::isPending)) {
      if (entry.progress != null
          && entry.channel.isTeam()
          && !entry.progress.isExcluded(channel.id)) {
        entry.progress.excludeContact(channel.id);
        outbox().saveProgress(entry);
      }
    }
    Referral offer = channel.referral;
    // A team that the restore has lost may yet return, with this contact as a member.
    // Its entry may be of the second of that restore, unless a new addition can be too.
    channel.setFormerBlockRestoreSeconds(
        block.sourceId() == 0 ? 0 : Math.min(block.sourceId() + 1, clock().getNowSeconds()));
    channel.setRestriction(null);
    channels().reinstate(channel, "contact");
    if (PairHandshakes.isValid(block.staticKey(), block.zone())) {
      reconnect(channel, block);
    } else {
      // The contact was waiting for its next device, and must remember the replaced ones.
      inviteDevice(channel);
    }
    outbox().resumeMessages(channel);
    channel.setReferral(offer);
    devices.dropReportedOffer(channel);
    channels().markRekeyed(channel);
    saveAndSend(channel);
  }

  /** Connects to a member of the accepted {@code team}, whose contact has no channel. */
  void connectDevice(Group team, Channel channel, byte[] staticKey, int zone) {
    prepareHandshake();
    pairs.connect(channel, staticKey, zone);
    searchForMember(team, channel);
    saveAndSend(channel);
  }

  /** The member may have left the zone of its entry. Searches unless its handshake can arrive. */
  private void searchForMember(Group team, Channel channel) {
    GroupMember own = team.findMember(GroupMember::isSelf);
    RosterEntry ownEntry = own == null ? null : own.getEntry();
    if (ownEntry == null) {
      return;
    }
    if (ownEntry.zone() != Zones.getHome(zones().getOwnZones())) {
      scheduler.zoneUpdater().search().handleOwnMove(channel);
    } else if (identity().restoreSeconds > Group.getVersionSeconds(ownEntry.version())) {
      // A member that has a channel to the lost disk starts no handshake.
      channel.zones.markPeerOutdated();
    }
  }

  String replaceDevice(Channel channel) {
    if (channel.group != null) {
      throw new RefusedException(
          "contact_blocked", "'" + channel.name + "' is a group, and has no device");
    }
    prepareHandshake();
    devices.forgetDevice(channel);
    return inviteDevice(channel);
  }

  /**
   * Takes the device of {@code connected} from each other contact for which only a team's creator
   * has named it. Their withheld messages wait for the next device, as after {@link
   * #replaceDevice}.
   */
  void releaseUnconfirmedDevice(Channel connected) {
    for (Channel other : channels().listDuplicates(connected)) {
      if (other.hasRestriction(Kind.UNCONFIRMED)) {
        awaitNextDevice(other);
      }
    }
  }

  private void awaitNextDevice(Channel contact) {
    devices.releaseDevice(contact);
    inviteDevice(contact);
    channels().markRekeyed(contact);
    groups().requestScan();
  }

  void reportReplacement(long replacedId, long recipientId) {
    Channel replaced = channels().get(replacedId);
    Channel recipient = channels().get(recipientId);
    long[] keyHashes = ContactDevices.listReplacedKeys(replaced);
    if (keyHashes.length == 0 || replaced.equals(recipient)) {
      throw createRefusal(
          "nothing_pending",
          replaced,
          "has no replaced device to report to '" + recipient.name + "'");
    }
    sentReports.sendReport(recipient, keyHashes);
  }

  /**
   * Each contact gets the other's static key and a shared invitation secret. They run their own
   * handshake, so the introducer cannot read the new channel.
   */
  void introduce(Channel first, Channel second) {
    if (first.equals(second)) {
      throw new RefusedException("contact '" + first.name + "' cannot be introduced to itself");
    }
    byte[] secret = random().nextBytes(Fields.KEY_BYTES);
    composer.sendNotices(
        new Channel[] {first, second},
        createIntroduction(Notice.Type.INTRODUCTION_TO_INITIATOR, second, secret),
        createIntroduction(Notice.Type.INTRODUCTION_TO_RESPONDER, first, secret));
  }

  void confirm(Channel channel) {
    prepareHandshake();
    Session session = channel.session;

    if (channel.referral != null) {
      acceptReferral(channel, channel.referral);
    } else if (channel.reporterId != 0) {
      throw createNothingOffered(channel);
    } else if (channel.hasRestriction(Kind.UNCONFIRMED)) {
      channel.setRestriction(null);
      channels().markRekeyed(channel);
      channels().requestResendScan(channel);
    } else if (channel.restriction != null && channel.hasRestriction(Kind.RECONNECT_REQUESTED)) {
      pairs.connect(channel, channel.restriction.staticKey(), channel.restriction.zone());
    } else if (session.state == Session.State.SUPERSEDED) {
      handshaker.startGeneration(session);
      handshaker.startRecovery(session);
    } else if (session.recovery.awaitsDecision && channel.isOpen()) {
      resets.confirmReset(session);
    } else {
      throw createNothingPending(channel);
    }
    saveAndSend(channel);
  }

  void decline(Channel channel) {
    if (channel.isIntroduced()) {
      remove(channel, false);
      return;
    }
    if (channel.isReplacementPending()) {
      store().requireSpace(0);
      devices.declineReplacement(channel);
      return;
    }
    if (channel.restriction != null && !channel.hasRestriction(Kind.RECONNECT_DECLINED)) {
      declineDevice(channel, channel.restriction);
      return;
    }
    if (!channel.session.recovery.awaitsDecision) {
      throw createNothingPending(channel);
    }
    store().requireSpace(0);
    channel.session.recovery.endDecision();
    channels().markRekeyed(channel);
    channels().requestResendScan(channel);
    channels().save(channel);
  }

  private void acceptReferral(Channel channel, Referral referral) {
    Notice notice = Notice.decode(referral.introduction());
    Invitation invitation = notice == null ? null : notice.invitation();
    if (notice == null || invitation == null) {
      throw createNothingOffered(channel);
    }
    Channel introducer = channels().find(Referrals.getIntroducerId(channel));
    Channel team = channels().find(referral.introducerId());
    if (channel.hasDevice(invitation.staticKey())) {
      // A repeated introduction of one device does not replace that device.
      devices.releaseDevice(channel);
    } else {
      devices.forgetDevice(channel);
    }
    if (introducer != null) {
      channel.setIntroducer(introducer.id, introducer.name);
    }
    channel.zones.startWithZones(zones().getOwnZones());
    String name = channel.name;
    Channel holder = findSessionHolder(invitation.staticKey());
    if (holder != null) {
      releaseUnconfirmedDevice(holder);
      devices.merger().clearNumbers(channel);
    }
    boolean isContact = mergeContactsOf(invitation.staticKey(), invitation.zone(), holder, channel);
    if (referral.introducerId() == 0 && !name.equals(channel.name)) {
      // The device has used this contact's invitation, and so takes that name.
      channels().renameKeepingName(channel, name);
    }
    if (holder != null) {
      return;
    }
    boolean mayHaveMoved = introducer != null && mayHaveNamedFormerZone(introducer, invitation);
    // A device that still has a channel ignores its half of the introduction.
    // After three days, it may hold a later introduction whose copy for this node has expired.
    if (isContact
        || devices.mayHaveHadSession(invitation.staticKey())
        || invitation.firstEpoch() == Invitation.PERMANENT
        || invitation.firstEpoch() < Epochs.getOldestLiveEpoch(clock().getNowSeconds())) {
      pairs.connect(channel, invitation.staticKey(), invitation.zone());
    } else if (notice.type() == Notice.Type.INTRODUCTION_TO_INITIATOR) {
      handshaker.acceptInvitation(channel.session, invitation);
    } else if (mayHaveMoved) {
      // Message 1 may go to a zone that this node has left.
      pairs.connectAsResponder(channel, invitation);
    } else {
      channel.session.setPeerStaticKey(invitation.staticKey());
      channel.zones.setPeerZones(Zones.pack(invitation.zone(), -1));
      handshaker.awaitInitiation(channel.session, invitation);
    }
    if (mayHaveMoved) {
      scheduler.zoneUpdater().search().handleOwnMove(channel);
    } else if (team != null && team.isTeam()) {
      searchForMember(team.getGroup(), channel);
    }
  }

  /**
   * Returns whether the other half of {@code invitation} may name a zone that this node has left.
   */
  private boolean mayHaveNamedFormerZone(Channel introducer, Invitation invitation) {
    // The first epoch precedes that of the introduction. A repeated one has none.
    int introductionEpoch =
        invitation.firstEpoch() == Invitation.PERMANENT
            ? Math.max(0, Epochs.getEpoch(clock().getNowSeconds()) - ASSUMED_OFFER_AGE_EPOCHS)
            : invitation.firstEpoch();
    return Zones.getHome(introducer.zones.announced) != Zones.getHome(zones().getOwnZones())
        || introducer.zones.hasFormerHomeAfter(introductionEpoch);
  }

  /**
   * Returns the contact whose session with that device a merge continues, or null. A new handshake
   * would need a confirmation by the device's owner.
   */
  private @Nullable Channel findSessionHolder(byte[] staticKey) {
    Channel holder = new DeviceIndex(channels()).find(staticKey);
    return holder == null
            || !holder.hasDevice(staticKey)
            || holder.hasRestriction(Kind.UNCONFIRMED)
            || holder.session.isFirstHandshakePending()
            || holder.session.isStopped()
        ? null
        : holder;
  }

  /**
   * Merges {@code holder}, or else all contacts with that device, into {@code channel}, and returns
   * whether there were any. Unless there is a {@code holder}, the caller connects.
   */
  private boolean mergeContactsOf(
      byte[] staticKey, int zone, @Nullable Channel holder, Channel channel) {
    // The key tells which of the sent messages are for the current device.
    channel.session.setPeerStaticKey(staticKey);
    boolean hasDuplicates = !channels().listDuplicates(channel).isEmpty();
    releaseUnconfirmedDevice(channel);
    if (hasDuplicates) {
      // A merge can take several commits, and this state makes a restart finish it.
      channel.zones.setPeerZones(Zones.pack(zone, -1));
      channels().save(channel);
      channels().mergeCandidates.add(channel);
    }
    if (holder != null) {
      devices.merger().mergeKeepingSession(holder, channel);
    } else {
      devices.merger().mergeKeepingNames(channel);
      // The channel has had no session with that device, and must not attribute its streams to it.
      channel.session.setPeerStaticKey(null);
    }
    return hasDuplicates;
  }

  /** Finishes each confirmation whose merge a crash or a full store has interrupted. */
  public void resumeMerges() {
    for (Channel channel : new ArrayList<>(channels().mergeCandidates)) {
      try {
        if (channel.isMerging() && !channels().listDuplicates(channel).isEmpty()) {
          channels().runIsolated(channel, () -> resumeMerge(channel));
        } else {
          channels().mergeCandidates.remove(channel);
        }
      } catch (RefusedException noSpace) {
        // The next call tries again.
      }
    }
  }

  private void resumeMerge(Channel channel) {
    prepareHandshake();
    byte[] key = Objects.requireNonNull(channel.session.peerStaticKey);
    int zone = Zones.getHome(channel.zones.peer);
    String name = channel.name;
    boolean keepsName = channel.introducerId == 0;
    // Otherwise the search could find this channel.
    channel.session.setPeerStaticKey(null);
    Channel holder = findSessionHolder(key);
    mergeContactsOf(key, zone, holder, channel);
    if (keepsName && !name.equals(channel.name)) {
      channels().renameKeepingName(channel, name);
    }
    if (holder == null) {
      pairs.connect(channel, key, zone);
    }
    saveAndSend(channel);
    store().commit();
  }

  /** Ignores a request for a new channel, or returns from an unconfirmed device to the earlier. */
  private void declineDevice(Channel channel, DeviceRestriction restriction) {
    prepareHandshake();
    if (restriction.kind() == Kind.UNCONFIRMED && isDeviceInUse(restriction.staticKey(), channel)) {
      awaitNextDevice(channel);
    } else if (restriction.kind() == Kind.UNCONFIRMED && restriction.zone() != Zones.NONE) {
      devices.releaseDevice(channel);
      reconnect(channel, restriction);
    } else if (restriction.kind() == Kind.UNCONFIRMED) {
      remove(channel, true);
    } else {
      channel.setRestriction(
          new DeviceRestriction(Kind.RECONNECT_DECLINED, restriction.sourceId(), new byte[0], 0));
    }
    channels().markChanged(channel);
    saveAndSend(channel);
  }

  /** Returns whether the device has since become another contact's, or is blocked as such. */
  private boolean isDeviceInUse(byte[] staticKey, Channel formerHolder) {
    return staticKey.length > 0
        && Stream.concat(channels().listContacts().stream(), channels().getRemoved().stream())
            .filter(other -> !other.equals(formerHolder))
            .anyMatch(other -> other.hasDevice(staticKey) || other.blocksDevice(staticKey));
  }

  /**
   * The device's earlier handshakes belong to the channel that this node has erased, and so did its
   * zone updates.
   */
  private void reconnect(Channel channel, DeviceRestriction device) {
    channel.zones.ignorePacketsBefore(clock().getNowSeconds());
    pairs.connect(channel, device.staticKey(), device.zone());
    channel.zones.markPeerOutdated();
  }

  private String inviteDevice(Channel channel) {
    channel.zones.startWithZones(zones().getOwnZones());
    byte[] secret = random().nextBytes(Fields.KEY_BYTES);
    Invitation invitation = createOwnInvitation(channel, secret, handshaker.getFirstEpoch());
    handshaker.awaitInitiation(channel.session, invitation);
    channel.session.recovery.markOriginal();
    channels().save(channel);
    return invitation.toUri();
  }

  private Notice createIntroduction(Notice.Type type, Channel subject, byte[] secret) {
    byte[] key = subject.session.peerStaticKey;
    int zone = Zones.getHome(subject.zones.peer);
    if (key == null || zone == Zones.NONE) {
      String reason = key == null ? ": its static key is not known" : " before it has connected";
      throw createRefusal("contact_blocked", subject, "cannot be introduced" + reason);
    }
    Invitation invitation = createInvitation(key, secret, zone, handshaker.getFirstEpoch());
    long[] keyHashes = ContactDevices.listReplacedKeys(subject);
    return new Notice(type, invitation, subject.name, keyHashes)
        .copyWithHolderTags(new ReusedDevices(context).listHolderTags(keyHashes));
  }

  private Invitation createOwnInvitation(Channel channel, byte[] secret, int firstEpoch) {
    int zone = Zones.getHome(channel.zones.announced);
    return createInvitation(identity().getPublicKey(), secret, zone, firstEpoch);
  }

  private Invitation createInvitation(byte[] staticKey, byte[] secret, int zone, int firstEpoch) {
    return new Invitation(
        staticKey, secret, zone, firstEpoch, Invitation.computeNetworkId(network));
  }

  private void checkInvitation(Invitation invitation) {
    if (Arrays.equals(invitation.staticKey(), identity().getPublicKey())) {
      throw new RefusedException(
          "invitation_own", "this node created the invitation; the contact must accept it");
    }
    if (invitation.networkId() != 0
        && invitation.networkId() != Invitation.computeNetworkId(network)) {
      throw new RefusedException(
          "invitation_other_network",
          "the invitation is for another network; both devices must join the same one");
    }
    if (!zones().isInNetwork(invitation.zone())) {
      throw new RefusedException(
          "invitation_other_network",
          "the invitation names zone "
              + invitation.zone()
              + ", which this node's network file lacks: it is for another network, or the file is out of date");
    }
    if (!Invitation.isValidKey(invitation.staticKey())) {
      throw Invitation.createRefusal("the invitation's key is invalid: it is a low-order point");
    }
    long hash = Fields.hash64(invitation.secret());
    for (Channel channel : channels().getAll()) {
      if (channel.session.acceptedInvitationHash == hash) {
        throw new RefusedException(
            "invitation_used",
            "the invitation was already accepted as '" + channels().get(channel.id).name + "'");
      }
    }
  }

  void prepareHandshake() {
    if (Zones.getHome(zones().getOwnZones()) == Zones.NONE) {
      throw new RefusedException(
          "zone_unknown",
          "the home zone is unknown, so a contact could not reply; set a position first");
    }
    store().requireSpace(0);
  }

  private void saveAndSend(Channel channel) {
    channels().save(channel);
    scheduler.runChannelNow(channel);
  }

  private static RefusedException createNothingOffered(Channel channel) {
    return new RefusedException(
        "nothing_pending",
        "the device of '"
            + channel.name
            + "' is reported as replaced, and no new one is offered for this contact");
  }

  static RefusedException createNothingPending(Channel channel) {
    return createRefusal("nothing_pending", channel, "has nothing to confirm or decline");
  }

  static RefusedException createRefusal(String code, Channel contact, String reason) {
    return new RefusedException(code, "contact '" + contact.name + "' " + reason);
  }
}
