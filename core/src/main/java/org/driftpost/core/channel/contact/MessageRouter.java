package org.driftpost.core.channel.contact;

import static org.driftpost.core.channel.contact.GroupNotices.ENTRY;
import static org.driftpost.core.channel.contact.GroupNotices.HEADER_REQUEST;
import static org.driftpost.core.channel.contact.GroupNotices.INVENTORY;
import static org.driftpost.core.channel.contact.GroupNotices.LIST_KEY;
import static org.driftpost.core.channel.contact.GroupNotices.LIST_STATUS;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.LossCheck;
import org.driftpost.core.channel.protocol.MessageHandler;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.model.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Passes each message and notice on a contact's channel to its conversation or its handler. One for
 * a group is shown in that group or nowhere, and is acknowledged only once it has had its effect.
 */
public record MessageRouter(
    ChannelContext context,
    MessageHandler messages,
    HeldPackets held,
    Referrals referrals,
    TeamSync teams,
    ListOwner listOwner,
    ListSubscriber subscriber,
    GroupNotices notices,
    LossCheck losses)
    implements ChannelService, PacketHandler {
  /** A pending contact or group. */
  private static final int MAX_ADDED_BYTES = 2048;

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Channel sender = chain.channel;
    if (getGroupId(packet) != 0 && findGroup(sender, packet) == null) {
      subscriber.adoptList(sender, getGroupId(packet));
    }
    Outcome outcome = route(sender, packet);
    Channel channel = findGroup(sender, packet);
    if (channel != null && channel.isTeam() && !channel.suspended && packet.group != null) {
      teams.handleDigest(channel.getGroup(), sender, packet.group.digest());
      groups().requestScan();
    }
    if (outcome != null) {
      if (GroupNotices.isGroupNotice(packet)) {
        releaseHeld();
      }
      return outcome;
    }
    if (!held.add(sender, packet)) {
      return Outcome.DEFERRED;
    }
    if (isListStatus(packet)) {
      if (channel == null) {
        subscriber.answerLostList(sender, getGroupId(packet), packet.body);
      }
      // It matters only until any earlier invitation has expired, so it need not come again.
      return messages.deliver(sender, null, packet);
    }
    long groupId = getGroupId(packet);
    if (groupId != 0 && (channel == null || channel.getGroup().signatureKey.length == 0)) {
      notices.send(
          sender,
          groupId,
          HEADER_REQUEST,
          () -> Fields.toArray(GroupNotices.startNotice(HEADER_REQUEST, groupId)));
    } else if (channel != null && !channel.isTeam() && !channel.getGroup().isOwned()) {
      channel.getGroup().members.get(0).addDueItem(LIST_STATUS);
      groups().requestScan();
    }
    return Outcome.REFUSED;
  }

  /** Stages the effect of each held packet that has become valid. */
  void releaseHeld() {
    // One packet can make an earlier one valid.
    boolean released = true;
    while (released) {
      released = held.release(this::releasePacket);
    }
  }

  private boolean releasePacket(Channel sender, Packet packet) {
    if (predatesAdmission(sender, packet)) {
      boolean isRefused =
          store().reserveSpace(0) && receipts().requestRefusal(sender, packet.messageId);
      if (isRefused) {
        channels().save(sender);
      }
      return isRefused;
    }
    Outcome outcome = store().reserveSpace(0) ? route(sender, packet) : null;
    if (outcome != null) {
      channels().save(sender);
    }
    return outcome != null && outcome != Outcome.DEFERRED;
  }

  /**
   * A message from before its author was added again has ended as refused, if the author knew. One
   * with this node's digest was sealed after the addition, whatever the clocks say.
   */
  private boolean predatesAdmission(Channel sender, Packet packet) {
    Channel channel = findGroup(sender, packet);
    if (channel == null
        || packet.group == null
        || packet.group.digest() == channel.getGroup().computeDigest()) {
      return false;
    }
    GroupMember member = channel.getGroup().findByDevice(sender);
    RosterEntry entry = member == null ? null : member.getEntry();
    return entry != null
        && entry.isActive()
        && entry.namedVersion() != 0
        && packet.createdSeconds < Group.getVersionSeconds(entry.version())
        && inbox().find(sender, packet.messageId) == null;
  }

  /** Returns null, with nothing changed, if the packet is not valid yet. */
  private @Nullable Outcome route(Channel sender, Packet packet) {
    Channel channel = findGroup(sender, packet);
    if (channel != null && channel.suspended) {
      return null;
    }
    if ((inbox().find(sender, packet.messageId) != null
            || inbox().hasShown(sender.getDeviceHash(), packet.getFirstId()))
        && getGroupId(packet) != 0
        && !isListStatus(packet)) {
      // Only the receipt is missing. A sequence number is the list's, and not the contact's.
      packet.sequence = 0;
      packet.stream = 0;
      return messages.deliver(sender, null, packet);
    }
    if (packet.group != null) {
      return channel != null && mayWrite(sender, channel, packet)
          ? deliver(sender, channel, packet)
          : null;
    }
    if (GroupNotices.isGroupNotice(packet)) {
      return routeGroupNotice(sender, channel, packet);
    }
    if (sender.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)) {
      return null;
    }
    boolean isNewNotice =
        packet.kind == Packet.Kind.NOTICE && inbox().find(sender, packet.messageId) == null;
    if (isNewNotice && !store().reserveSpace(MAX_ADDED_BYTES)) {
      return Outcome.DEFERRED;
    }
    Outcome outcome = messages.deliver(sender, null, packet);
    // A repeated notice only asks the owner again, so a restored node applies one that it refuses.
    if (isNewNotice
        && outcome != Outcome.DEFERRED
        && !losses.applyNotice(sender, packet.body)
        && !referrals.applyNotice(sender, packet.body)) {
      context.counters().add(Counter.PROTOCOL_ERRORS, 1);
    }
    return outcome;
  }

  private Outcome deliver(Channel sender, Channel channel, Packet packet) {
    if (channel.isTeam()) {
      packet.stream = 0;
      packet.sequence = 0;
      return messages.deliver(sender, channel, packet);
    }
    Outcome outcome = messages.deliver(sender, channel, packet);
    channels().save(channel);
    return outcome;
  }

  /**
   * A group's notice changes nothing when it is repeated, so it is applied also after a restore.
   */
  private @Nullable Outcome routeGroupNotice(
      Channel sender, @Nullable Channel known, Packet packet) {
    int code = packet.body[0];
    boolean isListNotice = code == LIST_KEY || code == LIST_STATUS;
    if ((code == ENTRY && (known == null || known.getGroup().signatureKey.length == 0))
        || (code == INVENTORY
            && (known == null || TeamSync.mayBecomePeer(known.getGroup(), sender)))
        || (code == LIST_STATUS && known == null)
        || (isListNotice && sender.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED))) {
      return null;
    }
    if (!store()
        .reserveSpace(
            MAX_ADDED_BYTES + (known == null ? 0 : known.getGroup().getMaxEncodedBytes(1)))) {
      return Outcome.DEFERRED;
    }
    try {
      ByteBuffer input = ByteBuffer.wrap(packet.body, 1, packet.body.length - 1);
      long id = input.getLong();
      if (known == null ? !isListNotice : known.isTeam()) {
        teams.handleNotice(sender, known, code, id, input);
      } else if (known != null && known.getGroup().isOwned()) {
        listOwner.handleNotice(sender, known, code, input);
      } else if (code == LIST_KEY) {
        subscriber.handleKey(sender, known, id, input);
      } else if (known != null && code == LIST_STATUS) {
        subscriber.handleStatus(sender, known, input);
      }
    } catch (BufferUnderflowException malformed) {
      context.counters().add(Counter.PROTOCOL_ERRORS, 1);
    }
    groups().requestScan();
    Channel channel = findGroup(sender, packet);
    return channel == null || channel.getGroup().save(store(), channel)
        ? messages.deliver(sender, null, packet)
        : Outcome.DEFERRED;
  }

  /** What a member wrote before this node learned that it has left is still shown. */
  private static boolean mayWrite(Channel sender, Channel channel, Packet packet) {
    Group group = channel.getGroup();
    if (group.rejoinPending && channel.referral != null) {
      return false;
    }
    if (group.announceOnly) {
      return group.ownerId == sender.id
          && group.membership != Contact.Membership.LEFT
          && !sender.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED);
    }
    GroupMember member = group.findByDevice(sender);
    RosterEntry entry = member == null ? null : member.getEntry();
    return group.isActive()
        && member != null
        && sender.session.peerStaticKey != null
        && (member.isActive()
            || (entry != null
                && entry.isLeave()
                && packet.createdSeconds - packet.maxSenderLeadSeconds <= member.term));
  }

  private @Nullable Channel findGroup(Channel sender, Packet packet) {
    long groupId = getGroupId(packet);
    return groupId == 0 ? null : groups().find(groupId, sender);
  }

  private static boolean isListStatus(Packet packet) {
    return GroupNotices.isGroupNotice(packet) && packet.body[0] == LIST_STATUS;
  }

  /** Returns 0 unless the packet is for a group. */
  private static long getGroupId(Packet packet) {
    if (packet.group != null) {
      return packet.group.groupId();
    }
    return GroupNotices.isGroupNotice(packet) ? Pack.bigEndianToLong(packet.body, 1) : 0;
  }
}
