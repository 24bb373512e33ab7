package org.driftpost.core.channel.contact;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction.Kind;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;

/**
 * Makes one contact of two that have the same device. The duplicate's ID, names, messages and
 * memberships pass to the primary. Every method only stages, apart from a full commit.
 */
public record ContactMerger(ChannelContext context, Transmitter transmitter)
    implements ChannelService {

  /**
   * Merges every other contact with the device of {@code primary} into it, if {@link #canMerge}.
   */
  void mergeDuplicates(Channel primary) {
    for (Channel other : channels().listDuplicates(primary)) {
      if (canMerge(other, primary)) {
        moveContent(other, primary);
        removeDuplicate(other, primary);
      }
    }
  }

  /** As {@link #mergeDuplicates}, but lists the contact under the duplicate's name. */
  void mergeKeepingNames(Channel primary) {
    String name = primary.name;
    for (Channel other : channels().listDuplicates(primary)) {
      name = canMerge(other, primary) ? other.name : name;
    }
    mergeDuplicates(primary);
    if (!name.equals(primary.name)) {
      channels().renameKeepingName(primary, name);
    }
  }

  /**
   * Takes the numbers of an ended session from the sent messages of {@code contact}, so that an
   * interrupted {@link #mergeKeepingSession} can tell them from those that it has moved.
   */
  void clearNumbers(Channel contact) {
    for (OutboxEntry entry : listEntries(contact)) {
      if (entry.sequence > 0) {
        store().prepareRewrite();
        if (entry.isListed()) {
          entry.clearNumber();
          outbox().save(entry, entry.readText(store()));
        } else {
          outbox().remove(entry);
        }
      }
    }
  }

  /**
   * Merges {@code duplicate} into {@code primary}, which has only its static key and has had {@link
   * #clearNumbers}, and goes on with the duplicate's session and name. The device notices no
   * change. Only the last commit moves the session, and a repeated call finishes an interrupted
   * one.
   */
  void mergeKeepingSession(Channel duplicate, Channel primary) {
    String name = duplicate.name;
    for (Channel other : channels().listDuplicates(duplicate)) {
      if (other.primaryId == duplicate.id) {
        other.setPrimaryId(primary.id);
        channels().save(other);
      }
    }
    moveContent(duplicate, primary, true);
    store().prepareRewrite();
    primary.receiveOrder.continueOrder(duplicate.receiveOrder);
    primary.continueSession(duplicate);
    removeDuplicate(duplicate, primary);
    channels().renameKeepingName(primary, name);
    channels().save(primary);
    channels().markerCandidates.add(primary);
    channels().markRekeyed(primary);
  }

  /** A contact whose device is unconfirmed may be another person, and stays separate. */
  private static boolean canMerge(Channel duplicate, Channel primary) {
    return duplicate.isContact()
        && !duplicate.hasRestriction(Kind.UNCONFIRMED)
        && !primary.hasRestriction(Kind.UNCONFIRMED);
  }

  /** Ends each channel on which an invitation is to reconnect {@code contact}. */
  void cancelReconnections(Channel contact) {
    for (Channel other : channels().listDuplicates(contact)) {
      if (!other.isContact()) {
        cancelReconnection(other);
      }
    }
  }

  void cancelReconnection(Channel reconnection) {
    transmitter.withdrawInitiation(reconnection);
    reconnection.setPrimaryId(0);
    reconnection.setLabel("");
    channels().remove(reconnection, null, null);
  }

  /** Changes no key, so both contacts still work if a crash interrupts it. */
  void moveContent(Channel duplicate, Channel primary) {
    moveContent(duplicate, primary, false);
  }

  private void moveContent(Channel duplicate, Channel primary, boolean keepsSession) {
    new InboxMerger(context).moveMessages(duplicate, primary, keepsSession);
    if (keepsSession) {
      continueSentMessages(duplicate, primary);
    } else {
      moveSentMessages(duplicate, primary);
    }
    outbox().moveAcknowledgments(duplicate, primary);
    context.drafts().moveDraft(duplicate, primary);
    for (Channel channel : groups().getAll()) {
      if (moveMembership(channel.getGroup(), duplicate, primary)) {
        store().commitIfStagingIsFull();
        channel.getGroup().save(store(), channel);
        channels().markChanged(channel);
      }
    }
    groups().requestScan();
    channels().requestResendScan(primary);
  }

  /** A message keeps its number if the device may know its stream, and no other has that stream. */
  private void moveSentMessages(Channel duplicate, Channel primary) {
    List<OutboxEntry> moved = listEntries(duplicate);
    Set<Long> movedStreams =
        moved.stream()
            .filter(entry -> entry.sequence > 0)
            .map(entry -> entry.stream)
            .collect(Collectors.toSet());
    boolean isNewDevice = primary.deviceHistory.endsWithOtherDevice(duplicate.getDeviceHash());
    List<OutboxEntry> conflicting = listEntries(primary);
    conflicting.removeIf(
        entry -> entry.sequence == 0 || !(isNewDevice || movedStreams.contains(entry.stream)));
    boolean keepsNumbers =
        moved.stream().anyMatch(entry -> entry.sequence > 0 && entry.hasEverLeft())
            && (isNewDevice || (hasPendingMessage(moved) && !hasPendingMessage(conflicting)));
    if (keepsNumbers) {
      primary.sendOrder.continueOrder(duplicate.sendOrder, clock().getNowSeconds(), random());
      channels().save(primary);
      moveEntries(conflicting, primary, false);
    }
    moveEntries(moved, primary, keepsNumbers);
    duplicate.pendingMessages.clear();
  }

  /** The pending messages of {@code primary} follow those of the duplicate in its stream. */
  private void continueSentMessages(Channel duplicate, Channel primary) {
    List<OutboxEntry> unnumbered = listEntries(primary);
    unnumbered.removeIf(
        entry -> entry.sequence > 0 || !entry.isListed() || !outbox().isPending(entry));
    primary.sendOrder.copyOrder(duplicate.sendOrder);
    moveEntries(listEntries(duplicate), primary, true);
    for (OutboxEntry entry : unnumbered) {
      store().prepareRewrite();
      outbox().moveEntry(entry, primary, false);
      // The duplicate has the session until the last commit, and must not reuse that number.
      duplicate.sendOrder.copyOrder(primary.sendOrder);
      channels().save(duplicate);
    }
    duplicate.pendingMessages.clear();
  }

  private boolean hasPendingMessage(List<OutboxEntry> entries) {
    return entries.stream().anyMatch(entry -> entry.isListed() && outbox().isPending(entry));
  }

  private void moveEntries(List<OutboxEntry> entries, Channel primary, boolean keepsNumbers) {
    for (OutboxEntry entry : entries) {
      store().prepareRewrite();
      boolean closesGap =
          entry.isTombstone() || (entry.isCancellation() && outbox().isPending(entry));
      if (entry.isListed() || entry.isReferral() || (keepsNumbers && closesGap)) {
        outbox().moveEntry(entry, primary, keepsNumbers);
      } else {
        // A group sends its copies and notices again, and a cancelled message its cancellation.
        outbox().remove(entry);
      }
    }
  }

  private List<OutboxEntry> listEntries(Channel contact) {
    return outbox().entries.select(entry -> entry.channel.equals(contact));
  }

  void removeDuplicate(Channel duplicate, Channel primary) {
    channels().merge(duplicate, primary);
    identity().requestErasure();
  }

  /**
   * Returns whether it changed the group. Of a list's two members, one keeps the removed duplicate
   * as its contact, and so ends.
   */
  private static boolean moveMembership(Group group, Channel duplicate, Channel primary) {
    List<GroupMember> members = group.members;
    int primaryIndex = group.findIndex(primary.id);
    if (group.announceOnly && group.isOwned() && primaryIndex >= 0) {
      int duplicateIndex = group.findIndex(duplicate.id);
      if (members.get(primaryIndex).isActive()
          || duplicateIndex < 0
          || !members.get(duplicateIndex).isActive()) {
        return false;
      }
      members.get(primaryIndex).contactId = duplicate.id;
      members.get(duplicateIndex).contactId = primary.id;
      return true;
    }
    boolean changed = false;
    for (GroupMember member : members) {
      if (member.contactId == duplicate.id) {
        member.contactId = primary.id;
        changed = true;
      }
    }
    if (group.ownerId == duplicate.id) {
      group.ownerId = primary.id;
    }
    return changed;
  }
}
