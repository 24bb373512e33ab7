package org.driftpost.core.channel.upgrade;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.mailbox.Deliveries;
import org.driftpost.core.channel.mailbox.RecipientTable;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.jspecify.annotations.Nullable;

/** Records in {@code deliveries} what has become of one message at each of its recipients. */
record DeliveryConversion(
    OldStore store, GroupConversion groups, OldSentMessage message, Deliveries deliveries) {
  /** The label of any incarnation before a device's present one, whose label is 0. */
  private static final long EARLIER_INCARNATION = 1;

  private static final int LEFT_NOW = Deliveries.LEFT | Deliveries.LEFT_IN_ATTEMPT;

  /** Returns the head that selects the members, or null for a private message. */
  @Nullable GroupHead addSlots(@Nullable OldGroupProgress progress) {
    OldOutboxEntry last = message.getLastSend();
    if (message.isDeleted()) {
      return null;
    }
    if (progress == null) {
      addContact(Objects.requireNonNull(store.findChannel(last.channelId())));
      return null;
    }
    OldGroup group = store.findGroup(last.channelId());
    BitSet audience = selectAudience(group, progress);
    // Only a resend reaches a member that was dropped or missed.
    boolean isRestricted = !progress.awaitsRoster() && !audience.equals(progress.recipients());
    for (int index : audience.stream().toArray()) {
      addMember(group, progress, index, isRestricted && progress.recipients().get(index));
    }
    return groups.createHead(last.channelId(), audience);
  }

  private void addContact(OldChannel contact) {
    OldOutboxEntry last = message.getLastSend();
    for (OldOutboxEntry send : message.sends()) {
      long seconds = Math.max(send.createdSeconds(), send.redirectedSeconds());
      OldRecovery recovery = contact.session().recovery();
      boolean isForPresent =
          !precedesRestore(contact, send.createdSeconds())
              || send.transmission().recipientInstance() == recovery.peerInstance();
      boolean isLast = send.recordId() == last.recordId();
      boolean isAcknowledged = send.hasAnyFlag(OldOutboxEntry.DELIVERED);
      boolean isLost = isAcknowledged && (!isLast || send.hasAnyFlag(OldOutboxEntry.REFUSED));
      addSlot(
          RecipientTable.CONTACT,
          contact.getDeviceIdAt(seconds),
          isLost || !isForPresent,
          (send.hasEverLeft() || (!isLast && !send.hasAnyFlag(OldOutboxEntry.CANCELLED))
                  ? Deliveries.LEFT
                  : 0)
              | (isLast && send.hasAnyFlag(OldOutboxEntry.LEFT) ? LEFT_NOW : 0)
              | (isLast && isAcknowledged ? Deliveries.ACKNOWLEDGED : 0)
              | (isLast && isLost ? Deliveries.LOST : 0)
              | (isLast && send.hasAnyFlag(OldOutboxEntry.REFUSED) ? Deliveries.REFUSED : 0));
    }
    for (long deviceId : last.acknowledgingDeviceHashes()) {
      addSlot(RecipientTable.CONTACT, deviceId, true, Deliveries.LEFT);
    }
  }

  private BitSet selectAudience(@Nullable OldGroup group, OldGroupProgress progress) {
    BitSet audience = (BitSet) progress.recipients().clone();
    audience.or(progress.dropped());
    List<OldMember> members = group == null || group.isList() ? List.of() : group.members();
    for (int index = 0; index < members.size(); index++) {
      OldMember member = members.get(index);
      if (member.isPresent()
          && member.contactId() != OldMember.SELF_ID
          && LongStream.of(progress.excludedContactIds()).noneMatch(id -> id == member.contactId())
          && member.wasUnknownAt(message.getWrittenSeconds())) {
        audience.set(index);
      }
    }
    return audience;
  }

  private void addMember(
      @Nullable OldGroup group, OldGroupProgress progress, int index, boolean isAddressed) {
    OldOutboxEntry last = message.getLastSend();
    OldMember member =
        group == null || index >= group.members().size() ? null : group.members().get(index);
    OldChannel contact = member == null ? null : store.findContact(member.contactId());
    long deviceId = contact == null ? 0 : contact.getDeviceId();
    int copyFlags = 0;
    for (OldOutboxEntry copy : message.copies()) {
      if (member != null
          && copy.channelId() == member.contactId()
          && copy.transmission().parentId() == last.messageId()) {
        copyFlags |= (int) copy.state();
      }
    }
    boolean isAcknowledged =
        progress.delivered().get(index) || (copyFlags & OldOutboxEntry.DELIVERED) != 0;
    boolean hasLeft =
        progress.sent().get(index)
            || (copyFlags & OldOutboxEntry.LEFT) != 0
            || (progress.covered().get(index) && last.hasAnyFlag(OldOutboxEntry.LEFT));
    boolean isRefused = progress.refused().get(index);
    long writtenSeconds = message.getWrittenSeconds();
    long subject = groups.getSubject(last.channelId(), index);
    boolean isLaterDevice =
        LongStream.of(progress.laterDeviceHashes()).anyMatch(id -> id == deviceId);
    addSlot(
        subject,
        contact != null && isAcknowledged && !isLaterDevice
            ? contact.getDeviceIdAt(writtenSeconds)
            : deviceId,
        (isAcknowledged && isRefused) || precedesRestore(contact, last.createdSeconds()),
        (hasLeft ? LEFT_NOW : 0)
            | (isAcknowledged ? Deliveries.ACKNOWLEDGED : 0)
            | (isRefused ? Deliveries.REFUSED : 0)
            | (isRefused && isAcknowledged ? Deliveries.LOST : 0)
            | (isAddressed ? Deliveries.ADDRESSED : 0));
    // Release 0.3.0 did not store whom the earlier sends may have reached.
    boolean isReachedEarlier =
        progress.sentEarlier().get(index)
            || (last.version() < OldOutboxEntry.LAST_VERSION && message.hasEarlierSendLeft());
    if (isReachedEarlier && !isAcknowledged) {
      addSlot(subject, deviceId, precedesRestore(contact, writtenSeconds), Deliveries.LEFT);
    }
  }

  private static boolean precedesRestore(@Nullable OldChannel contact, long seconds) {
    return contact != null && seconds <= contact.session().recovery().peerRestoreNoticeSeconds();
  }

  private void addSlot(long subject, long deviceId, boolean isEarlierIncarnation, int flags) {
    if (flags != 0) {
      deliveries.add(
          new Slot(subject, deviceId, isEarlierIncarnation ? EARLIER_INCARNATION : 0), flags);
    }
  }

  /** Returns whether each member went before it answered. */
  boolean isAbandoned(@Nullable OldGroupProgress progress) {
    return progress != null && progress.recipients().isEmpty() && !progress.awaitsRoster();
  }

  /** Returns whether the message was refused because its author was removed from the team. */
  boolean isRejected(@Nullable OldGroupProgress progress) {
    return progress != null
        && message.getLastSend().hasAnyFlag(OldOutboxEntry.REFUSED)
        && progress.recipients().stream()
            .anyMatch(index -> !progress.delivered().get(index) && !progress.refused().get(index));
  }
}
