package org.driftpost.core.channel.contact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.StaticKeys;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Stages what a group's creator says about it. A new group awaits the owner's acceptance. */
public final class GroupNoticeHandler {
  /** Present and former members of a team. */
  private static final int MAX_MEMBER_INDEXES = 256;

  /** The team's record, and six pending contacts. */
  static final int MAX_STAGED_BYTES = MAX_MEMBER_INDEXES * Group.MEMBER_BYTES + 6 * 512;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Identity identity;
  private final Channels channels;
  private final Referrals referrals;

  public GroupNoticeHandler(
      ChannelStore store,
      NodeClock clock,
      Identity identity,
      Channels channels,
      Referrals referrals) {
    this.store = store;
    this.clock = clock;
    this.identity = identity;
    this.channels = channels;
    this.referrals = referrals;
  }

  /** Returns false if the notice is invalid. */
  boolean applyNotice(Channel sender, Packet packet) {
    Channel channel = null;
    try {
      ByteBuffer input = ByteBuffer.wrap(packet.body);
      int type = input.get();
      int tag = input.getInt();
      String name = ContactNames.normalize(Fields.getString(input));
      channel = findGroup(sender, tag);
      if (channel == null
          && type != GroupNotices.TEAM_REMOVAL
          && tag != 0
          && ContactNames.isValid(name)) {
        channel = addGroup(sender, name, new Group(type == GroupNotices.LIST_KEY, sender.id, tag));
      }
      if (channel == null || channel.getGroup().announceOnly != (type == GroupNotices.LIST_KEY)) {
        return type == GroupNotices.TEAM_REMOVAL;
      }
      switch (type) {
        case GroupNotices.LIST_KEY -> addListKey(channel, input, packet.createdSeconds);
        case GroupNotices.TEAM_ADDITION -> addMembers(channel.getGroup(), sender, input);
        default -> removeMember(channel.getGroup(), Fields.getBytes(input, Fields.KEY_BYTES));
      }
      return true;
    } catch (BufferUnderflowException malformed) {
      return false;
    } finally {
      // A truncated notice has added the members before the cut.
      if (channel != null) {
        channels.save(channel);
        channel.getGroup().save(store, channel);
        channels.markRekeyed(channel);
      }
    }
  }

  private @Nullable Channel findGroup(Channel owner, int tag) {
    for (Channel channel : channels.getAll()) {
      if (channel.group != null && channel.group.ownerId == owner.id && channel.group.tag == tag) {
        return channel;
      }
    }
    return null;
  }

  private @Nullable Channel addGroup(Channel owner, String name, Group group) {
    Channel channel = referrals.addPending(owner, name, new byte[0]);
    if (channel != null) {
      channel.group = group;
      group.addMember(owner.id);
    }
    return channel;
  }

  private void addListKey(Channel channel, ByteBuffer input, long issuedSeconds) {
    int keyId = input.getInt();
    byte[] publicKey = Fields.getBytes(input, Ed25519.KEY_BYTES);
    KeyChain keys = KeyChain.decode(input);
    Group list = channel.getGroup();
    list.signatureKey = publicKey;
    channel.session.addReceiveChain(ReceiveChain.Kind.LIST, keyId, keys);
    for (ReceiveChain chain : channel.session.receiveChains) {
      // Notices may arrive in any order, and the later one names the key that is in use.
      if (chain.sessionId == keyId
          ? issuedSeconds < list.keyIssuedSeconds && keyId != list.keyId
          : issuedSeconds > list.keyIssuedSeconds) {
        chain.endAfter(Epochs.getEpoch(clock.getNowSeconds()) + 1);
      }
    }
    if (issuedSeconds >= list.keyIssuedSeconds) {
      list.keyIssuedSeconds = issuedSeconds;
      list.keyId = keyId;
    }
  }

  /** Each unknown member becomes an introduction, with a secret that both of the pair derive. */
  private void addMembers(Group team, Channel creator, ByteBuffer input) {
    byte[] secret = Fields.getBytes(input, Fields.KEY_BYTES);
    int firstEpoch = Fields.getUnsignedShort(input);
    byte[] ownKey = identity.getPublicKey();
    while (input.hasRemaining() && team.members.size() < MAX_MEMBER_INDEXES) {
      byte[] key = Fields.getBytes(input, Fields.KEY_BYTES);
      int zone = Fields.getUnsignedShort(input);
      String name = Fields.getString(input);
      if (referrals.findKnown(key) == null) {
        boolean initiates = StaticKeys.isLower(ownKey, key);
        byte[] pairSecret =
            Kdf.derive(
                secret, "driftpost team pair", initiates ? ownKey : key, initiates ? key : ownKey);
        Notice.Type type =
            initiates
                ? Notice.Type.INTRODUCTION_TO_INITIATOR
                : Notice.Type.INTRODUCTION_TO_RESPONDER;
        referrals.applyNotice(
            creator,
            new Notice(
                    type,
                    new Invitation(key, pairSecret, zone, firstEpoch, 0),
                    name,
                    Fields.NO_LONGS)
                .encode());
      }
      Channel member = referrals.findKnown(key);
      if (member != null) {
        team.addMember(member.id);
      }
    }
  }

  private void removeMember(Group team, byte[] staticKey) {
    Channel removed = referrals.findKnown(staticKey);
    boolean isOwnKey = Arrays.equals(staticKey, identity.getPublicKey());
    for (Group.Member member : team.members) {
      if (isOwnKey || (removed != null && member.contactId == removed.id)) {
        member.contactId = 0;
      }
    }
  }
}
