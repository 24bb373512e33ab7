package org.driftpost.core.channel.contact;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * The owner's commands on groups, and the scan that sends what is due. Every method only stages.
 */
public record GroupManager(
    ChannelContext context,
    MessageComposer composer,
    ContactManager contacts,
    PairHandshakes pairs,
    TeamRosters rosters,
    TeamContacts teamContacts,
    TeamSync teams,
    ListOwner listOwner,
    ListSubscriber subscriber,
    GroupNotices notices,
    GroupSender sender,
    MessageRouter router)
    implements ChannelService {
  /** Each pair of a team has a channel, and each message goes to every member by itself. */
  private static final int MAX_TEAM_MEMBERS = 64;

  private static final int MAX_LIST_MEMBERS = 4000;

  long create(String name, List<String> memberNames, boolean announceOnly) {
    Channel channel = channels().create(name);
    GroupNotices.checkName(name);
    Group group =
        announceOnly ? new Group(true, 0, random().nextLong() | 1, 0) : rosters.createTeam();
    Set<Channel> members = resolveMembers(group, memberNames);
    channel.setGroup(group);
    if (announceOnly) {
      group.signatureKey = random().nextBytes(Ed25519.KEY_BYTES);
      listOwner.requireKey(channel);
    } else {
      contacts.prepareHandshake();
      rosters.completeRoster(group);
    }
    channels().save(channel);
    groups().add(channel);
    applyMembers(channel, members);
    return channel.id;
  }

  void setMembers(Channel channel, List<String> memberNames) {
    Group group = channel.group;
    if (group == null || !group.isOwned() || !group.isActive()) {
      throw new RefusedException(
          "contact_blocked",
          "'" + channel.name + "' is not a group that this node created and is in");
    }
    runDueTasks();
    applyMembers(channel, resolveMembers(group, memberNames));
  }

  /**
   * Adds a list whose keys derive from {@code secret}; {@code owner} is null on the owner's node.
   */
  void importList(
      String name,
      @Nullable Channel owner,
      List<String> memberNames,
      byte[] secret,
      long agreedSeconds) {
    long id = Fields.hash64(Kdf.derive(secret, "driftpost import list tag")) | 1;
    Group list = new Group(true, owner == null ? 0 : owner.id, id, 0);
    KeyChain keys =
        KeyChain.createRatcheted(secret, "driftpost list", Epochs.getEpoch(agreedSeconds) - 1);
    byte[] privateKey = Kdf.derive(secret, "driftpost import list signature");
    Channel channel = channels().create(name);
    channel.setGroup(list);
    if (owner == null) {
      list.signatureKey = privateKey;
      list.sendChain = new SendChain(keys);
      for (Channel contact : resolveMembers(list, memberNames)) {
        list.addMember(contact.id).deviceHash = ListOwner.computeDeviceHash(contact);
      }
    } else {
      list.signatureKey = Ed25519.generatePublicKey(privateKey);
      list.addMember(owner.id);
      channel.session.addReceiveChain(ReceiveChain.Kind.LIST, 0, keys);
    }
    store().requireSpace(list.getMaxEncodedBytes(0));
    channels().save(channel);
    groups().add(channel);
    list.save(store(), channel);
    channels().markRekeyed(channel);
  }

  void accept(Channel channel) {
    if (channel.referral == null) {
      throw ContactManager.createNothingPending(channel);
    }
    store().requireSpace(0);
    channel.setReferral(null);
    channels().save(channel);
    channels().markRekeyed(channel);
    runDueTasks();
  }

  /** Declines what awaits the owner's decision, and lifts the suspensions that a report caused. */
  void decline(Channel channel) {
    if (channel.group != null && channel.referral != null) {
      if (channel.group.rejoinPending && hasHistory(channel)) {
        leave(channel);
      } else {
        remove(channel);
      }
      return;
    }
    boolean wasReported = channel.isReplacementPending();
    contacts.decline(channel);
    for (Channel team : groups().getAll()) {
      Group group = team.getGroup();
      if (wasReported && team.isTeam() && group.isOwned() && group.isActive()) {
        rosters.readmitDevice(group, channel);
        group.save(store(), team);
      }
    }
  }

  private boolean hasHistory(Channel channel) {
    return !inbox().entries.selectListed(channel).isEmpty()
        || !outbox().entries.selectListed(channel).isEmpty();
  }

  void leave(Channel channel) {
    Group group = channel.group;
    if (group == null || (group.announceOnly && group.isOwned())) {
      throw new RefusedException(
          "contact_blocked", "'" + channel.name + "' is not a team, or a list of another node");
    }
    store().requireSpace(group.getMaxEncodedBytes(1));
    endMembership(channel);
    channels().save(channel);
    group.save(store(), channel);
    runDueTasks();
  }

  /** Leaves the group, and erases all of it but what tells a late packet from a new invitation. */
  void remove(Channel channel) {
    Group group = channel.getGroup();
    endMembership(channel);
    if (group.isLeaveDeferred()) {
      rosters.applyOwnEntry(group, true);
    }
    if (channel.isTeam()) {
      eraseRoster(group);
    }
    group.creatorName = "";
    contacts.remove(channel, false);
    group.save(store(), channel);
  }

  /** The creator keeps a due removal or revocation, because no other node may have it. */
  private static void eraseRoster(Group team) {
    for (GroupMember member : team.members) {
      if (!member.isSelf()) {
        member.setEntry(
            team.isOwned() && isInactiveEntryDue(team, member) ? member.getEntry() : null);
        member.setActive(false);
        member.deviceHash = 0;
      }
    }
  }

  /** An active entry's device could not connect without the other entries, which are erased. */
  private static boolean isInactiveEntryDue(Group team, GroupMember subject) {
    RosterEntry entry = subject.getEntry();
    int item = Group.getItem(subject.getEntryHash());
    return entry != null
        && !entry.isActive()
        && team.members.stream().anyMatch(member -> member.isDue(item));
  }

  long send(Channel channel, byte[] text, int ttlSeconds, @Nullable String idempotencyKey) {
    runDueTasks();
    return submit(sender.createMessage(channel, ttlSeconds), text, idempotencyKey);
  }

  long resend(OutboxEntry original) {
    OutboxEntry repeated = composer.findResend(original);
    if (repeated != null) {
      return repeated.messageId;
    }
    byte[] text = original.readText(store());
    runDueTasks();
    long messageId = submit(sender.createResend(original), text, original.getResendKey());
    outbox().markResent(original);
    return messageId;
  }

  /** Tells a list's members not to miss the number of a message that was withdrawn. */
  public void handleWithdrawal(OutboxEntry entry) {
    Group group = entry.channel.group;
    if (group != null
        && group.announceOnly
        && !entry.mayHaveLeftAtItsPosition()
        && clock().isTrusted()) {
      try {
        OutboxEntry notice = sender.createMessage(entry.channel, Envelope.MAX_TTL_SECONDS);
        notice.addInitialFlags(OutboxEntry.NOTICE);
        notice.copyPosition(entry);
        submit(notice, new byte[0], null);
      } catch (RefusedException noSpaceOrMembers) {
        // The members see a gap, which must not prevent the withdrawal.
      }
    }
  }

  /** Stages what follows from new entries, keys and contacts. Cheap if there are none. */
  public void runDueTasks() {
    long nowSeconds = clock().getNowSeconds();
    if (!groups().takeDueScan(channels().keyVersion, nowSeconds)) {
      return;
    }
    teamContacts.referrals().migrateReports();
    router.releaseHeld();
    notices.takeBacklog();
    boolean done = true;
    DeviceIndex devices = null;
    for (Channel channel : groups().getAll()) {
      devices = devices == null && channel.isTeam() ? new DeviceIndex(channels()) : devices;
      DeviceIndex index = devices;
      try {
        channels().runIsolated(channel, () -> scanGroup(channel, index));
      } catch (RefusedException noSpaceOrHomeZone) {
        done = false;
      }
    }
    pairs.scanContacts();
    contacts.sentReports().runDueTasks();
    done &= !notices.takeBacklog();
    int intervalSeconds = done ? Durations.HOUR_SECONDS : Scheduler.RETRY_SECONDS;
    for (Channel channel : groups().getAll()) {
      intervalSeconds = channel.getGroup().limitToCatchUpTimeout(intervalSeconds, nowSeconds);
    }
    groups().finishScan(channels().keyVersion, nowSeconds, intervalSeconds);
  }

  private void scanGroup(Channel channel, @Nullable DeviceIndex devices) {
    Group group = channel.getGroup();
    store().commitIfStagingIsFull();
    group.updateCatchUp(clock().getNowSeconds(), channels());
    channel.pendingMessages.removeIf(entry -> !outbox().isPending(entry));
    GroupNotices.Encoder encoder;
    if (channel.isTeam()) {
      scanTeam(channel, Objects.requireNonNull(devices));
      encoder = teams::encodeItem;
    } else if (group.isOwned()) {
      listOwner.updateMembers(channel);
      encoder = listOwner::encodeItem;
    } else {
      subscriber.markDueItems(group);
      encoder = subscriber::encodeItem;
    }
    for (OutboxEntry entry : channel.pendingMessages) {
      if (outbox().isPending(entry)) {
        sender.advance(entry);
      }
    }
    sendNotices(channel, encoder);
  }

  private void scanTeam(Channel channel, DeviceIndex devices) {
    Group team = channel.getGroup();
    if (team.isOwned() && team.isActive()) {
      if (TeamRosters.needsCompletion(team)) {
        contacts.prepareHandshake();
        rosters.completeRoster(team);
      } else if (team.signatureKey.length == 0) {
        rosters.deriveKeys(team);
      }
      rosters.followContacts(team);
    }
    if (team.isLeaveDeferred()) {
      rosters.updateMembership(channel, true);
    }
    if (!channel.removed) {
      teamContacts.updateContacts(channel, devices);
    } else if (team.isOwned()) {
      eraseRoster(team);
    }
    teams.markDueItems(team);
  }

  /** No notice may leave that says more than the stored record. */
  private void sendNotices(Channel channel, GroupNotices.Encoder encoder) {
    if (channel.getGroup().save(store(), channel)) {
      notices.sendDueItems(channel, encoder);
    }
  }

  private long submit(OutboxEntry entry, byte[] text, @Nullable String idempotencyKey) {
    entry.setIdempotencyKey(idempotencyKey);
    sender.submit(entry, text);
    try {
      sender.advance(entry);
      if (!entry.channel.isTeam()) {
        sendNotices(entry.channel, listOwner::encodeItem);
      }
    } catch (RefusedException noSpace) {
      // The message is stored, and a later scan seals it.
      groups().requestScan();
    }
    return entry.messageId;
  }

  private void applyMembers(Channel channel, Set<Channel> members) {
    if (channel.isTeam()) {
      rosters.setMembers(channel.getGroup(), members);
    } else {
      listOwner.setMembers(channel, members);
    }
    channel.getGroup().save(store(), channel);
    channels().markRekeyed(channel);
    runDueTasks();
  }

  private void endMembership(Channel channel) {
    Group group = channel.getGroup();
    boolean wasActive = group.isActive();
    group.membership = Contact.Membership.LEFT;
    channel.setReferral(null);
    channel.session.receiveChains.clear();
    channels().markRekeyed(channel);
    if (channel.isTeam()) {
      group.leavePending |= wasActive;
      rosters.updateMembership(channel, false);
      if (group.leavePending && !group.isLeaveDeferred()) {
        // This asks for the entry that the leave must sign.
        group.members.get(0).addDueItem(GroupNotices.INVENTORY);
      }
      teamContacts.discardOffered(channel);
    } else if (group.isOwned()) {
      listOwner.setMembers(channel, Collections.emptySet());
      group.sendChain = null;
    } else if (wasActive) {
      subscriber.leave(group);
    }
  }

  /** Refuses a new member whose name the other members could not tell from that of another. */
  private static void checkEntryNames(Group team, Set<Channel> members) {
    Map<String, Channel> byEntryName = new HashMap<>();
    for (Channel member : members) {
      Channel other =
          byEntryName.put(ContactNames.truncate(member.name, RosterEntry.MAX_NAME_BYTES), member);
      if (other != null
          && !(TeamRosters.hasMember(team, member) && TeamRosters.hasMember(team, other))) {
        throw ContactManager.createRefusal(
            "name_invalid",
            member,
            "and '"
                + other.name
                + "' do not differ in their first "
                + RosterEntry.MAX_NAME_BYTES
                + " bytes, which is all that a team's members see; rename the new member");
      }
    }
  }

  /** Refuses invalid members, and a change for which there is no space. */
  private Set<Channel> resolveMembers(Group group, List<String> names) {
    Set<Channel> members = new LinkedHashSet<>();
    for (String name : names) {
      Channel member = channels().get(name);
      MessageComposer.checkWritable(member);
      if (!group.announceOnly
          && !TeamRosters.canJoin(member)
          && !TeamRosters.hasMember(group, member)) {
        throw ContactManager.createRefusal(
            "contact_blocked", member, "cannot join a team before it has connected");
      }
      for (Channel duplicate : channels().listDuplicates(member)) {
        if (members.contains(duplicate)
            && !(TeamRosters.hasMember(group, member) && TeamRosters.hasMember(group, duplicate))) {
          throw ContactManager.createRefusal(
              "contact_blocked",
              member,
              "has the same device as '" + duplicate.name + "'; name only one of them");
        }
      }
      members.add(member);
    }
    if (!group.announceOnly) {
      checkEntryNames(group, members);
    }
    int limit = group.announceOnly ? MAX_LIST_MEMBERS : MAX_TEAM_MEMBERS;
    if (members.isEmpty() || members.size() > limit) {
      throw new RefusedException(
          "a group of this kind has 1 to " + limit + " members, not " + members.size());
    }
    Set<Channel> added = new HashSet<>(members);
    group.members.forEach(member -> added.remove(channels().find(member.contactId)));
    int indexLimit = group.announceOnly ? Group.MAX_LIST_INDEXES : Group.MAX_TEAM_INDEXES;
    int indexCount = group.members.size() + added.size();
    if (indexCount > indexLimit) {
      throw new RefusedException(
          "a group of this kind has at most "
              + indexLimit
              + " present and former members; create a new one");
    }
    int dueItemCount = members.size() * (group.announceOnly ? 1 : indexCount);
    store().requireSpace(group.getMaxEncodedBytes(added.size() + 1) + dueItemCount * Integer.BYTES);
    return members;
  }
}
