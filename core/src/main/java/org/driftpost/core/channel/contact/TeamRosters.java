package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.channel.wire.RosterEntry.Kind;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/** Signs and merges the entries of teams. The caller saves the group. */
public record TeamRosters(ChannelContext context, ContactDevices devices)
    implements ChannelService {
  /** Removals of contacts that may never have been members leave the other indexes to members. */
  private static final int MAX_PRECAUTIONARY_INDEXES = Group.MAX_TEAM_INDEXES / 2;

  Group createTeam() {
    int tag = random().nextInt(Integer.MAX_VALUE);
    byte[] publicKey = Ed25519.generatePublicKey(derivePrivateKey(tag));
    return new Group(false, 0, computeId(publicKey, identity().getPublicKey()), tag);
  }

  /** Nobody else can offer a team with this ID and other keys. */
  static long computeId(byte[] signatureKey, byte[] creatorKey) {
    return Fields.hash64(Kdf.derive(signatureKey, "driftpost team id", creatorKey));
  }

  /** Returns whether the creator's roster lacks entries that no catch-up will bring. */
  static boolean needsCompletion(Group team) {
    return !team.isCatchingUp() && (team.expectedEntryCount == 0 || !team.isRosterComplete());
  }

  /** Lets the creator verify the entries that its members return. */
  void deriveKeys(Group team) {
    team.signatureKey = Ed25519.generatePublicKey(derivePrivateKey(team.tag));
    team.creatorKey = identity().getPublicKey();
  }

  /**
   * Signs the creator's own entry, and if no roster exists, one for each member that release 0.2.0
   * stored. After a catch-up, gives up the entries that no member has returned.
   */
  void completeRoster(Group team) {
    deriveKeys(team);
    boolean wasSigned = team.expectedEntryCount > 0 || team.countEntries() > 0;
    if (!wasSigned) {
      signStoredMembers(team);
    }
    team.members.forEach(
        member -> member.setActive(member.isActive() && member.getEntry() != null));
    team.expectedEntryCount = team.countEntries();
    signCreator(team, takeVersion(team));
  }

  private void signCreator(Group team, long version) {
    if (team.findMember(GroupMember::isSelf) == null) {
      GroupMember own = team.addMember(GroupMember.SELF_ID);
      int zone = Zones.getHome(zones().getOwnZones());
      sign(team, own, Kind.DEVICE, team.creatorKey, zone, "", version);
    }
  }

  private void signStoredMembers(Group team) {
    // A backup is older than any entry that was signed after it, so its version is the lowest.
    long version = team.id == team.tag && identity().restoreSeconds != 0 ? 1 : takeVersion(team);
    team.raiseVersion(version);
    deriveKeys(team);
    List<GroupMember> unsigned = new ArrayList<>(team.members);
    unsigned.removeIf(member -> member.getEntry() != null);
    signCreator(team, version);
    for (GroupMember member : unsigned) {
      Channel contact = member.isActive() ? channels().find(member.contactId) : null;
      if (contact == null || contact.removed) {
        member.setActive(false);
      } else if (canJoin(contact)) {
        admit(team, member, contact, version);
      } else {
        // The member is admitted once its channel is open.
        sign(team, member, Kind.DEVICE_REVOKED, new byte[Fields.KEY_BYTES], 0, "", version);
      }
    }
    for (Channel contact : new TeamMigration(context).takePendingRemovals(team)) {
      if (team.findIndex(contact.id) < 0 && team.members.size() < Group.MAX_TEAM_INDEXES) {
        GroupMember member = team.addMember(contact.id);
        byte[] key = Objects.requireNonNull(contact.session.peerStaticKey);
        sign(team, member, Kind.REMOVED, key, 0, "", version);
        member.addDueItem(GroupNotices.HEADER);
        member.addDueItem(Group.getItem(member.getEntryHash()));
      }
    }
  }

  static boolean canJoin(Channel contact) {
    return contact.session.peerStaticKey != null
        && Zones.getHome(contact.zones.peer) != Zones.NONE
        && contact.isOpen()
        && !contact.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED);
  }

  /** Returns whether the creator counts {@code contact} as a member, perhaps without a device. */
  static boolean hasMember(Group team, Channel contact) {
    return team.members.stream()
        .anyMatch(member -> member.contactId == contact.id && member.isCurrent());
  }

  void setMembers(Group team, Set<Channel> contacts) {
    if (team.expectedEntryCount == 0) {
      // A removal needs an entry to follow, and cannot wait for the catch-up.
      signStoredMembers(team);
    }
    for (GroupMember member : team.members) {
      if (member.getEntry() != null
          && member.isCurrent()
          && !member.isSelf()
          && !contacts.contains(channels().find(member.contactId))) {
        revoke(team, member, Kind.REMOVED);
      }
    }
    for (Channel contact : contacts) {
      if (!hasMember(team, contact)) {
        GroupMember member = team.findOrAddMember(contact.id);
        member.decided = identity().restoreSeconds != 0;
        admit(team, member, contact);
      }
    }
  }

  /**
   * Signs an entry for each member that the creator has dropped, and for each whose contact is
   * removed, reported as replaced, or has a new device.
   */
  void followContacts(Group team) {
    for (GroupMember member : team.members) {
      RosterEntry entry = member.getEntry();
      Channel contact = channels().find(member.contactId);
      if (entry == null && contact != null && !member.isActive() && !team.isCatchingUp()) {
        excludeUnsigned(team, member, contact);
      }
      if (entry != null && contact != null && isBlockedSinceRestore(contact, entry)) {
        // Also if the entry is ended, since the restore may have lost a later addition.
        revoke(team, member, Kind.REMOVED);
        continue;
      }
      if (entry == null || entry.isEnded() || contact == null) {
        continue;
      }
      boolean replaced = ContactDevices.wasReplaced(contact, entry.staticKey());
      if (contact.removed) {
        revoke(team, member, Kind.REMOVED);
      } else if (entry.isActive()
          && (member.matches(contact) ? contact.isReplacementPending() : replaced)) {
        revoke(team, member, Kind.DEVICE_REVOKED);
      }
      if (member.isCurrent()
          && !member.isActive()
          && canJoin(contact)
          && (replaced || !member.matches(contact))) {
        GroupMember holder = team.findByDevice(contact);
        if (holder != null && holder.isActive()) {
          // The new device is in the team already, and a roster must name it once.
          revoke(team, member, Kind.REMOVED);
        } else {
          admit(team, member, contact);
        }
      }
    }
    excludeBlocked(team);
  }

  /** Admits the device of {@code contact} again, whose reported replacement is declined. */
  void readmitDevice(Group team, Channel contact) {
    GroupMember member = team.findByDevice(contact);
    if (member != null && member.isCurrent() && !member.isActive() && canJoin(contact)) {
      admit(team, member, contact);
    }
  }

  /** A member that no entry names counts only while the roster is incomplete. */
  static void dropUnsignedMembers(Group team) {
    if (team.isRosterComplete() && team.expectedEntryCount > 0) {
      team.members.forEach(other -> other.setActive(other.isActive() && other.getEntry() != null));
    }
  }

  /** The device may hold an entry that a restore has lost, and would count itself a member. */
  private void excludeUnsigned(Group team, GroupMember member, Channel contact) {
    byte[] key = contact.session.peerStaticKey;
    if (key != null && !hasEntry(team, contact, key)) {
      sign(team, member, Kind.REMOVED, key, 0, "");
      member.addDueItem(Group.getItem(member.getEntryHash()));
    }
  }

  /** A contact that was blocked after a restore may be a member whose entry that restore lost. */
  private void excludeBlocked(Group team) {
    GroupMember own = team.findMember(GroupMember::isSelf);
    if (own == null || own.getEntry() == null) {
      return;
    }
    long creationSeconds = Group.getVersionSeconds(own.getEntry().version());
    for (Channel blocked : channels().getRemoved()) {
      DeviceRestriction block = blocked.restriction;
      if (block != null
          && block.sourceId() > creationSeconds
          && block.staticKey().length > 0
          && team.members.size() < MAX_PRECAUTIONARY_INDEXES
          && !hasEntry(team, blocked, block.staticKey())) {
        sign(team, team.findOrAddMember(blocked.id), Kind.REMOVED, block.staticKey(), 0, "");
      }
    }
  }

  /** Returns whether the block of {@code contact} follows a restore that follows {@code entry}. */
  private boolean isBlockedSinceRestore(Channel contact, RosterEntry entry) {
    long restoreSeconds =
        contact.removed && contact.restriction != null
            ? contact.restriction.sourceId()
            : contact.formerBlockRestoreSeconds;
    // No new entry would follow a time from a clock that was ahead.
    return restoreSeconds > Group.getVersionSeconds(entry.version())
        && restoreSeconds <= clock().getNowSeconds();
  }

  private static boolean hasEntry(Group team, Channel contact, byte[] key) {
    for (GroupMember member : team.members) {
      RosterEntry entry = member.getEntry();
      if (entry != null
          && (member.contactId == contact.id
              || Arrays.equals(entry.staticKey(), key)
              || ContactDevices.wasReplaced(contact, entry.staticKey()))) {
        return true;
      }
    }
    return false;
  }

  /** Merges an authentic entry, and returns the member that it is about; null at the limit. */
  @Nullable GroupMember merge(Channel channel, RosterEntry entry) {
    Group team = channel.getGroup();
    boolean isOwn = Arrays.equals(entry.staticKey(), identity().getPublicKey());
    GroupMember member = team.findById(entry.memberId());
    if (member == null) {
      member = team.findMember(other -> isUnsigned(other, entry));
    }
    if (member == null && team.members.size() >= Group.MAX_TEAM_INDEXES) {
      return null;
    }
    member = member != null ? member : team.addMember(0);
    RosterEntry previous = member.getEntry();
    team.raiseVersion(entry.version());
    if (previous != null && !entry.supersedes(previous)) {
      return member;
    }
    if (team.isOwned() && previous != null && isLeaveOfReplacedDevice(entry, previous)) {
      // The new entry names the leave, and so supersedes it wherever it has spread. A leave that a
      // catch-up returns predates the replacement, and also ends the new device's membership.
      Kind kind = team.isCatchingUp() ? Kind.REMOVED : previous.kind();
      setEntry(team, member, entry);
      sign(team, member, kind, previous.staticKey(), previous.zone(), previous.name());
      member.addDueItem(Group.getItem(member.getEntryHash()));
      return member;
    }
    if (isOwn || member.isSelf()) {
      member.contactId = isOwn ? GroupMember.SELF_ID : 0;
    }
    member.untrusted |= isUntrustedAddition(team, previous, entry);
    setEntry(team, member, entry);
    // The owner's decision is later than an entry that the restore had lost, but could not name it.
    boolean reverses = previous != null && previous.isEnded() != entry.isEnded();
    member.decided &= !reverses || predatesRestore(entry) || entry.kind() == Kind.REMOVED;
    boolean undoesDecision = reverses && member.decided;
    team.leavePending |= undoesDecision && isOwn;
    Channel contact = channels().find(member.contactId);
    if (team.isOwned() && previous != null && isUndoneByLostEntry(previous, entry)) {
      revoke(team, member, Kind.REMOVED);
    } else if (undoesDecision && entry.isEnded() && contact != null && canJoin(contact)) {

      admit(team, member, contact);
    } else if (team.isOwned()) {
      // A member that leaves may have a channel only to the creator.
      announce(team, member);
      if (member.isPeer()) {
        // A member that a restore had lost has missed the changes since.
        member.addDueItem(GroupNotices.INVENTORY);
      }
    }
    if (team.isOwned() && entry.equals(member.getEntry()) && entry.kind() == Kind.DEVICE_REVOKED) {
      // Only a restore loses a revocation, and with it the creator's knowledge of the replacement.
      devices.reportDevice(Fields.hash64(entry.staticKey()), channel.id);
    }
    dropUnsignedMembers(team);
    channels().markChanged(channel);
    return member;
  }

  /** An addition of any other device waits for the owner to accept that contact. */
  private boolean isUntrustedAddition(
      Group team, @Nullable RosterEntry previous, RosterEntry entry) {
    if (!entry.isActive()
        || team.countEntries() == 0
        || !team.isRosterComplete()
        || (previous != null
            && previous.isActive()
            && Arrays.equals(previous.staticKey(), entry.staticKey()))) {
      return false;
    }
    DeviceIndex index = new DeviceIndex(channels());
    Channel contact = index.find(entry.staticKey());
    return contact != null
        && !contact.isIntroduced()
        && !TeamContacts.isCreatorTrusted(channels(), team, index);
  }

  /**
   * Signs a pending leave if this node's entry is known, and returns the resulting membership.
   * Messages that wait for a catch-up defer the leave, because nobody answers a former member.
   *
   * @param hadOwnEntry whether this node had an entry before the latest merge
   */
  Membership updateMembership(Channel channel, boolean hadOwnEntry) {
    Group team = channel.getGroup();
    boolean defersLeave =
        team.isLeaveDeferred()
            && team.isCatchingUp()
            && channel.pendingMessages.stream().anyMatch(outbox()::isPending);
    return defersLeave ? Membership.LEFT : applyOwnEntry(team, hadOwnEntry);
  }

  /** As {@link #updateMembership}, but defers no leave. */
  Membership applyOwnEntry(Group team, boolean hadOwnEntry) {
    GroupMember own = team.findMember(GroupMember::isSelf);
    RosterEntry entry = own == null ? null : own.getEntry();
    if (own == null || entry == null) {
      boolean replaced = team.expectedEntryCount > 0 && team.isRosterComplete() && team.isActive();
      return replaced && (hadOwnEntry || isOwnEntryReplaced(team))
          ? Membership.REMOVED
          : team.membership;
    }
    if (team.leavePending && entry.isActive()) {
      setEntry(
          team, own, entry.createLeave(deriveLeaveToken(team, team.creatorKey, entry.version())));
      own.decided = identity().restoreSeconds != 0;
      announce(team, own);
    }
    team.leavePending = false;
    return own.isActive()
        ? Membership.ACTIVE
        : entry.isLeave() || team.membership == Membership.LEFT
            ? Membership.LEFT
            : Membership.REMOVED;
  }

  /** Entries that follow the invitation can complete the count while this node's is in transit. */
  private boolean isOwnEntryReplaced(Group team) {
    long invitedCount =
        team.members.stream()
            .map(GroupMember::getEntry)
            .filter(entry -> entry != null && entry.version() <= team.expectedVersion)
            .count();
    return invitedCount >= team.expectedEntryCount
        || team.findById(Fields.hash64(identity().getPublicKey())) != null;
  }

  /** An entry that the creator does not know predates its restore, whatever the clocks said. */
  private boolean isUndoneByLostEntry(RosterEntry previous, RosterEntry entry) {
    return previous.kind() == Kind.REMOVED
        && !predatesRestore(previous)
        && !entry.isEnded()
        && entry.namedVersion() != previous.version();
  }

  /** An entry that release 0.3.0 signed, or that follows a restore, may not name the left one. */
  private static boolean isLeaveOfReplacedDevice(RosterEntry entry, RosterEntry current) {
    return entry.isLeave()
        && !current.isEnded()
        && current.version() > entry.version()
        && !(current.isActive() && Arrays.equals(current.staticKey(), entry.staticKey()));
  }

  private boolean predatesRestore(RosterEntry entry) {
    return Group.getVersionSeconds(entry.version()) < identity().restoreSeconds;
  }

  private boolean isUnsigned(GroupMember member, RosterEntry entry) {
    Channel contact = member.getEntry() == null ? channels().find(member.contactId) : null;
    byte[] key = contact == null ? null : contact.session.peerStaticKey;
    return key != null
        && (Arrays.equals(key, entry.staticKey()) || Fields.hash64(key) == entry.memberId());
  }

  private void admit(Group team, GroupMember member, Channel contact) {
    admit(team, member, contact, takeVersion(team));
  }

  private void admit(Group team, GroupMember member, Channel contact, long version) {
    byte[] key = Objects.requireNonNull(contact.session.peerStaticKey);
    sign(team, member, Kind.DEVICE, key, Zones.getHome(contact.zones.peer), contact.name, version);
    member.removeDueItems(item -> true);
    member.addDueItem(GroupNotices.INVITATION);
    for (GroupMember other : team.members) {
      if (other.getEntry() != null) {
        member.addDueItem(Group.getItem(other.getEntryHash()));
      }
    }
  }

  private void revoke(Group team, GroupMember member, Kind kind) {
    sign(team, member, kind, Objects.requireNonNull(member.getEntry()).staticKey(), 0, "");
    if (kind == Kind.REMOVED) {
      member.addDueItem(Group.getItem(member.getEntryHash()));
    }
  }

  private long takeVersion(Group team) {
    return team.takeVersion(clock().getNowSeconds(), random());
  }

  private void sign(Group team, GroupMember member, Kind kind, byte[] key, int zone, String name) {
    sign(team, member, kind, key, zone, name, takeVersion(team));
  }

  private void sign(
      Group team, GroupMember member, Kind kind, byte[] key, int zone, String name, long version) {
    RosterEntry previous = member.getEntry();
    RosterEntry entry =
        new RosterEntry(
            previous != null ? previous.memberId() : selectMemberId(team, member, key),
            kind,
            version,
            previous == null ? 0 : selectNamedVersion(team, previous),
            key,
            zone,
            ContactNames.truncate(name, RosterEntry.MAX_NAME_BYTES),
            kind == Kind.DEVICE ? Fields.hash64(deriveLeaveToken(team, key, version)) : 0,
            new byte[0],
            new byte[0]);
    setEntry(team, member, entry.sign(team.id, derivePrivateKey(team.tag)));
    announce(team, member);
    team.expectedEntryCount = Math.max(team.expectedEntryCount, team.countEntries());
  }

  /** Naming an active entry keeps its device from ending the membership by a later leave. */
  private static long selectNamedVersion(Group team, RosterEntry previous) {
    return previous.isActive() && !team.isCatchingUp()
        ? previous.version()
        : previous.getLatestEnd();
  }

  /** The hash of the contact's first known device, so that a restored creator selects it again. */
  private long selectMemberId(Group team, GroupMember member, byte[] key) {
    Channel contact = channels().find(member.contactId);
    long[] hashes = contact == null ? Fields.NO_LONGS : contact.replacedKeyHashes;
    byte[] currentKey = contact == null ? null : contact.session.peerStaticKey;
    long id =
        hashes.length > 0
            ? hashes[hashes.length - 1]
            : Fields.hash64(currentKey == null ? key : currentKey);
    return team.findById(id) != null ? random().nextLong() : id;
  }

  /** Whoever was to get the member's previous entry gets this one instead. */
  private void setEntry(Group team, GroupMember member, RosterEntry entry) {
    int previousItem = Group.getItem(member.getEntryHash());
    member.setEntry(entry);
    member.term = clock().getNowSeconds();
    member.removeDueItems(item -> !member.isActive());
    for (GroupMember other : team.members) {
      if (other.isDue(previousItem)) {
        other.removeDueItems(item -> item == previousItem);
        other.addDueItem(Group.getItem(member.getEntryHash()));
      }
    }
  }

  private static void announce(Group team, GroupMember member) {
    for (GroupMember other : team.members) {
      if (other.isPeer()) {
        other.addDueItem(Group.getItem(member.getEntryHash()));
      }
    }
  }

  /** Only the creator and that member can derive it. Revealing it is a one-time signature. */
  private byte[] deriveLeaveToken(Group team, byte[] otherKey, long version) {
    return Arrays.copyOf(
        Kdf.derive(
            X25519.agree(identity().privateKey, otherKey),
            "driftpost team leave",
            Pack.longToBigEndian(new long[] {team.id, version})),
        RosterEntry.LEAVE_TOKEN_BYTES);
  }

  /** Every backup of the creator has it, also one from before the team. */
  private byte[] derivePrivateKey(int tag) {
    return Kdf.derive(identity().privateKey, "driftpost team signature", Pack.intToBigEndian(tag));
  }
}
