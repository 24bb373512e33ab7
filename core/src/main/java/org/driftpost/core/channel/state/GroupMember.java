package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.channel.wire.Zones;
import org.jspecify.annotations.Nullable;

/** One member of a {@link Group}. It keeps its index, by which messages record their receipts. */
public final class GroupMember {
  /** The {@link #contactId} of this node itself. Contact IDs are odd. */
  public static final long SELF_ID = 2;

  static final int FIXED_BYTES = 8 + 8 + 3 * 4 + 2 + 1 + 1;

  private static final int ENDED = 1;
  private static final int ANSWERED = 2;
  private static final int HAS_ENTRY = 4;
  private static final int DECIDED = 8;
  private static final int UNTRUSTED = 16;
  private static final int HAS_START_SEQUENCE = 32;

  /** 0 while no contact has the member's device. */
  public long contactId;

  /** In a list, the version of the member's addition. In a team, when its entry arrived. */
  public long term;

  /**
   * In a list, the device that has the current key. In a team, the contact's device in the entry.
   */
  public int deviceHash;

  /** The first epoch of the list's current key that the member may have. */
  public int firstEpoch;

  /**
   * At a list's owner, the last number of the current stream that was not for this member. The
   * maximum if that is unknown.
   */
  public int startSequence = Packet.MAX_SEQUENCE;

  /** The contact's packed zones when a list's message last went to them. */
  public int zones = Zones.UNKNOWN;

  /** Whether it has told this node what it knows, since this node's latest restore. */
  public boolean answered;

  /** When this node last asked it what it knows, or 0. Not stored. */
  long askedSeconds;

  /** In a team, whether the owner has added it, or left as it, since this node's latest restore. */
  public boolean decided;

  /** In a team, whether its device was added while a thief may have had the creator's keys. */
  public boolean untrusted;

  private @Nullable RosterEntry entry;
  private long entryHash;
  private boolean ended;
  private int sessionMark;
  private int[] dueItems = Packet.NO_IDS;

  GroupMember(long contactId) {
    this.contactId = contactId;
  }

  /** Returns null in a list, and for a team's member that no signed entry has named yet. */
  public @Nullable RosterEntry getEntry() {
    return entry;
  }

  public long getEntryHash() {
    return entryHash;
  }

  public void setEntry(@Nullable RosterEntry newEntry) {
    entry = newEntry;
    entryHash = newEntry == null ? 0 : newEntry.computeHash();
    ended = newEntry == null || !newEntry.isActive();
  }

  public boolean isActive() {
    return !ended;
  }

  public void setActive(boolean active) {
    ended = !active;
  }

  /** Returns whether it is active, or waits for the entry of its new device. */
  public boolean isCurrent() {
    return entry == null ? !ended : !entry.isEnded();
  }

  public boolean isSelf() {
    return contactId == SELF_ID;
  }

  /** Returns whether it is an active member other than this node. */
  public boolean isPeer() {
    return !ended && !isSelf();
  }

  /** Returns whether a new message to the group is for this member. */
  public boolean isRecipient(Channels channels) {
    return isCurrent() && !isSelf() && !untrusted && !isBlocked(channels);
  }

  /** Release 0.2.0 erased a removed contact, whose member then has no entry to find it by. */
  public boolean isBlocked(Channels channels) {
    Channel contact = channels.find(contactId);
    return contact != null ? contact.removed : entry == null;
  }

  /**
   * Returns whether its entry was signed before {@code seconds}, by any clock, and arrived later.
   */
  public boolean wasUnknownAt(long seconds) {
    return entry != null
        && term > seconds
        && Group.getVersionSeconds(entry.version()) + Packet.MAX_LEAD_SECONDS < seconds;
  }

  /** Returns whether {@code contact}, with its current device, is this member. */
  public boolean matches(Channel contact) {
    return entry == null ? contactId == contact.id : contact.hasDevice(entry.staticKey());
  }

  /** Returns whether the contact has restored a backup or reconnected since the last call. */
  public boolean detectDataLoss(Session session) {
    int currentMark = session.computeDataMark();
    if (currentMark == 0) {
      return false;
    }
    int previousMark = sessionMark;
    sessionMark = currentMark;
    return previousMark != 0 && previousMark != sessionMark;
  }

  /** Returns true once in {@code intervalSeconds}, which first count from the entry's arrival. */
  public boolean takePoll(long nowSeconds, int intervalSeconds) {
    boolean due =
        Math.abs(nowSeconds - (askedSeconds != 0 ? askedSeconds : term)) >= intervalSeconds;
    askedSeconds = due ? nowSeconds : askedSeconds;
    return due;
  }

  /** Returns the notices that the member has yet to acknowledge. The caller must not change it. */
  public int[] getDueItems() {
    return dueItems;
  }

  public boolean isDue(int item) {
    return org.bouncycastle.util.Arrays.contains(dueItems, item);
  }

  public void addDueItem(int item) {
    if (!isDue(item) && !isSelf()) {
      dueItems = org.bouncycastle.util.Arrays.append(dueItems, item);
    }
  }

  public void removeDueItems(IntPredicate filter) {
    dueItems = Arrays.stream(dueItems).filter(filter.negate()).toArray();
  }

  int getMaxEncodedBytes() {
    return FIXED_BYTES
        + 1
        + dueItems.length * 4
        + (entry == null ? 0 : RosterEntry.MAX_BYTES)
        + (hasStartSequence() ? Integer.BYTES : 0);
  }

  /** The record of the largest list has no space for that of each former member. */
  private boolean hasStartSequence() {
    return !ended && startSequence != Packet.MAX_SEQUENCE;
  }

  void encode(ByteBuffer output) {
    output.putLong(contactId).putLong(term).putInt(deviceHash).putInt(sessionMark).putInt(zones);
    output.putShort((short) firstEpoch);
    int flags = (ended ? ENDED : 0) | (answered ? ANSWERED : 0) | (decided ? DECIDED : 0);
    flags |= hasStartSequence() ? HAS_START_SEQUENCE : 0;
    output.put((byte) (flags | (untrusted ? UNTRUSTED : 0) | (entry != null ? HAS_ENTRY : 0)));
    if (entry != null) {
      entry.encode(output);
    }
    Fields.putVarint(output, dueItems.length);
    output.put(Pack.intToBigEndian(dueItems));
    if (hasStartSequence()) {
      output.putInt(startSequence);
    }
  }

  static GroupMember decode(ByteBuffer input) {
    GroupMember member = new GroupMember(input.getLong());
    member.term = input.getLong();
    member.deviceHash = input.getInt();
    member.sessionMark = input.getInt();
    member.zones = input.getInt();
    member.firstEpoch = Fields.getUnsignedShort(input);
    int flags = input.get();
    member.setEntry((flags & HAS_ENTRY) != 0 ? RosterEntry.decode(input) : null);
    member.ended = (flags & ENDED) != 0;
    member.answered = (flags & ANSWERED) != 0;
    member.decided = (flags & DECIDED) != 0;
    member.untrusted = (flags & UNTRUSTED) != 0;
    member.dueItems = Fields.getInts(input, Fields.getVarint(input));
    if ((flags & HAS_START_SEQUENCE) != 0) {
      member.startSequence = input.getInt();
    }
    return member;
  }
}
