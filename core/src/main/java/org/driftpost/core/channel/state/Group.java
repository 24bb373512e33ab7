package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * A team or an announcement list, and the codec of its {@code GROUP} record. Its {@link Channel}
 * gives it a name and a conversation, and at a list's member also holds the list's receive chains.
 */
public final class Group {
  private static final int VERSION = 1;
  private static final int MAX_FIXED_BYTES = 256;
  public static final int MEMBER_BYTES = 8 + 4 + 4;

  /** A contact in the group. The last two fields concern a list's owner. */
  public static final class Member {
    /** 0 once it is removed: members keep their indexes, by which receipts are counted. */
    public long contactId;

    /** Identifies the device that was given the current key, or is 0. */
    public int deviceHash;

    /** When that device was last sent the key; {@link Epochs#NEVER} once it has confirmed it. */
    public long keySentSeconds;

    public Member(long contactId) {
      this.contactId = contactId;
    }
  }

  public final boolean announceOnly;

  /** The contact who created the group, or 0 for this node. */
  public final long ownerId;

  /** Nonzero, and equal on all members' nodes. */
  public final int tag;

  public final List<Member> members = new ArrayList<>();

  /** A list's Ed25519 key: the private one at its owner, and the public one at a member. */
  public byte[] signatureKey = new byte[0];

  /** At a list's owner; null until the next message needs a new key. */
  public @Nullable SendChain sendChain;

  /** Identifies {@link #sendChain}. */
  public int keyId;

  /** At a list's member, when the owner issued the newest key. */
  public long keyIssuedSeconds;

  public int recordId = -1;

  public Group(boolean announceOnly, long ownerId, int tag) {
    this.announceOnly = announceOnly;
    this.ownerId = ownerId;
    this.tag = tag;
  }

  public boolean isOwned() {
    return ownerId == 0;
  }

  /** Returns the member's index, or -1. */
  public int findMember(long contactId) {
    int index = members.size() - 1;
    while (index >= 0 && members.get(index).contactId != contactId) {
      index--;
    }
    return index;
  }

  public void addMember(long contactId) {
    if (findMember(contactId) < 0) {
      members.add(new Member(contactId));
    }
  }

  /** Returns the members that are contacts, in their order. */
  public List<Channel> listMembers(Channels channels) {
    List<Channel> contacts = new ArrayList<>();
    for (Member member : members) {
      Channel contact = channels.find(member.contactId);
      if (contact != null && !contact.removed) {
        contacts.add(contact);
      }
    }
    return contacts;
  }

  public void confirmKey(long contactId, int confirmedKeyId) {
    int index = findMember(contactId);
    if (index >= 0 && confirmedKeyId == keyId) {
      members.get(index).keySentSeconds = Epochs.NEVER;
    }
  }

  public int getMaxEncodedBytes() {
    return MAX_FIXED_BYTES
        + members.size() * MEMBER_BYTES
        + (sendChain == null ? 0 : sendChain.getEncodedBytes());
  }

  /** Stages the record. The caller has reserved space. */
  public void save(ChannelStore store, Channel channel) {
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
  public static void loadAll(ChannelStore store, Channels channels) {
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
