package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.MessageHandler;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/** This node's membership of other nodes' lists, and their messages. The caller saves the group. */
public record ListSubscriber(
    ChannelContext context, Referrals referrals, GroupNotices notices, MessageHandler messages)
    implements ChannelService, PacketHandler {
  /** What one status notice holds. */
  private static final int MAX_ENDED_TERMS = 26;

  /** Any member can seal a packet on the chain, so an unsigned one must not retire its address. */
  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Group list = chain.channel.group;
    Channel owner = list == null ? null : channels().find(list.ownerId);
    if (list == null
        || owner == null
        || !owner.isOpen()
        || !packet.kind.hasMessageId()
        || packet.signature == null) {
      return Outcome.DEFERRED;
    }
    byte[] content = ListSender.encodeContent(list, packet);
    byte[] digest =
        ListSender.computeSignedDigest(
            content, (int) chain.sessionId, packet.envelopeEpoch, packet.envelopeIndex);
    if (!Ed25519.verify(list.signatureKey, digest, packet.signature)) {
      return Outcome.DEFERRED;
    }
    // The signature covers no option.
    packet.messageId = Fields.hash64(content);
    packet.previousEpochCount = Packet.UNKNOWN_COUNT;
    packet.sealedSeconds = packet.createdSeconds;
    packet.recipientInstance = 0;
    Outcome outcome = messages.deliver(owner, chain.channel, packet);
    if (outcome != Outcome.DEFERRED) {
      channels().save(owner);
    }
    return outcome;
  }

  /**
   * Gives {@code sender} the list if its owner is a removed contact with the same device, whose
   * block an invitation has overridden. The scan saves the group.
   */
  void adoptList(Channel sender, long listId) {
    byte[] key = sender.session.peerStaticKey;
    for (Channel channel : groups().getAll()) {
      Group list = channel.getGroup();
      Channel owner = list.announceOnly && list.id == listId ? channels().find(list.ownerId) : null;
      if (key != null && owner != null && owner.blocksDevice(key)) {
        list.ownerId = sender.id;
        getOwner(list).contactId = sender.id;
        channels().markChanged(channel);
        groups().requestScan();
        return;
      }
    }
  }

  /** Tells an owner that has restored a backup what it may have forgotten. */
  void markDueItems(Group list) {
    Channel owner = channels().find(list.ownerId);
    if (owner != null && getOwner(list).detectDataLoss(owner.session)) {
      reportStatus(list);
    }
  }

  /** The leave also ends each term that a restore has lost. */
  void leave(Group list) {
    GroupMember owner = getOwner(list);
    if (owner.term != 0) {
      owner.term = Math.max(owner.term, Group.getFirstVersion(identity().restoreSeconds));
    }
    reportStatus(list);
  }

  private void reportStatus(Group list) {
    notices.repeat(list, getOwner(list), GroupNotices.LIST_STATUS);
  }

  byte[] encodeItem(Channel channel, GroupMember owner, int item) {
    return encodeStatus(channel.getGroup(), owner.term, !channel.getGroup().isActive());
  }

  static byte[] encodeStatus(Group list, long term, boolean ended) {
    ByteBuffer output = GroupNotices.startNotice(GroupNotices.LIST_STATUS, list.id);
    Fields.putLongList(output.putLong(term).put((byte) (ended ? 1 : 0)), list.endedTerms);
    return Fields.toArray(output);
  }

  /** Applies an invitation or a key. {@code known} is null if the list is new to this node. */
  void handleKey(Channel sender, @Nullable Channel known, long id, ByteBuffer input) {
    long term = input.getLong();
    String name = GroupNotices.toValidName(Fields.getString(input), "list");
    byte[] signatureKey = Fields.getBytes(input, Ed25519.KEY_BYTES);
    long stream = input.getLong() & Generations.MAX;
    int lastSequence = input.getInt() & Packet.MAX_SEQUENCE;
    long keyVersion = input.getLong();
    int keyId = keyVersion == 0 ? 0 : input.getInt();
    KeyChain keys = keyVersion == 0 ? null : KeyChain.decode(input);
    long[] endedTerms = Fields.getLongList(input);
    Channel channel =
        known != null ? known : referrals.addGroup(sender, name, new Group(true, sender.id, id, 0));
    if (channel == null) {
      return;
    }
    Group list = channel.getGroup();
    GroupMember owner = getOwner(list);
    if (!list.isActive() && term <= owner.term) {
      owner.addDueItem(GroupNotices.LIST_STATUS);
      return;
    }
    if (known == null || !list.isActive() || (term > owner.term && owner.term != 0)) {
      // The messages from before this membership are not missing.

      channel.receiveOrder.startAfter(stream, lastSequence);
    }
    referrals.setMembership(channel, Contact.Membership.ACTIVE, sender, name);
    owner.term = Math.max(owner.term, term);
    list.signatureKey = signatureKey;
    list.endedTerms =
        LongStream.concat(Arrays.stream(endedTerms), Arrays.stream(list.endedTerms))
            .distinct()
            .limit(MAX_ENDED_TERMS)
            .toArray();
    if (keys != null) {
      addKey(channel, keyVersion, keyId, keys);
    } else {
      reportStatus(list);
    }
    channels().save(channel);
  }

  /**
   * Ends the membership that {@code status} reports for a list that this node does not know. Only a
   * member sends an unended status, so this node is the owner, and a restore has lost the list.
   */
  void answerLostList(Channel sender, long listId, byte[] status) {
    ByteBuffer input = ByteBuffer.wrap(status);
    int termOffset = 1 + Long.BYTES;
    if (status.length > termOffset + Long.BYTES && input.get(termOffset + Long.BYTES) == 0) {
      notices.send(
          sender,
          listId,
          GroupNotices.LIST_STATUS,
          () -> encodeStatus(new Group(true, 0, listId, 0), input.getLong(termOffset), true));
    }
  }

  /** Applies this node's removal. */
  void handleStatus(Channel sender, Channel channel, ByteBuffer input) {
    GroupMember owner = getOwner(channel.getGroup());
    long term = input.getLong();
    if (term >= owner.term) {
      owner.term = term;
      if (channel.getGroup().isActive()) {
        referrals.setMembership(channel, Contact.Membership.REMOVED, sender, "");
        // The owner may have restored a backup since, without asking this node.
        reportStatus(channel.getGroup());
      }
    }
  }

  /** Notices may arrive in any order, and the highest version is the key that is in use. */
  private void addKey(Channel channel, long keyVersion, int keyId, KeyChain keys) {
    Group list = channel.getGroup();
    channel.session.addReceiveChain(ReceiveChain.Kind.LIST, keyId, keys);
    if (keyVersion >= list.keyVersion) {
      list.keyVersion = keyVersion;
      list.keyId = keyId;
    }
    for (ReceiveChain chain : channel.session.receiveChains) {
      if (chain.sessionId != list.keyId) {
        chain.endAfter(Epochs.getEpoch(clock().getNowSeconds()) + 1);
      }
    }
    channels().markRekeyed(channel);
  }

  private static GroupMember getOwner(Group list) {
    return list.members.get(0);
  }
}
