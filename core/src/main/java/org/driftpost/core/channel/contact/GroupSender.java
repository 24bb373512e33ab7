package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.TeamOrder;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.RosterEntry;
import org.jspecify.annotations.Nullable;

/**
 * Stores messages to groups, and gives each recipient that needs one a copy on its own channel,
 * where it is sent, acknowledged and refused like a direct message. Every method only stages.
 */
public record GroupSender(
    ChannelContext context, Transmitter transmitter, ListSender lists, GroupNotices notices)
    implements ChannelService {

  /**
   * Adds an inactive member for each index that only a stored message has, because damage has
   * undone that member's addition. A later member at that index would otherwise get the message.
   */
  public void reserveRecipientIndexes() {
    for (OutboxEntry entry : outbox().entries.select(candidate -> candidate.progress != null)) {
      Group group = entry.channel.group;
      while (group != null && group.members.size() < entry.getProgress().getIndexLimit()) {
        group.addMember(0).setActive(false);
      }
    }
  }

  /** Returns a message for the group's present members, or refuses if it cannot be written to. */
  OutboxEntry createMessage(Channel channel, int ttlSeconds) {
    Group group = channel.getGroup();
    OutboxEntry entry = new OutboxEntry(channel);
    entry.setLifetime(clock().getWallSeconds(), clock().getWallSeconds() + ttlSeconds);
    entry.setProgress(new GroupProgress());
    entry.getProgress().awaitsRoster = !group.isRosterComplete();
    for (int index = 0; index < group.members.size(); index++) {
      if (isRecipient(group.members.get(index))) {
        entry.getProgress().addRecipient(index);
      } else if (group.members.get(index).untrusted && group.members.get(index).isActive()) {
        entry.getProgress().dropRecipient(index);
      }
    }
    String reason = findBlockReason(channel, entry.getProgress());
    if (reason != null) {
      throw MessageComposer.createBlocked(channel, reason);
    }
    return entry;
  }

  /** Returns a message at the position of {@code original}, for its recipients that lack it. */
  OutboxEntry createResend(OutboxEntry original) {
    Channel channel = channels().get(original.channel.id);
    if (channel.group == null) {
      throw MessageComposer.createBlocked(channel, "the group's record was lost to damage");
    }
    OutboxEntry entry =
        createMessage(channel, (int) (original.expirySeconds - original.createdSeconds));
    entry.inheritIdentity(original);
    GroupProgress previous = original.getProgress();
    if (original.getState(clock().getWallSeconds()) == State.CANCELLED && !original.repeat) {
      entry.getProgress().orderKey = previous.orderKey;
      dropFormerRecipients(entry.getProgress(), previous);
      entry.repeatMessage(original);
      return entry;
    }
    GroupProgress progress = previous.createSuccessor(original.hasAnyFlag(OutboxEntry.LEFT));
    for (int index : previous.listRecipients()) {
      if (previous.isHeld(index) || entry.getProgress().isRecipient(index)) {
        progress.addRecipient(index);
      }
      if (previous.isHeld(index)) {
        progress.markAnswered(index, true);
      }
    }
    Arrays.stream(outbox().listMissedMembers(original)).forEach(progress::addRecipient);
    dropFormerRecipients(progress, previous);
    if (progress.listOutstanding().length == 0) {
      throw MessageComposer.createBlocked(
          channel, "each present member that it was for has the message");
    }
    entry.setProgress(progress);
    entry.repeatMessage(original);
    return entry;
  }

  /**
   * Keeps those that {@code previous} was for and a resend is not, for a resend on their return.
   */
  private static void dropFormerRecipients(GroupProgress progress, GroupProgress previous) {
    IntStream.concat(
            Arrays.stream(previous.listRecipients()), Arrays.stream(previous.listDropped()))
        .filter(index -> !progress.isRecipient(index))
        .forEach(progress::dropRecipient);
  }

  /** Gives {@code entry} a position unless it has one, and stores it; or refuses. */
  void submit(OutboxEntry entry, byte[] text) {
    Channel channel = entry.channel;
    GroupProgress progress = entry.getProgress();
    int entryCount = 1 + (channel.isTeam() ? progress.listOutstanding().length : 0);
    outbox().requireSpace(entryCount, entryCount * text.length + progress.getMaxEncodedBytes());
    if (channel.isTeam()) {
      progress.orderKey = progress.orderKey != 0 ? progress.orderKey : takeOrderKey(channel);
      do {
        entry.setMessageId(random().nextLong());
      } while (!outbox().isIdAvailable(entry.messageId));
    } else {
      store().requireSpace(lists.getStagedBytes(channel));
      if (entry.sequence == 0) {
        channel.sendOrder.assignNext(entry);
      }
      for (entry.setMessageId(ListSender.computeMessageId(entry, text));
          !outbox().isIdAvailable(entry.messageId);
          entry.setMessageId(ListSender.computeMessageId(entry, text))) {
        entry.setLifetime(entry.createdSeconds - 1, entry.expirySeconds - 1);
      }
    }
    outbox().save(entry, text);
    channels().save(channel);
    channels().markChanged(channel);
  }

  /** Seals what a pending message lacks, and stops it for those who are no longer members. */
  void advance(OutboxEntry entry) {
    Channel channel = entry.channel;
    Group group = channel.getGroup();
    GroupProgress progress = entry.getProgress();
    if (!entry.isPending(clock().getWallSeconds())) {
      // It has expired, unless the clock is corrected, and a new envelope would only use an
      // address.
      return;
    }
    if (channel.isTeam()
        && (isRemoved(group) || (group.isCatchingUp() && !group.followsRoster()))) {
      stopMessage(entry);
      return;
    }
    if (group.announceOnly && !group.isCatchingUp() && entry.getTransmission().sessionId == 0) {
      lists.seal(entry);
    }
    boolean changed = false;
    for (int index : progress.listOutstanding()) {
      GroupMember member = group.members.get(index);
      // A removal that a catch-up reports may be followed by an addition.
      boolean excluded = group.isCatchingUp() ? member.isBlocked(channels()) : !isRecipient(member);
      if (excluded) {
        progress.uncover(index, entry.hasAnyFlag(OutboxEntry.LEFT));
        progress.dropRecipient(index);
        changed = true;
      }
    }
    if (group.isCatchingUp()) {
      // The copies from the backup may be for members that were removed since.
      new ArrayList<>(progress.copies.values()).forEach(outbox()::remove);
    } else {
      changed |= channel.isTeam() && addLearnedRecipients(entry);
      updateCopies(entry);
    }
    if (changed || progress.unsaved) {
      outbox().saveProgress(entry);
    }
  }

  /**
   * Ends a team's message that can reach no further member. Members do not accept one from a
   * removed author, and do not answer the catch-up of one that has left.
   */
  private void stopMessage(OutboxEntry entry) {
    GroupProgress progress = entry.getProgress();
    boolean isRemoved = isRemoved(entry.channel.getGroup());
    if (!isRemoved && entry.hasAnyFlag(OutboxEntry.LEFT)) {
      // It comes from the backup, so it may have arrived, and late receipts still count.
      outbox().finish(entry, OutboxEntry.CANCELLED);
      return;
    }
    for (int index : progress.listOutstanding()) {
      if (isRemoved) {
        progress.markAnswered(index, false);
      } else {
        progress.dropRecipient(index);
      }
    }
    progress.awaitsRoster = false;
    outbox().saveProgress(entry);
  }

  /** A node that has left still shows that membership if its creator then removes it. */
  private static boolean isRemoved(Group team) {
    GroupMember own = team.findMember(GroupMember::isSelf);
    RosterEntry entry = own == null ? null : own.getEntry();
    return team.membership == Contact.Membership.REMOVED
        || (entry != null && entry.kind() == RosterEntry.Kind.REMOVED);
  }

  private void updateCopies(OutboxEntry entry) {
    Channel channel = entry.channel;
    Group group = channel.getGroup();
    GroupProgress progress = entry.getProgress();
    for (OutboxEntry copy : new ArrayList<>(progress.copies.values())) {
      int index = group.findIndex(copy.channel.id);
      if (index < 0
          || !canSendTo(group, group.members.get(index))
          || !group.members.get(index).matches(copy.channel)) {
        outbox().remove(copy);
      }
    }
    for (int index : progress.listOutstanding()) {
      GroupMember member = group.members.get(index);
      Channel contact = notices.findRecipient(channel, member);
      if (canSendTo(group, member)
          && contact != null
          && !progress.copies.containsKey(contact.id)
          && (!progress.isCovered(index)
              || timeouts().getOverdueSeconds(entry, contact) <= clock().getNowSeconds())) {
        sendCopy(entry, index, contact);
      }
    }
  }

  private void sendCopy(OutboxEntry entry, int index, Channel contact) {
    byte[] text = entry.readText(store());
    store().commitIfStagingIsFull();
    if (entry.channel.isTeam()
        ? outbox().reserveSpace(1, text.length)
        : notices.reserveEntry(contact)) {
      entry.getProgress().uncover(index, entry.hasAnyFlag(OutboxEntry.LEFT));
      transmitter.enqueue(createCopy(entry, index, contact), text);
    }
  }

  static OutboxEntry createCopy(OutboxEntry entry, int index, Channel contact) {
    OutboxEntry copy = entry.createCopy(contact);
    GroupProgress progress = entry.getProgress();
    // The copy must not claim to be new to a restored member that an earlier one has reached.
    if (progress.isSent(index)
        || (entry.hasAnyFlag(OutboxEntry.LEFT)
            && (progress.isCovered(index) || entry.getTransmission().loaded))) {
      copy.addInitialFlags(OutboxEntry.SENT);
    }
    return copy;
  }

  /**
   * Adds those who were members when this node was invited, and whose entries have arrived since.
   * Entries of later members can make the roster look complete before that.
   */
  private boolean addLearnedRecipients(OutboxEntry entry) {
    Group team = entry.channel.getGroup();
    GroupProgress progress = entry.getProgress();
    int previousCount = progress.getRecipientCount();
    boolean awaitedRoster = progress.awaitsRoster;
    for (int index = 0; index < team.members.size(); index++) {
      RosterEntry member = team.members.get(index).getEntry();
      if (member != null
          && (awaitedRoster || team.members.get(index).wasUnknownAt(entry.getWrittenSeconds()))
          && isRecipient(team.members.get(index))
          && !progress.isExcluded(team.members.get(index).contactId)
          && !progress.isDropped(index)
          && member.version() <= team.expectedVersion) {
        progress.addRecipient(index);
      }
    }
    progress.awaitsRoster &= !team.isRosterComplete();
    return progress.awaitsRoster != awaitedRoster || progress.getRecipientCount() > previousCount;
  }

  /** What this node wrote before it left still goes out. */
  boolean canSendTo(Group group, GroupMember member) {
    return group.membership != Contact.Membership.REMOVED
        && member.isActive()
        && isRecipient(member);
  }

  private boolean isRecipient(GroupMember member) {
    return member.isRecipient(channels());
  }

  private long takeOrderKey(Channel team) {
    Group group = team.getGroup();
    store().requireSpace(group.getMaxEncodedBytes(0));
    // A lost disk's last message may have followed one from a clock that is ahead.
    long lostKey = TeamOrder.getKeyAfter(identity().restoreSeconds + Packet.MAX_LEAD_SECONDS);
    long latestKey = Math.max(group.lastOrderKey, lostKey);
    for (InboxEntry entry : inbox().entries.select(candidate -> team.equals(candidate.group))) {
      latestKey = Math.max(latestKey, entry.orderKey);
    }
    group.lastOrderKey =
        TeamOrder.selectKey(latestKey, clock().getWallSeconds(), identity().getPublicKey());
    group.save(store(), team);
    return group.lastOrderKey;
  }

  private static @Nullable String findBlockReason(Channel channel, GroupProgress progress) {
    Group group = channel.getGroup();
    if (!group.isActive()) {
      return group.membership == Contact.Membership.LEFT
          ? "this node has left it"
          : "its creator has removed this node";
    }
    if (channel.referral != null) {
      return "accept its invitation first";
    }
    if (group.announceOnly && !group.isOwned()) {
      return "only its creator writes to it";
    }
    return progress.getRecipientCount() == 0 ? "it has no other members" : null;
  }
}
