package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * A team or an announcement list, and the codec of its {@code GROUP} record. Its {@link Channel}
 * gives it a name and a conversation, and at a list's member also holds the list's receive chains.
 */
final class Group {
  private static final int VERSION = 1;
  private static final int MAX_FIXED_BYTES = 256;
  static final int MEMBER_BYTES = 8 + 4 + 4;

  /** A contact in the group. The last two fields concern a list's owner. */
  static final class Member {
    /** 0 once it is removed: members keep their indexes, by which receipts are counted. */
    long contactId;

    /** Identifies the device that was given the current key, or is 0. */
    int deviceHash;

    /** When that device was last sent the key; {@link Epochs#NEVER} once it has confirmed it. */
    long keySentSeconds;

    Member(long contactId) {
      this.contactId = contactId;
    }
  }

  final boolean announceOnly;

  /** The contact who created the group, or 0 for this node. */
  final long ownerId;

  /** Nonzero, and equal on all members' nodes. */
  final int tag;

  final List<Member> members = new ArrayList<>();

  /** A list's Ed25519 key: the private one at its owner, and the public one at a member. */
  byte[] signatureKey = new byte[0];

  /** At a list's owner; null until the next message needs a new key. */
  @Nullable SendChain sendChain;

  /** Identifies {@link #sendChain}. */
  int keyId;

  /** At a list's member, when the owner issued the newest key. */
  long keyIssuedSeconds;

  int recordId = -1;

  Group(boolean announceOnly, long ownerId, int tag) {
    this.announceOnly = announceOnly;
    this.ownerId = ownerId;
    this.tag = tag;
  }

  boolean isOwned() {
    return ownerId == 0;
  }

  /** Returns the member's index, or -1. */
  int findMember(long contactId) {
    int index = members.size() - 1;
    while (index >= 0 && members.get(index).contactId != contactId) {
      index--;
    }
    return index;
  }

  void addMember(long contactId) {
    if (findMember(contactId) < 0) {
      members.add(new Member(contactId));
    }
  }

  /** Returns the members that are contacts, in their order. */
  List<Channel> listMembers(Channels channels) {
    List<Channel> contacts = new ArrayList<>();
    for (Member member : members) {
      Channel contact = channels.find(member.contactId);
      if (contact != null && !contact.removed) {
        contacts.add(contact);
      }
    }
    return contacts;
  }

  void confirmKey(long contactId, int confirmedKeyId) {
    int index = findMember(contactId);
    if (index >= 0 && confirmedKeyId == keyId) {
      members.get(index).keySentSeconds = Epochs.NEVER;
    }
  }

  int getMaxEncodedBytes() {
    return MAX_FIXED_BYTES
        + members.size() * MEMBER_BYTES
        + (sendChain == null ? 0 : sendChain.getEncodedBytes());
  }

  /** Stages the record. The caller has reserved space. */
  void save(ChannelStore store, Channel channel) {
    ByteBuffer output = ByteBuffer.allocate(getMaxEncodedBytes());
    output
        .put((byte) VERSION)
        .putLong(channel.id)
        .put((byte) (announceOnly ? 1 : 0))
        .putLong(ownerId)
        .putInt(tag);
    Fields.putVariable(output, signatureKey);
    output.putInt(keyId).putInt((int) keyIssuedSeconds).put((byte) (sendChain == null ? 0 : 1));
    if (sendChain != null) {
      sendChain.encode(output);
    }
    Fields.putVarint(output, members.size());
    members.forEach(
        member ->
            output
                .putLong(member.contactId)
                .putInt(member.deviceHash)
                .putInt((int) member.keySentSeconds));
    recordId = store.put(recordId, RecordType.GROUP, Fields.toArray(output), 0);
  }

  /** Attaches each stored group to its channel. */
  static void loadAll(ChannelStore store, Channels channels) {
    store.records.forEach(
        RecordType.GROUP,
        (recordId, buffer, offset, length) -> {
          ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
          Fields.getVersion(input, VERSION);
          Channel channel = channels.find(input.getLong());
          Group group = decode(input);
          group.recordId = recordId;
          if (channel == null) {
            store.records.remove(recordId);
          } else {
            channel.group = group;
          }
        });
  }

  private static Group decode(ByteBuffer input) {
    Group group = new Group(input.get() != 0, input.getLong(), input.getInt());
    group.signatureKey = Fields.getVariable(input);
    group.keyId = input.getInt();
    group.keyIssuedSeconds = Fields.getSeconds(input);
    group.sendChain = input.get() == 0 ? null : SendChain.decode(input);
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      Member member = new Member(input.getLong());
      member.deviceHash = input.getInt();
      member.keySentSeconds = Fields.getSeconds(input);
      group.members.add(member);
    }
    return group;
  }
}
