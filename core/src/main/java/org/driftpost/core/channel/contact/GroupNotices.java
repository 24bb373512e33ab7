package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Sends the notices of groups, in at most a part of the outbox. A notice is its code, the group's
 * ID and a body; see docs/protocol/groups.md. Every method only stages.
 */
public final class GroupNotices implements ChannelService {
  // The first byte, which is apart from the codes of Notice.Type. Without a key or an entry, the
  // code is also the notice's due item.
  static final int INVITATION = 16;
  static final int HEADER = 17;
  static final int HEADER_REQUEST = 18;
  static final int ENTRY = 19;
  static final int INVENTORY = 20;
  static final int INVENTORY_REPLY = 21;
  static final int LIST_KEY = 22;
  static final int LIST_STATUS = 23;

  /** Leaves a list's key notice the space for one ended term. */
  private static final int MAX_NAME_BYTES = 108;

  /** Leaves the rest to the owner's messages. */
  private static final double OUTBOX_SHARE = 0.5;

  /** One part in this many of that share is for contacts that have acknowledged all of theirs. */
  private static final int RESERVED_SHARE_DIVISOR = 8;

  /** An exclusion must not wait for a backlog, because its subject reads on until it arrives. */
  private static final double EXCLUSION_QUOTA_FACTOR = 1.25;

  private static final int MAX_ENTRY_BYTES =
      RecordStore.getRecordBytes(
          OutboxEntry.TYPICAL_OVERHEAD_BYTES
              + Messenger.MAX_MESSAGE_BYTES
              + ContactNames.MAX_CHARACTERS);

  /** Creates the body of a member's due item; null if it is not to be sent now. */
  interface Encoder {
    byte @Nullable [] encode(Channel group, GroupMember member, int item);
  }

  private final ChannelContext context;
  private final Transmitter transmitter;
  private long spareCount;
  private boolean counted;
  private boolean backlog;

  public GroupNotices(ChannelContext context, Transmitter transmitter) {
    this.context = context;
    this.transmitter = transmitter;
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  static boolean isGroupNotice(Packet packet) {
    return packet.kind == Packet.Kind.NOTICE
        && packet.body.length > Long.BYTES
        && packet.body[0] >= INVITATION
        && packet.body[0] <= LIST_STATUS;
  }

  static ByteBuffer startNotice(int code, long groupId) {
    return ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES).put((byte) code).putLong(groupId);
  }

  static void putName(ByteBuffer output, String name) {
    Fields.putString(output, ContactNames.truncate(name, MAX_NAME_BYTES));
  }

  /** Refuses a name of an own group that its members would see cut. */
  static void checkName(String name) {
    int length = ContactNames.normalize(name).getBytes(UTF_8).length;
    if (length > MAX_NAME_BYTES) {
      throw new RefusedException(
          "name_invalid",
          "the group's name has "
              + length
              + " bytes in UTF-8; the limit is "
              + MAX_NAME_BYTES
              + ", which is about "
              + MAX_NAME_BYTES / 3
              + " letters of an Indic script");
    }
  }

  /** Returns a name from another node, or {@code defaultName} if that is not a valid one. */
  static String toValidName(String name, String defaultName) {
    String normalized = ContactNames.normalize(name);
    return ContactNames.isValid(normalized) ? normalized : defaultName;
  }

  /** Returns the member's contact if the group's packets may go to its device now, or null. */
  @Nullable Channel findRecipient(Channel group, GroupMember member) {
    Channel contact = channels().find(member.contactId);
    return contact != null
            && contact.session.rootKey != null
            && contact.isOpen()
            && member.matches(contact)
            && (group.isTeam() || !contact.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED))
        ? contact
        : null;
  }

  /**
   * Sends each due item that has no pending notice. In an idle group, a silent contact gets the
   * exclusions, and only one other notice at a time, whose receipt releases the rest.
   */
  void sendDueItems(Channel channel, Encoder encoder) {
    Group group = channel.getGroup();
    for (GroupMember member : group.members) {
      Channel contact = member.getDueItems().length == 0 ? null : findRecipient(channel, member);
      if (contact == null) {
        continue;
      }
      boolean isThrottled = channel.pendingMessages.isEmpty() && isSilent(group, member, contact);
      for (int item : member.getDueItems()) {
        boolean isExclusion = isExclusion(group, member, item);
        if (!isThrottled || isExclusion || mayProbe(group, member, contact)) {
          store().commitIfStagingIsFull();
          send(contact, group.id, item, isExclusion, () -> encoder.encode(channel, member, item));
        }
      }
    }
  }

  /** Returns whether the item is a leave, or ends a device that {@code recipient} has as a peer. */
  private static boolean isExclusion(Group group, GroupMember recipient, int item) {
    if (group.announceOnly) {
      return !group.isOwned() && !group.isActive();
    }
    return group.members.stream()
        .anyMatch(
            subject ->
                !subject.isActive()
                    && subject.term >= recipient.term
                    && Group.getItem(subject.getEntryHash()) == item);
  }

  /** Silent contacts leave half of the notices' share to those that answer. */
  private boolean mayProbe(Group group, GroupMember member, Channel contact) {
    return Arrays.stream(member.getDueItems())
            .allMatch(item -> findPending(contact, group.id, item) == null)
        && hasSpareEntry()
        && spareCount > getMaxEntryCount() / 2;
  }

  private long getMaxEntryCount() {
    return (long) (outbox().getQuotaBytes() * OUTBOX_SHARE / MAX_ENTRY_BYTES);
  }

  /** Sends a notice once, unless the same item is pending. */
  void send(Channel contact, long groupId, int item, Supplier<byte @Nullable []> encoder) {
    send(contact, groupId, item, false, encoder);
  }

  private void send(
      Channel contact,
      long groupId,
      int item,
      boolean isExclusion,
      Supplier<byte @Nullable []> encoder) {
    boolean isDue =
        findPending(contact, groupId, item) == null && (isExclusion || hasSpareEntry(contact));
    byte[] body = isDue ? encoder.get() : null;
    if (body != null && (reserveEntry(contact) || (isExclusion && reserveBeyondQuota()))) {
      OutboxEntry notice = OutboxEntry.createNotice(contact);
      notice.getTransmission().setGroupLink(new Transmission.GroupLink(groupId, false, item));
      transmitter.submit(notice, body, Envelope.MAX_TTL_SECONDS);
    }
  }

  /** Makes an item due anew: a receipt for an earlier notice may predate the member's data loss. */
  void repeat(Group group, GroupMember member, int item) {
    Channel contact = channels().find(member.contactId);
    OutboxEntry pending = contact == null ? null : findPending(contact, group.id, item);
    if (pending != null) {
      outbox().finish(pending, OutboxEntry.CANCELLED);
    }
    member.addDueItem(item);
  }

  @Nullable OutboxEntry findPending(Channel contact, long groupId, int item) {
    Transmission.GroupLink link = new Transmission.GroupLink(groupId, false, item);
    for (OutboxEntry entry : contact.pendingMessages) {
      if (entry.isPending(clock().getWallSeconds())
          && link.equals(entry.getTransmission().groupLink)) {
        return entry;
      }
    }
    return null;
  }

  /** Makes space for one notice or copy of a list's message, and returns whether it may be sent. */
  boolean reserveEntry(Channel contact) {
    if (!hasSpareEntry(contact)) {
      return false;
    }
    boolean reserved = outbox().reserveSpace(1, Messenger.MAX_MESSAGE_BYTES);
    spareCount = reserved ? spareCount - 1 : 0;
    backlog |= !reserved;
    return reserved;
  }

  private boolean reserveBeyondQuota() {
    return outbox().entries.usedBytes + MAX_ENTRY_BYTES
            <= outbox().getQuotaBytes() * EXCLUSION_QUOTA_FACTOR
        && store()
            .reserveSpace(MAX_ENTRY_BYTES + 2 * RecordStore.getRecordBytes(Envelope.MAX_BYTES));
  }

  /** Returns whether anything had to wait since the last call, and counts the entries anew. */
  boolean takeBacklog() {
    boolean hadBacklog = backlog;
    backlog = false;
    counted = false;
    return hadBacklog;
  }

  /** Returns whether the contact has not answered for a week of its membership. */
  private boolean isSilent(Group group, GroupMember member, Channel contact) {
    long limitSeconds = clock().getEstimatedSeconds() - ContactViews.UNANSWERED_SECONDS;
    long changeSeconds = group.announceOnly ? Group.getVersionSeconds(member.term) : member.term;
    return changeSeconds <= limitSeconds && contact.isUnansweredSince(limitSeconds);
  }

  /** Contacts that are out of reach must not fill the share, or those after them get nothing. */
  private boolean hasSpareEntry(Channel contact) {
    boolean hasSpare =
        hasSpareEntry()
            && (spareCount > getMaxEntryCount() / RESERVED_SHARE_DIVISOR
                || contact.pendingMessages.stream().noneMatch(this::isPaced));
    backlog |= !hasSpare;
    return hasSpare;
  }

  private boolean hasSpareEntry() {
    if (!counted) {
      counted = true;
      spareCount = getMaxEntryCount() - outbox().entries.select(this::isPaced).size();
    }
    backlog |= spareCount <= 0;
    return spareCount > 0;
  }

  private boolean isPaced(OutboxEntry entry) {
    return entry.isPending(clock().getWallSeconds())
        && entry.getTransmission().groupLink != null
        && (entry.parent == null || !entry.parent.channel.isTeam());
  }
}
