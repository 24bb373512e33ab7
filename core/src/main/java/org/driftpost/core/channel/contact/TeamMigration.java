package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.RosterEntry;

/** Carries the removals that release 0.2.0 stored for a team over to its signed roster. */
record TeamMigration(ChannelContext context) implements ChannelService {
  private static final int OUTBOX_VERSION = 2;

  /** The notices of that release about a team's members. */
  private static final int ADDITION_CODE = 5;

  private static final int REMOVAL_CODE = 6;

  /**
   * Cancels the creator's pending notices, which nobody reads any more. Returns the contacts that
   * have yet to learn of their own removal.
   */
  List<Channel> takePendingRemovals(Group team) {
    List<Channel> removed = new ArrayList<>();
    for (OutboxEntry entry : outbox().entries.select(this::isPendingNotice)) {
      ByteBuffer body = ByteBuffer.wrap(entry.readText(store()));
      int code = body.hasRemaining() ? body.get() : 0;
      if ((code == ADDITION_CODE || code == REMOVAL_CODE) && body.getInt() == team.tag) {
        Fields.getString(body);
        if (code == REMOVAL_CODE
            && entry.channel.hasDevice(Fields.getBytes(body, Fields.KEY_BYTES))) {
          removed.add(entry.channel);
        }
        outbox().finish(entry, OutboxEntry.CANCELLED);
      }
    }
    return removed;
  }

  private boolean isPendingNotice(OutboxEntry entry) {
    return entry.transmission != null
        && entry.hasAnyFlag(OutboxEntry.NOTICE)
        && entry.transmission.groupLink == null
        && store().readBody(entry.recordId).get() == OUTBOX_VERSION;
  }

  /** Returns the members whose contacts the owner removed when a removal erased the key. */
  List<GroupMember> listRemovedContacts(Group team) {
    List<GroupMember> removed = new ArrayList<>();
    for (GroupMember member : team.members) {
      Channel contact = channels().find(member.contactId);
      if (team.id == team.tag
          && member.term == 0
          && member.contactId != 0
          && !member.isSelf()
          && (contact == null || (contact.removed && contact.restriction == null))) {
        removed.add(member);
      }
    }
    return removed;
  }

  /**
   * Returns the members of a complete roster that may be the {@code removed} contacts: those with
   * their names, or if a name is missing, all unknown ones that were members at the upgrade.
   */
  List<GroupMember> selectBlocked(Group team, List<GroupMember> removed, DeviceIndex index) {
    List<GroupMember> unknown = new ArrayList<>(team.members);
    unknown.removeIf(member -> !isUnknownDevice(member, index) || joinedAfterUpgrade(team, member));
    List<GroupMember> named = new ArrayList<>(unknown);
    named.removeIf(member -> removed.stream().noneMatch(other -> hasName(other, member)));
    return named.size() >= removed.size() ? named : unknown;
  }

  private static boolean isUnknownDevice(GroupMember member, DeviceIndex index) {
    RosterEntry entry = member.getEntry();
    return entry != null
        && member.contactId == 0
        && entry.isActive()
        && index.find(entry.staticKey()) == null
        && index.find(entry.memberId()) == null;
  }

  /**
   * The first entry of each stored member has the version of the creator's own, or if release 0.3.0
   * signed it, one from the same moment.
   */
  private static boolean joinedAfterUpgrade(Group team, GroupMember member) {
    RosterEntry entry = getEntry(member);
    long version = getEntry(Objects.requireNonNull(team.findMember(team::isCreator))).version();
    boolean isVersionShared =
        team.members.stream()
                .filter(other -> other.getEntry() != null && getEntry(other).version() == version)
                .count()
            > 1;
    return entry.namedVersion() == 0
        && entry.memberId() == Fields.hash64(entry.staticKey())
        && entry.version() > version + (isVersionShared ? 0 : Group.getFirstVersion(1));
  }

  private boolean hasName(GroupMember removed, GroupMember member) {
    Channel contact = channels().find(removed.contactId);
    return contact != null && contact.name.equals(getEntry(member).name());
  }

  private static RosterEntry getEntry(GroupMember member) {
    return Objects.requireNonNull(member.getEntry());
  }
}
