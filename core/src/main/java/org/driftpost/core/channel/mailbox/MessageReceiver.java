package org.driftpost.core.channel.mailbox;

import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Admission;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.ReceivedRanges;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Shows each message once, in its conversation or nowhere. Every method only stages. */
record MessageReceiver(
    ChannelStore store,
    NodeClock clock,
    Changes changes,
    NodeListener listener,
    Devices devices,
    Receipts receipts,
    Directory directory,
    MailboxState state,
    Inbox inbox,
    HeldMessages held) {
  /** Handles a message on the author's own channel. The caller saves the device. */
  Outcome handleMessage(Device author, Packet packet, boolean opensWithKeyFromBackup) {
    GroupOption group = packet.getMessage().group();
    if (group != null) {
      directory.compareFacts(author.getId(), group.bindHash(), group.digest());
    }
    return applyOrHold(author, packet, opensWithKeyFromBackup);
  }

  Outcome applyOrHold(Device author, Packet packet, boolean opensWithKeyFromBackup) {
    Admission admission = admit(author, packet.getMessage().group());
    if (admission.verdict() != Admission.Verdict.HOLD
        || inbox.contains(author.getId(), packet.getId())) {
      return apply(author, admission, packet, opensWithKeyFromBackup);
    }
    return !isInTime(packet.getMessage())
            || held.tryAdd(author.getId(), packet, opensWithKeyFromBackup)
        ? Outcome.UNANSWERED
        : Outcome.DEFERRED;
  }

  /** Applies the device's held messages that have become valid. */
  void releaseHeld(long deviceId) {
    Device author = devices.find(deviceId);
    held.release(
        deviceId,
        (packet, opensWithKeyFromBackup) ->
            author == null || tryRelease(author, packet, opensWithKeyFromBackup));
  }

  void removeExpiredHeld(long deviceId) {
    held.release(
        deviceId,
        (packet, opensWithKeyFromBackup) ->
            packet.getMessage().expirySeconds() <= clock.getConfirmedSeconds());
  }

  private boolean tryRelease(Device author, Packet packet, boolean opensWithKeyFromBackup) {
    Admission admission = admit(author, packet.getMessage().group());
    if (admission.verdict() == Admission.Verdict.HOLD || !isInTime(packet.getMessage())) {
      return false;
    }
    store.commitIfStagingIsFull();
    Outcome outcome =
        store.reserveSpace(0)
            ? apply(author, admission, packet, opensWithKeyFromBackup)
            : Outcome.DEFERRED;
    if (outcome == Outcome.DEFERRED) {
      return false;
    }
    if (outcome == Outcome.APPLIED) {
      receipts.requestAcknowledgment(author, (int) packet.getId());
    } else {
      receipts.requestRefusal(author, (int) packet.getId());
    }
    devices.save(author);
    return true;
  }

  private Admission admit(Device author, @Nullable GroupOption group) {
    return group == null
        ? directory.admitPrivate(author.getId())
        : directory.admitGroup(author.getId(), group.bindHash());
  }

  /** Handles a message that is not held. */
  Outcome apply(Device author, Admission admission, Packet packet, boolean opensWithKeyFromBackup) {
    MessageHeader message = packet.getMessage();
    boolean isKnown = inbox.contains(author.getId(), message.id());
    if (admission.verdict() != Admission.Verdict.ACCEPT) {
      return isKnown ? Outcome.APPLIED : Outcome.REFUSED;
    }
    long conversationId = admission.conversationId();
    Directory.Kind kind = directory.getKind(conversationId);
    boolean isNew = !isKnown && isInTime(message);
    if (!isKnown && !isNew && isExpiredByUnconfirmedDate(message)) {
      // Its address must stay outstanding, in case the date is corrected.
      return Outcome.DEFERRED;
    }
    if (isNew) {
      boolean mayRepeat =
          opensWithKeyFromBackup
              || message.hasEarlierCopy()
              || state.mayBeForgotten(message, packet.body());
      int flags =
          (mayRepeat ? InboxEntry.POSSIBLE_DUPLICATE : 0)
              | (message.urgent() ? InboxEntry.URGENT : 0)
              | (message.alarm() != null ? InboxEntry.URGENT | InboxEntry.OPEN_ALARM : 0);
      if (!inbox.tryAdd(
          createHeader(author, conversationId, kind, message),
          flags,
          packet.body(),
          message.alarm())) {
        return Outcome.DEFERRED;
      }
      listener.onMessageDelivered(message.id());
    } else if (isKnown && message.alarm() != null) {
      inbox.repeatAcknowledgment(author.getId(), message.id());
    }

    if (kind != Directory.Kind.TEAM) {
      long groupId = kind == Directory.Kind.LIST ? conversationId : ReceivedRanges.PRIVATE;
      ReceivedRanges ranges = author.getReceivedRanges();
      if (isNew || isKnown) {
        ranges.markArrived(groupId, message.stream(), message.sequence(), message.orderSeconds());
      } else {
        ranges.markWritten(groupId, message.stream(), message.sequence(), message.orderSeconds());
      }
      if (!isNew) {
        changes.markConversation(conversationId);
      }
    }
    return isNew || isKnown ? Outcome.APPLIED : Outcome.UNANSWERED;
  }

  private InboxEntry.Header createHeader(
      Device author, long conversationId, Directory.Kind kind, MessageHeader message) {
    GroupOption group = message.group();
    long orderKey =
        kind == Directory.Kind.TEAM && group != null
            ? TeamOrder.computeKey(message.writtenSeconds(), group.positionOffset(), author.getId())
            : OrderKeys.pack(message.orderSeconds(), message.sequence());
    return new InboxEntry.Header(
        conversationId,
        author.getId(),
        message.id(),
        message.id(),
        orderKey,
        message.writtenSeconds(),
        message.attemptSeconds(),
        message.expirySeconds(),
        clock.getNowSeconds());
  }

  private boolean isExpiredByUnconfirmedDate(MessageHeader message) {
    long deadlineSeconds =
        InboxEntry.getDeadlineSeconds(message.attemptSeconds(), message.expirySeconds());
    return clock.getConfirmedSeconds() < deadlineSeconds
        && deadlineSeconds <= clock.getNowSeconds();
  }

  private boolean isInTime(MessageHeader message) {
    long nowSeconds = clock.getNowSeconds();
    return nowSeconds
            < InboxEntry.getDeadlineSeconds(message.attemptSeconds(), message.expirySeconds())
        && message.attemptSeconds() <= nowSeconds + Epochs.MAX_FUTURE_SECONDS;
  }
}
