package org.driftpost.core.channel.contact;

import static org.driftpost.core.channel.contact.GroupNotices.HEADER_REQUEST;
import static org.driftpost.core.channel.contact.GroupNotices.INVITATION;
import static org.driftpost.core.channel.contact.GroupNotices.LIST_KEY;
import static org.driftpost.core.channel.contact.GroupNotices.LIST_STATUS;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/** The members and the key of a list that this node created. The caller saves the group. */
public record ListOwner(ChannelContext context, GroupNotices notices) implements ChannelService {

  /** Identifies the device of a contact; 0 if it must not be given a key now. */
  static int computeDeviceHash(@Nullable Channel contact) {
    return contact == null || contact.session.rootKey == null
        ? 0
        : (int) Fields.hash64(contact.session.rootKey) | 1;
  }

  void setMembers(Channel channel, Set<Channel> contacts) {
    Group list = channel.getGroup();
    Set<Channel> added = new LinkedHashSet<>(contacts);
    list.members.forEach(member -> added.remove(channels().find(member.contactId)));
    added.forEach(contact -> list.addMember(contact.id).setActive(false));
    for (GroupMember member : list.members) {
      boolean selected = contacts.contains(channels().find(member.contactId));
      if (selected && !member.isActive()) {
        admit(list, member);
        member.startSequence = channel.sendOrder.lastSequence;
      } else if (!selected && member.isActive()) {
        remove(list, member);
      }
    }
  }

  /** Drops the key if a device has it that is no longer a member's, and marks what is due. */
  void updateMembers(Channel channel) {
    Group list = channel.getGroup();
    for (GroupMember member : list.members) {
      Channel contact = channels().find(member.contactId);
      if (contact == null || contact.removed) {
        member.setActive(false);
        member.removeDueItems(item -> true);
      }
      if (member.term == 0 && member.isActive()) {
        // Release 0.2.0 added it.
        member.term = list.takeVersion(clock().getNowSeconds(), random());
      }
      boolean cutOff =
          member.deviceHash != 0
              && member.deviceHash != computeDeviceHash(notices.findRecipient(channel, member));

      if (cutOff || (member.deviceHash != 0 && (!member.isActive() || list.sendChain == null))) {
        dropKey(channel);
      }
      if (contact != null && member.detectDataLoss(contact.session)) {
        uncover(channel, member);
        if (contact.deviceHistory.getStartSeconds() >= Group.getVersionSeconds(member.term)) {
          // It has a new device, which misses none of the messages to the earlier one.
          member.startSequence = channel.sendOrder.lastSequence;
        }
        repeatNotices(list, member);
        outbox().forgetCancellations(channel);
      }
      if (list.takeQuestion(member, INVITATION, clock().getNowSeconds())) {
        // A notice without a key is answered with a status.
        notices.repeat(list, member, INVITATION);
      }
      if (contact != null && member.zones != contact.zones.peer) {
        if (member.zones != Zones.UNKNOWN && !Zones.coversAll(member.zones, contact.zones.peer)) {
          uncover(channel, member);
        }
        member.zones = contact.zones.peer;
      }
    }
    distributeKey(channel);
  }

  /** Returns the key for the next message, which is new if the last one was dropped. */
  SendChain requireKey(Channel channel) {
    Group list = channel.getGroup();
    if (list.sendChain == null) {
      int firstEpoch = Epochs.getEpoch(clock().getConfirmedSeconds()) - 1;
      list.sendChain =
          new SendChain(
              KeyChain.createRatcheted(
                  random().nextBytes(Fields.KEY_BYTES), "driftpost list", firstEpoch));
      list.keyId = random().nextInt(Integer.MAX_VALUE);
      list.keyVersion = list.takeVersion(clock().getNowSeconds(), random());
      list.members.forEach(member -> member.firstEpoch = 0);
      distributeKey(channel);
    }
    return Objects.requireNonNull(list.sendChain);
  }

  byte[] encodeItem(Channel channel, GroupMember member, int item) {
    Group list = channel.getGroup();
    if (item == LIST_STATUS) {
      return ListSubscriber.encodeStatus(list, member.term, true);
    }
    ByteBuffer output = GroupNotices.startNotice(LIST_KEY, list.id).putLong(member.term);
    GroupNotices.putName(output, channel.name);
    output.put(Ed25519.generatePublicKey(list.signatureKey));
    output.putLong(channel.sendOrder.stream);
    output.putInt(Math.min(member.startSequence, channel.sendOrder.lastSequence));
    SendChain chain = item < 0 ? list.sendChain : null;
    output.putLong(chain == null ? 0 : list.keyVersion);
    if (chain != null) {
      chain
          .keys
          .copyFrom(Math.max(member.firstEpoch, chain.keys.getFirstEpoch()))
          .encode(output.putInt(list.keyId));
    }
    Fields.putLongList(output, selectEndedTerms(list, (output.remaining() - 1) / Long.BYTES));
    return Fields.toArray(output);
  }

  void handleNotice(Channel sender, Channel channel, int code, ByteBuffer input) {
    GroupMember member = channel.getGroup().findByDevice(sender);
    if (code == LIST_STATUS) {
      handleStatus(sender, channel, member, input);
    } else if (code == HEADER_REQUEST && member != null && member.getDueItems().length == 0) {
      repeatNotices(channel.getGroup(), member);
    }
  }

  /** Applies a member's leave, and what it remembers of removals that a restore has undone. */
  private void handleStatus(
      Channel sender, Channel channel, @Nullable GroupMember known, ByteBuffer input) {
    Group list = channel.getGroup();
    long term = input.getLong();
    boolean ended = input.get() != 0;
    LongHashSet endedTerms = LongHashSet.from(Fields.getLongList(input));
    GroupMember reporter = known != null || ended ? known : bindMember(list, sender, term);
    if (reporter == null) {
      if (!ended) {
        notices.send(
            sender, list.id, LIST_STATUS, () -> ListSubscriber.encodeStatus(list, term, true));
      }
      return;
    }
    for (GroupMember member : list.members) {
      if (!reporter.answered && member.isActive() && endedTerms.contains(member.term)) {
        remove(list, member);
      }
    }
    reporter.answered = true;
    // A member of release 0.2.0 does not know its term.
    if (ended && (term >= reporter.term || term == 0)) {
      reporter.setActive(false);
      reporter.removeDueItems(item -> true);
    } else if (!ended && !reporter.isActive()) {
      remove(list, reporter);
    }
    reporter.term = Math.max(reporter.term, term);
    channels().markChanged(channel);
  }

  /**
   * Finds a member by its term, which only that member was told, if a restore has left its contact
   * with an unanswered invitation. Returns it with {@code sender} as its contact, or null.
   */
  private @Nullable GroupMember bindMember(Group list, Channel sender, long term) {
    GroupMember member = list.findMember(other -> other.isActive() && other.term == term);
    Channel contact = member == null ? null : channels().find(member.contactId);
    if (member == null
        || contact == null
        || !ContactManager.hasInvitation(contact)
        || contact.replacedKeyHashes.length > 0) {
      return null;
    }
    member.contactId = sender.id;
    return member;
  }

  private void admit(Group list, GroupMember member) {
    member.setActive(true);
    member.term = Math.max(member.term + 1, list.takeVersion(clock().getNowSeconds(), random()));
    member.removeDueItems(item -> true);
    notices.repeat(list, member, INVITATION);
    SendChain chain = list.sendChain;
    if (chain != null) {
      // Today's key would open today's earlier messages. Until tomorrow it gets copies instead.
      int epoch = chain.getEpoch(clock().getNowSeconds());
      member.firstEpoch = chain.getCount(AddressSpace.pack(epoch, 0)) == 0 ? epoch : epoch + 1;
    }
  }

  private void remove(Group list, GroupMember member) {
    member.setActive(false);
    member.removeDueItems(item -> true);
    // A pending status may end an earlier term.
    notices.repeat(list, member, LIST_STATUS);
  }

  private void repeatNotices(Group list, GroupMember member) {
    notices.repeat(
        list,
        member,
        !member.isActive() ? LIST_STATUS : member.deviceHash != 0 ? list.getKeyItem() : INVITATION);
  }

  /** The record must name each device before that device can have the key. */
  private void distributeKey(Channel channel) {
    Group list = channel.getGroup();
    for (GroupMember member : list.members) {
      if (list.sendChain != null && member.isActive() && member.deviceHash == 0) {
        member.deviceHash = computeDeviceHash(notices.findRecipient(channel, member));
        if (member.deviceHash != 0) {
          member.removeDueItems(item -> true);
          member.addDueItem(list.getKeyItem());
        }
      }
    }
  }

  /** Each message that has not left is sealed again, so that the old key does not open it. */
  private void dropKey(Channel channel) {
    Group list = channel.getGroup();
    list.sendChain = null;
    for (OutboxEntry entry : channel.pendingMessages) {
      if (outbox().isPending(entry)
          && !entry.hasAnyFlag(OutboxEntry.LEFT)
          && entry.getTransmission().addresses.size() > 0) {
        outbox().forgetEnvelopes(entry);
      }
    }
    for (GroupMember member : list.members) {
      Channel contact = channels().find(member.contactId);
      if (contact != null && member.isDue(list.getKeyItem())) {
        member.removeDueItems(item -> item < 0);
        // A pending notice with the old key may be the member's only invitation, and may not
        // arrive.
        member.addDueItem(INVITATION);
        // That notice is not repeated, so it covers only the messages that expire no later.
        OutboxEntry notice = notices.findPending(contact, list.id, list.getKeyItem());
        uncover(channel, member, notice == null ? 0 : notice.expirySeconds);
      }
      member.deviceHash = 0;
    }
  }

  private void uncover(Channel channel, GroupMember member) {
    uncover(channel, member, 0);
  }

  /** Makes the member need a copy of each message that expires after {@code limitSeconds}. */
  private void uncover(Channel channel, GroupMember member, long limitSeconds) {
    int index = channel.getGroup().members.indexOf(member);
    for (OutboxEntry entry : channel.pendingMessages) {
      if (outbox().isPending(entry)
          && entry.expirySeconds > limitSeconds
          && entry.getProgress().isCovered(index)) {
        entry.getProgress().uncover(index, entry.hasAnyFlag(OutboxEntry.LEFT));
        outbox().saveProgress(entry);
      }
    }
  }

  /** Each member gets a random part, so that together they remember more than one notice holds. */
  private long[] selectEndedTerms(Group list, int maxCount) {
    long[] terms =
        list.members.stream()
            .filter(member -> !member.isActive() && member.term != 0)
            .mapToLong(member -> member.term)
            .toArray();
    int start = random().nextInt(terms.length + 1);
    long[] selected = new long[Math.min(maxCount, terms.length)];
    Arrays.setAll(selected, index -> terms[(start + index) % terms.length]);
    return selected;
  }
}
