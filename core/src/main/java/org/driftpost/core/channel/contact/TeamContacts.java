package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** Gives each member of a team a contact, and connects those of an accepted team. */
public record TeamContacts(
    ChannelContext context,
    Referrals referrals,
    ContactDevices devices,
    PairHandshakes pairs,
    ContactManager contacts)
    implements ChannelService {

  /** Stages the changes, and refuses if there is no space or home zone. */
  void updateContacts(Channel channel, DeviceIndex index) {
    Group team = channel.getGroup();
    boolean isTrusted = isCreatorTrusted(channels(), team, index);
    boolean mayConnect = isAccepted(channel) && isTrusted;
    if (!tryBlockRemovedContacts(channel, index)) {
      return;
    }
    if (isAccepted(channel)) {
      withdrawOutdatedOffers(channel);
    }
    for (GroupMember member : team.members) {
      member.untrusted &= !isTrusted;
      RosterEntry entry = member.getEntry();
      if (entry != null && !member.isSelf()) {
        store().commitIfStagingIsFull();
        updateContact(channel, member, entry, index);
      }
      Channel contact = channels().find(member.contactId);
      if (contact != null && mayConnect && needsChannel(team, member)) {
        if (contact.isIntroduced()) {
          excludeFromUntrustedTeams(contact, index);
        }
        connectMember(team, contact, entry);
      }
    }
  }

  /**
   * Returns whether the member is active, or has left and may still write on a channel that this
   * node's restore has lost. A leave has no time, so only an offered contact or an addition after
   * this node's own shows that both were members at once.
   */
  private boolean needsChannel(Group team, GroupMember member) {
    RosterEntry entry = member.getEntry();
    if (entry == null || !entry.isLeave()) {
      return member.isActive();
    }
    GroupMember own = team.findMember(GroupMember::isSelf);
    RosterEntry ownEntry = own == null ? null : own.getEntry();
    if (ownEntry == null) {
      return false;
    }
    long ownSeconds = Group.getVersionSeconds(ownEntry.version());
    long addedSeconds = Group.getVersionSeconds(entry.version());
    long restoreSeconds = identity().restoreSeconds;
    return Math.max(ownSeconds, addedSeconds) <= restoreSeconds + Packet.MAX_LEAD_SECONDS
        && member.term >= restoreSeconds
        && clock().getNowSeconds() < member.term + Envelope.MAX_TTL_SECONDS
        && (channels().find(member.contactId) != null
            || addedSeconds + Packet.MAX_LEAD_SECONDS >= ownSeconds);
  }

  /** One team's connection is not the owner's acceptance that a team of a thief waits for. */
  private void excludeFromUntrustedTeams(Channel contact, DeviceIndex index) {
    for (Channel channel : groups().getAll()) {
      Group team = channel.getGroup();
      int memberIndex = channel.isTeam() ? team.findIndex(contact.id) : -1;
      if (memberIndex >= 0 && !isCreatorTrusted(channels(), team, index)) {
        store().requireSpace(0);
        team.members.get(memberIndex).untrusted = true;
        team.save(store(), channel);
        channels().markChanged(channel);
      }
    }
  }

  /** The team vouches only for the device in its roster. */
  private void connectMember(Group team, Channel contact, @Nullable RosterEntry entry) {
    Invitation invitation = contact.isIntroduced() ? Referrals.findInvitation(contact) : null;
    if (invitation != null
        && (entry == null || Arrays.equals(entry.staticKey(), invitation.staticKey()))) {
      contacts.connectDevice(team, contact, invitation.staticKey(), invitation.zone());
    } else if (entry != null
        && contact.session.state == Session.State.REJECTED
        && contact.hasDevice(entry.staticKey())
        && PairHandshakes.isValid(entry.staticKey(), entry.zone())) {
      contacts.connectDevice(team, contact, entry.staticKey(), entry.zone());
    }
  }

  /** Returns false if a thief may sign: the creator's device is reported, replaced or blocked. */
  static boolean isCreatorTrusted(Channels channels, Group team, DeviceIndex index) {
    Channel creator = index.find(team.creatorKey);
    return !isCreatorReplaced(channels, team, index)
        && (team.isOwned() || creator == null || !creator.removed);
  }

  private static boolean isCreatorReplaced(Channels channels, Group team, DeviceIndex index) {
    Channel creator = index.find(team.creatorKey);
    return !team.isOwned()
        && (channels.reports.findReporterId(team.creatorKey) != 0
            || (creator != null
                && !creator.hasDevice(team.creatorKey)
                && ContactDevices.wasReplaced(creator, team.creatorKey)));
  }

  /** Declines the contacts that only this team has offered. */
  void discardOffered(Channel team) {
    team.getGroup()
        .members
        .forEach(member -> discardOffered(team, channels().find(member.contactId)));
  }

  /** Blocks the contacts that release 0.2.0 removed. Returns false until the roster names them. */
  private boolean tryBlockRemovedContacts(Channel channel, DeviceIndex index) {
    Group team = channel.getGroup();
    TeamMigration migration = new TeamMigration(context);
    List<GroupMember> removed = migration.listRemovedContacts(team);
    if (removed.isEmpty() || team.isOwned()) {
      return true;
    }
    if (team.expectedEntryCount == 0 || !team.isRosterComplete()) {
      // Before the first entry, there is no new device to connect.
      return team.countEntries() == 0;
    }
    for (GroupMember member : migration.selectBlocked(team, removed, index)) {
      RosterEntry entry = Objects.requireNonNull(member.getEntry());
      store().commitIfStagingIsFull();
      Channel contact =
          offer(channel, entry, GroupNotices.toValidName(entry.name(), "contact"), index);
      if (contact != null) {
        contacts.remove(contact, true);
      }
    }
    removed.forEach(member -> member.contactId = 0);
    return true;
  }

  private void updateContact(
      Channel channel, GroupMember member, RosterEntry entry, DeviceIndex index) {
    Channel previous = channels().find(member.contactId);
    Group team = channel.getGroup();
    boolean needsChannel = needsChannel(team, member);
    if (!needsChannel || (previous != null && !member.matches(previous))) {
      discardOffered(channel, previous);
    }
    if (previous != null && isAccepted(channel) && endsWithLaterDevice(member, previous)) {
      holdContact(channel, member, previous, index);
    }
    Channel contact = findHolder(entry, previous, index);
    Channel formerHolder = isReusedDevice(team, member, contact, index) ? contact : null;
    boolean isNewDevice = contact == null || formerHolder != null;
    if (isNewDevice) {
      contact = previous != null ? previous : index.find(entry.memberId());
    }
    if (formerHolder != null && formerHolder.equals(contact)) {
      contact = null;
      member.contactId = 0;
      member.deviceHash = 0;
    }
    if (contact != null && contact.removed && contact.restriction == null) {
      contact = null;
    }
    // The creator's own entry has no name.
    String name =
        GroupNotices.toValidName(
            entry.name().isEmpty() ? team.creatorName : entry.name(), "creator");
    if (contact == null) {
      boolean declined = member.deviceHash == hashKey(entry.staticKey()) && !isAccepted(channel);
      contact =
          needsChannel && team.isActive() && !declined ? offer(channel, entry, name, index) : null;
    } else if (entry.isActive() && contact.removed) {
      if (isNewDevice || contact.name.isEmpty()) {
        store().requireSpace(0);
        devices.updateBlock(contact, channel.id, entry.staticKey(), entry.zone(), name);
      }
    } else if (entry.isActive()
        && isAccepted(channel)
        && hasReplacedDevice(member, contact, isNewDevice)) {
      if (isCreatorTrusted(channels(), team, index)) {
        switchDevice(channel, entry, contact);
        index.addCurrent(contact);
      } else {
        holdContact(channel, member, contact, index);
      }
    } else if (entry.isActive()
        && isAccepted(channel)
        && isNewDevice
        && contact.session.peerStaticKey != null) {
      offerCompetingDevice(channel, member, contact, index);
    }
    Channel former = contact == null ? null : findFormerContact(member, contact, index);
    if (former != null && isAccepted(channel)) {
      holdContact(channel, member, former, index);
    } else if (former != null) {
      // The member moves once the team is accepted, and may hold that contact.
      contact = former;
    }
    if (contact != null) {
      // The owner has accepted that contact for its own sake, and not as this member's new device.
      member.untrusted |=
          previous != null
              && !previous.equals(contact)
              && !contact.isIntroduced()
              && member.deviceHash != hashKey(entry.staticKey())
              && !isCreatorTrusted(channels(), team, index);
      member.deviceHash = member.matches(contact) ? hashKey(entry.staticKey()) : member.deviceHash;
      if (member.contactId != contact.id) {
        member.contactId = contact.id;
        channels().markChanged(channel);
      }
    }
  }

  /**
   * Returns whether a leave or a removal names a later device than that of {@code contact}. It
   * supersedes the entry of the replacement, which this node may never get.
   */
  private static boolean endsWithLaterDevice(GroupMember member, Channel contact) {
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    return entry.isEnded()
        && hasReplacedDevice(member, contact, false)
        && !hasFirstDevice(entry)
        && !ContactDevices.wasReplaced(contact, entry.staticKey())
        && Invitation.isValidKey(entry.staticKey());
  }

  /**
   * Asks the owner which device is current, if the roster and {@code contact} have different
   * successors of the member's first device, and the entry is not the older news.
   */
  private void offerCompetingDevice(
      Channel channel, GroupMember member, Channel contact, DeviceIndex index) {
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    if (!hasReplacedFirstDevice(contact, entry)
        || !isSamePerson(member, contact)
        || channel.getGroup().isOwned()
        || contact.referral != null
        || member.deviceHash == hashKey(entry.staticKey())
        || ContactDevices.wasReplaced(contact, entry.staticKey())
        || contact.deviceHistory.getStartSeconds()
            > Group.getVersionSeconds(entry.version()) + Packet.MAX_LEAD_SECONDS) {
      return;
    }
    if (!isCreatorTrusted(channels(), channel.getGroup(), index)) {
      holdContact(channel, member, contact, index);
    } else if (PairHandshakes.isValid(entry.staticKey(), entry.zone())) {
      store().requireSpace(0);
      devices.offerKnownDevice(contact, channel.id, entry.staticKey(), entry.zone());
    }
  }

  private static boolean hasReplacedFirstDevice(Channel contact, RosterEntry entry) {
    return Arrays.stream(contact.replacedKeyHashes).anyMatch(hash -> hash == entry.memberId());
  }

  /** Returns the contact with the member's replaced device, if the new one is {@code holder}'s. */
  private @Nullable Channel findFormerContact(
      GroupMember member, Channel holder, DeviceIndex index) {
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    Channel previous = channels().find(member.contactId);
    Channel former = previous != null ? previous : index.find(entry.memberId());
    if (former == null
        || former.equals(holder)
        || former.isIntroduced()
        || !entry.isActive()
        || !(holder.removed || member.matches(holder))
        || !hasReplacedDevice(member, former, true)) {
      return null;
    }
    // If the new device has the member's name, the first one has passed to another person.
    return !isSamePerson(member, former) && ReusedDevices.isSameName(holder.name, entry.name())
        ? null
        : former;
  }

  /** A member's first device may have passed to another person, and then only the name tells. */
  private static boolean isSamePerson(GroupMember member, Channel contact) {
    return member.deviceHash == (int) contact.getDeviceHash()
        || ReusedDevices.isSameName(contact.name, Objects.requireNonNull(member.getEntry()).name());
  }

  /**
   * Holds {@code contact}, which has the member's replaced device, until the owner decides. The new
   * device is offered only if it is that person's, as far as this node knows.
   */
  private void holdContact(
      Channel channel, GroupMember member, Channel contact, DeviceIndex index) {
    Group team = channel.getGroup();
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    if (contact.referral != null
        || channels().reports.isOfferDeclined(entry.staticKey())
        || (!isSamePerson(member, contact)
            && team.members.stream()
                .anyMatch(other -> other.isActive() && other.matches(contact)))) {
      return;
    }
    Channel holder = index.find(entry.staticKey());
    // A removal states no zone.
    if (entry.kind() == RosterEntry.Kind.DEVICE
        && isSamePerson(member, contact)
        && !isCreatorReplaced(channels(), team, index)
        && (holder == null || !holder.removed)
        && channels().reports.findReporterId(entry.staticKey()) == 0
        && PairHandshakes.isValid(entry.staticKey(), entry.zone())) {
      store().requireSpace(0);
      devices.offerKnownDevice(contact, channel.id, entry.staticKey(), entry.zone());
    } else if (contact.reporterId == 0
        && !channels().reports.isDeclinedSince(contact.getDeviceHash(), member.term)) {
      store().requireSpace(0);
      devices.reportDevice(contact.getDeviceHash(), channel.id);
    }
  }

  /**
   * Ends the team's offers of devices that it has since replaced. Their contacts stay held, unless
   * the replacement is the contact's own device, or the team has revoked a competing device.
   */
  private void withdrawOutdatedOffers(Channel channel) {
    for (Channel contact : channels().getAll()) {
      Invitation offer =
          contact.isReplacementPending() && Referrals.getIntroducerId(contact) == channel.id
              ? Referrals.findInvitation(contact)
              : null;
      if (offer != null && isCompetingDeviceRevoked(channel.getGroup(), contact, offer)) {
        store().commitIfStagingIsFull();
        store().requireSpace(0);
        contact.setReferral(null);
        devices.holdContact(contact);
      } else if (offer != null
          && channel.getGroup().members.stream()
              .map(GroupMember::getEntry)
              .noneMatch(
                  entry -> entry != null && Arrays.equals(entry.staticKey(), offer.staticKey()))) {
        store().commitIfStagingIsFull();
        store().requireSpace(0);
        if (channel.getGroup().members.stream()
            .map(GroupMember::getEntry)
            .anyMatch(
                entry ->
                    entry != null
                        && entry.isActive()
                        && contact.hasDevice(entry.staticKey())
                        && hasReplacedFirstDevice(contact, entry))) {
          contact.setReferral(null);
        } else {
          devices.withdrawOffer(contact);
        }
        devices.holdContact(contact);
      }
    }
  }

  /**
   * Returns whether {@code team} has revoked the device in {@code offer}, and has never replaced
   * that of {@code contact}.
   */
  private static boolean isCompetingDeviceRevoked(Group team, Channel contact, Invitation offer) {
    for (GroupMember member : team.members) {
      RosterEntry entry = member.getEntry();
      if (member.contactId == contact.id
          && entry != null
          && entry.kind() == RosterEntry.Kind.DEVICE_REVOKED
          && Arrays.equals(entry.staticKey(), offer.staticKey())) {
        return contact.session.peerStaticKey != null
            && hasReplacedFirstDevice(contact, entry)
            && !hasReplacedDevice(member, contact, true);
      }
    }
    return false;
  }

  /** Returns the contact that has or had the device of {@code entry}. */
  private static @Nullable Channel findHolder(
      RosterEntry entry, @Nullable Channel previous, DeviceIndex index) {
    Channel holder = index.find(entry.staticKey());
    if (previous == null
        || holder == null
        || !ContactDevices.wasReplaced(previous, entry.staticKey())) {
      return holder;
    }
    // A member waits for its contact's next device, whoever now has the revoked one.
    return entry.kind() == RosterEntry.Kind.DEVICE_REVOKED || isFormerHolder(holder, entry)
        ? previous
        : holder;
  }

  private static boolean isFormerHolder(Channel holder, RosterEntry entry) {
    return !holder.removed && !holder.hasDevice(entry.staticKey());
  }

  /**
   * Returns whether the creator has given a replaced device of {@code holder} to another person. A
   * creator that does not know of the replacement may name a stolen device, which stays cut off.
   */
  private boolean isReusedDevice(
      Group team, GroupMember member, @Nullable Channel holder, DeviceIndex index) {
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    if (holder == null || team.isOwned() || !entry.isActive() || !isFormerHolder(holder, entry)) {
      return false;
    }
    if (member.contactId != holder.id && channels().find(member.contactId) != null) {
      return true;
    }
    return team.members.stream()
        .filter(other -> !other.equals(member) && other.contactId == holder.id)
        .map(GroupMember::getEntry)
        .filter(Objects::nonNull)
        .anyMatch(
            other ->
                hasFirstDevice(entry)
                    ? !hasFirstDevice(other)
                    : !holder.equals(index.find(entry.memberId())));
  }

  private static boolean hasFirstDevice(RosterEntry entry) {
    return entry.memberId() == Fields.hash64(entry.staticKey());
  }

  /**
   * Returns whether the roster has replaced the device of {@code contact}, and the owner knows no
   * later one. The member's first device counts only if {@code includesFirstDevice}.
   */
  private static boolean hasReplacedDevice(
      GroupMember member, Channel contact, boolean includesFirstDevice) {
    RosterEntry entry = Objects.requireNonNull(member.getEntry());
    byte[] key = contact.session.peerStaticKey;
    // The member's deviceHash stays that of a device which the owner has declined.
    return key != null
        && !member.matches(contact)
        && member.deviceHash != hashKey(entry.staticKey())
        && (member.deviceHash == hashKey(key)
            || (includesFirstDevice && entry.memberId() == Fields.hash64(key)));
  }

  private void switchDevice(Channel channel, RosterEntry entry, Channel contact) {
    if (!PairHandshakes.isValid(entry.staticKey(), entry.zone())) {
      return;
    }
    contacts.prepareHandshake();
    DeviceRestriction restriction =
        contact.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)
            ? contact.restriction
            : ContactDevices.createRestriction(
                contact, DeviceRestriction.Kind.UNCONFIRMED, channel.id);
    devices.forgetDevice(contact);
    contact.setRestriction(restriction);
    pairs.connect(contact, entry.staticKey(), entry.zone());
    channels().save(contact);
  }

  private @Nullable Channel offer(Channel team, RosterEntry entry, String name, DeviceIndex index) {
    if (!PairHandshakes.isValid(entry.staticKey(), entry.zone())) {
      return null;
    }
    store().requireSpace(0);
    Channel introducer = channels().find(team.introducerId);
    Invitation invitation = pairs.createInvitation(entry.staticKey(), entry.zone());
    Notice notice =
        new Notice(Notice.Type.INTRODUCTION_TO_INITIATOR, invitation, name, Fields.NO_LONGS);
    Channel contact =
        referrals.addIntroduced(introducer == null ? team : introducer, team.id, notice);
    if (contact != null) {
      index.addCurrent(contact);
    }
    return contact;
  }

  private void discardOffered(Channel team, @Nullable Channel contact) {
    if (contact != null
        && contact.isIntroduced()
        && Objects.requireNonNull(contact.referral).introducerId() == team.id) {
      store().commitIfStagingIsFull();
      contacts.remove(contact, false);
    }
  }

  static boolean isAccepted(Channel team) {
    return team.referral == null && team.getGroup().isActive();
  }

  private static int hashKey(byte[] staticKey) {
    return (int) Fields.hash64(staticKey);
  }
}
