package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Durations;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * A team or an announcement list, and the codec of its {@code GROUP} record. Its {@link Channel}
 * gives it a name and a conversation, and at a list's member also holds the list's receive chains.
 */
public final class Group {
  /** The most present and former members of a team, and of a list, whose record must hold them. */
  public static final int MAX_TEAM_INDEXES = 256;

  public static final int MAX_LIST_INDEXES = 6000;

  private static final int VERSION = 3;
  private static final int LEAVE_PENDING = 1;
  private static final int REJOIN_PENDING = 2;
  private static final int MAX_FIXED_BYTES = 640;

  /** A version is a time in seconds above this many random bits. */
  private static final int VERSION_RANDOM_BITS = 31;

  /** How long a restored node waits for silent members: if another has answered, and otherwise. */
  private static final int CATCH_UP_SECONDS = Epochs.EPOCH_SECONDS;

  private static final int MAX_CATCH_UP_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  public final boolean announceOnly;

  /** The contact who created a list or offered a team, or 0 if this node is the creator. */
  public long ownerId;

  /** Equal on all members' nodes. It equals {@link #tag} if release 0.2.0 created the group. */
  public final long id;

  /** Selects a team's signature key among those of its creator. */
  public final int tag;

  /** At a list's member, only the owner, with this node's own term. */
  public final List<GroupMember> members = new ArrayList<>();

  public Contact.Membership membership = Contact.Membership.ACTIVE;

  /** The Ed25519 public key, or the private one at a list's owner; empty while it is unknown. */
  public byte[] signatureKey = new byte[0];

  /** The static key of a team's creator; empty while it is unknown. */
  public byte[] creatorKey = new byte[0];

  /** Another member's name for the creator, whose own entry has none; empty if none has told it. */
  public String creatorName = "";

  /** How many entries the roster had when this node was invited, and their highest version. */
  public int expectedEntryCount;

  public long expectedVersion;

  /** Whether this node has left a team before the entry arrived that it must sign for that. */
  public boolean leavePending;

  /** Whether the pending invitation, if there is one, follows a leave. */
  public boolean rejoinPending;

  /** At a list's owner; null until the next message needs a new key. */
  public @Nullable SendChain sendChain;

  /** Identifies a list's newest key, and orders it among the others. */
  public int keyId;

  public long keyVersion;

  /** The order key of this node's latest message to a team, which outlives that message. */
  public long lastOrderKey;

  /** At a list's member, the terms of some removed members, for an owner that restores a backup. */
  public long[] endedTerms = Fields.NO_LONGS;

  /** Not stored: before this time, an incomplete roster asks no further member for entries. */
  public long nextPullSeconds;

  private long lastVersion;

  /** When this node restored a backup, until it has caught up; otherwise 0. */
  private long catchUpSeconds;

  /** Whether the latest {@link #updateCatchUp} ended the catch-up by its timeout. Not stored. */
  private boolean hasCatchUpTimedOut;

  private int recordId = -1;
  private long savedHash;

  public Group(boolean announceOnly, long ownerId, long id, int tag) {
    this.announceOnly = announceOnly;
    this.ownerId = ownerId;
    this.id = id;
    this.tag = tag;
  }

  public boolean isOwned() {
    return ownerId == 0;
  }

  public boolean isActive() {
    return membership == Contact.Membership.ACTIVE;
  }

  /** Returns whether this node has left a team, and has an active entry that it has yet to end. */
  public boolean isLeaveDeferred() {
    GroupMember own = leavePending ? findMember(GroupMember::isSelf) : null;
    return own != null && own.isActive() && own.getEntry() != null;
  }

  /** Returns whether this node exchanges entries with the members. */
  public boolean followsRoster() {
    return isActive() || isLeaveDeferred();
  }

  /** Returns the index of the contact's member, preferably an active one, or -1. */
  public int findIndex(long contactId) {
    int found = -1;
    for (int index = 0; index < members.size(); index++) {
      GroupMember member = members.get(index);
      if (member.contactId == contactId && (found < 0 || member.isActive())) {
        found = index;
      }
    }
    return found;
  }

  /** Returns a member that passes {@code filter}, preferably an active one, or null. */
  public @Nullable GroupMember findMember(Predicate<GroupMember> filter) {
    return members.stream()
        .filter(filter)
        .max(Comparator.comparing(GroupMember::isActive))
        .orElse(null);
  }

  /** Returns the member that {@code contact} is with its current device, or null. */
  public @Nullable GroupMember findByDevice(Channel contact) {
    return findMember(member -> member.matches(contact));
  }

  public @Nullable GroupMember findById(long memberId) {
    return findMember(other -> other.getEntry() != null && other.getEntry().memberId() == memberId);
  }

  public GroupMember findOrAddMember(long contactId) {
    int index = findIndex(contactId);
    return index < 0 ? addMember(contactId) : members.get(index);
  }

  public GroupMember addMember(long contactId) {
    GroupMember member = new GroupMember(contactId);
    members.add(member);
    return member;
  }

  public int countEntries() {
    return (int) members.stream().filter(member -> member.getEntry() != null).count();
  }

  /** Later members can make up the count, and without the creator none may repair the rest. */
  public boolean isRosterComplete() {
    return expectedEntryCount == 0
        || (countEntries() >= expectedEntryCount && findMember(this::isCreator) != null);
  }

  public boolean isCreator(GroupMember member) {
    return member.getEntry() != null && Arrays.equals(member.getEntry().staticKey(), creatorKey);
  }

  /** Returns a sum over the roster's entries, which is 0 without any. */
  public int computeDigest() {
    return (int) members.stream().mapToLong(GroupMember::getEntryHash).sum();
  }

  /** Returns a number above all known versions and, by the time, those that a restore has lost. */
  public long takeVersion(long nowSeconds, RandomSource random) {
    long step = 1L + random.nextInt(Short.MAX_VALUE);
    lastVersion =
        Math.max(
            lastVersion + step, getFirstVersion(nowSeconds) | random.nextInt(Integer.MAX_VALUE));
    return lastVersion;
  }

  public long getLastVersion() {
    return lastVersion;
  }

  public void raiseVersion(long version) {
    lastVersion = Math.max(lastVersion, version);
  }

  public static long getFirstVersion(long seconds) {
    return seconds << VERSION_RANDOM_BITS;
  }

  public static long getVersionSeconds(long version) {
    return version >>> VERSION_RANDOM_BITS;
  }

  /** Drops a list's key, whose next addresses may have been used, and waits for the members. */
  public void handleRestore(long nowSeconds) {
    sendChain = null;
    catchUpSeconds = announceOnly && !isOwned() ? 0 : nowSeconds;
    for (GroupMember member : members) {
      member.answered = false;
      member.decided = false;
      member.askedSeconds = 0;
      // A restore starts a new stream, all of which is for the present members.
      member.startSequence = announceOnly && isOwned() ? 0 : member.startSequence;
    }
  }

  /** Returns whether a restore may have undone removals that the members have yet to report. */
  public boolean isCatchingUp() {
    return catchUpSeconds != 0;
  }

  /**
   * Returns whether a restored node must now send {@code item} to ask the member what it has
   * missed. It asks again after a receipt without an answer, which the member's own restore may
   * have lost.
   */
  public boolean takeQuestion(GroupMember member, int item, long nowSeconds) {
    // A node that was switched off from its restore until the timeout has asked nobody.
    boolean due =
        (isCatchingUp() || (hasCatchUpTimedOut && member.askedSeconds == 0))
            && followsRoster()
            && member.isPeer()
            && !member.answered
            && (member.askedSeconds == 0
                || (!member.isDue(item)
                    && Math.abs(nowSeconds - member.askedSeconds) >= Durations.HOUR_SECONDS));
    member.askedSeconds = due ? nowSeconds : member.askedSeconds;
    return due;
  }

  /** A member that is blocked, or has yet to use its invitation, cannot answer. */
  public void updateCatchUp(long nowSeconds, Channels channels) {
    boolean anyAnswered = false;
    boolean allAnswered = true;
    for (GroupMember member : members) {
      if (member.answered && isCreator(member)) {
        catchUpSeconds = 0;
      }
      anyAnswered |= member.answered;
      Channel contact = channels.find(member.contactId);
      allAnswered &=
          member.answered || !member.isPeer() || contact == null || contact.session.rootKey == null;
    }
    long timeoutSeconds = anyAnswered ? CATCH_UP_SECONDS : MAX_CATCH_UP_SECONDS;
    hasCatchUpTimedOut =
        isCatchingUp() && !allAnswered && Math.abs(nowSeconds - catchUpSeconds) >= timeoutSeconds;
    if (allAnswered || hasCatchUpTimedOut) {
      catchUpSeconds = 0;
    }
  }

  /**
   * Returns the time until the next timeout of {@link #updateCatchUp}, at most {@code maxSeconds}.
   */
  public int limitToCatchUpTimeout(int maxSeconds, long nowSeconds) {
    long elapsedSeconds = nowSeconds - catchUpSeconds;
    long remainingSeconds =
        (elapsedSeconds < CATCH_UP_SECONDS ? CATCH_UP_SECONDS : MAX_CATCH_UP_SECONDS)
            - elapsedSeconds;
    return isCatchingUp() && remainingSeconds > 0
        ? (int) Math.min(maxSeconds, remainingSeconds)
        : maxSeconds;
  }

  /** Returns an upper bound for the record, with {@code addedCount} further members. */
  public int getMaxEncodedBytes(int addedCount) {
    return MAX_FIXED_BYTES
        + members.stream().mapToInt(GroupMember::getMaxEncodedBytes).sum()
        + addedCount * (GroupMember.FIXED_BYTES + 8 + (announceOnly ? 0 : RosterEntry.MAX_BYTES))
        + (sendChain == null ? 0 : sendChain.getEncodedBytes());
  }

  /** Stages the record if it has changed. Returns false if there is no space for it. */
  public boolean save(ChannelStore store, Channel channel) {
    ByteBuffer output = ByteBuffer.allocate(getMaxEncodedBytes(0));
    output.put((byte) VERSION).putLong(channel.id).put((byte) (announceOnly ? 1 : 0));
    output.putLong(ownerId).putInt(tag).putLong(id);
    Fields.putVariable(output, signatureKey);
    output
        .putInt(keyId)
        .putLong(announceOnly ? keyVersion : lastOrderKey)
        .put((byte) (sendChain == null ? 0 : 1));
    if (sendChain != null) {
      sendChain.encode(output);
    }
    Fields.putVariable(output.putLong(lastVersion).putInt((int) catchUpSeconds), creatorKey);
    Fields.putLongList(output.putLong(expectedVersion), endedTerms);
    int flags = (leavePending ? LEAVE_PENDING : 0) | (rejoinPending ? REJOIN_PENDING : 0);
    Fields.putVarints(output, membership.ordinal(), flags, expectedEntryCount, members.size());
    members.forEach(member -> member.encode(output));
    if (!creatorName.isEmpty()) {
      Fields.putString(output, creatorName);
    }
    byte[] body = Fields.toArray(output);
    long hash = Fields.hash64(body);
    if (hash != savedHash && store.reserveSpace(body.length)) {
      recordId = store.put(recordId, RecordType.GROUP, body, 0);
      savedHash = hash;
    }
    return hash == savedHash;
  }

  /** Attaches each stored group to its channel, and returns those channels. */
  static List<Channel> loadAll(ChannelStore store, Channels channels) {
    List<Channel> loaded = new ArrayList<>(0);
    store.records.forEach(
        RecordType.GROUP,
        (recordId, buffer, offset, length) -> {
          ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
          int version = Fields.getVersion(input, VERSION);
          Channel channel = channels.find(input.getLong());
          Group group = decode(input, version);
          group.recordId = recordId;
          group.savedHash = Sha256.hash64(buffer, offset, length);
          if (channel == null) {
            store.records.remove(recordId);
          } else {
            channel.group = group;
            loaded.add(channel);
            // A full store may have saved the channel's removal, and not the group's.
            group.leavePending |= channel.removed && group.isActive();
            group.membership = channel.removed ? Contact.Membership.LEFT : group.membership;
          }
        });
    return loaded;
  }

  private static Group decode(ByteBuffer input, int version) {
    boolean announceOnly = input.get() != 0;
    long ownerId = input.getLong();
    int tag = input.getInt();
    Group group = new Group(announceOnly, ownerId, version == 1 ? tag : input.getLong(), tag);
    group.signatureKey = Fields.getVariable(input);
    group.keyId = input.getInt();
    group.keyVersion = version == 1 ? getFirstVersion(Fields.getSeconds(input)) : input.getLong();
    group.sendChain = input.get() == 0 ? null : SendChain.decode(input);
    if (version == 1) {
      group.decodeVersion1Members(input);
      return group;
    }
    group.lastOrderKey = announceOnly ? 0 : group.keyVersion;
    group.lastVersion = input.getLong();
    group.catchUpSeconds = Fields.getSeconds(input);
    group.creatorKey = Fields.getVariable(input);
    group.expectedVersion = input.getLong();
    group.endedTerms = Fields.getLongList(input);
    group.membership = Contact.Membership.values()[Fields.getVarint(input)];
    int flags = Fields.getVarint(input);
    group.leavePending = (flags & LEAVE_PENDING) != 0;
    group.rejoinPending = (flags & REJOIN_PENDING) != 0;
    group.expectedEntryCount = Fields.getVarint(input);
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      group.members.add(GroupMember.decode(input));
    }
    group.creatorName = input.hasRemaining() ? Fields.getString(input) : "";
    return group;
  }

  /** A removed member has the contact ID 0, and all have it if this node was removed. */
  private void decodeVersion1Members(ByteBuffer input) {
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      GroupMember member = addMember(input.getLong());
      member.setActive(member.contactId != 0);
      member.deviceHash = input.getInt();
      if (Fields.getSeconds(input) != Epochs.NEVER && member.deviceHash != 0) {
        // The key is unconfirmed, and is sent again.
        member.addDueItem(getKeyItem());
      }
    }
    if (!isOwned() && members.stream().noneMatch(GroupMember::isActive)) {
      membership = Contact.Membership.REMOVED;
    }
  }

  /** Returns the due item of the notice with a list's current key. */
  public int getKeyItem() {
    return getItem(keyId);
  }

  /** Returns the due item of a key or an entry. It is negative, unlike those of other notices. */
  public static int getItem(long hash) {
    return (int) hash | Integer.MIN_VALUE;
  }
}
