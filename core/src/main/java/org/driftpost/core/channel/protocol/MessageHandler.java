package org.driftpost.core.channel.protocol;

import java.util.Objects;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.protocol.PacketHandler.Outcome;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.ReceiveOrder;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.TeamOrder;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** Delivers a message at most once, and otherwise tells its sender why not. */
public record MessageHandler(ChannelContext context, Transmitter transmitter)
    implements ChannelService {

  /** Delivers what {@code channel}'s contact wrote to this node, or to {@code group}. */
  public Outcome deliver(Channel channel, @Nullable Channel group, Packet packet) {
    Channel conversation = group == null ? channel : group;

    ReceiveOrder order = conversation.receiveOrder;
    long stream = order.selectStream(packet, channel.getDeviceHash());
    InboxEntry entry = inbox().find(channel, packet.messageId);
    if (entry == null) {
      if (!isInTime(packet)) {
        markWritten(conversation, packet, stream);
        return Outcome.REFUSED;
      }
      long orderKey = computeOrderKey(channel, conversation, packet, stream);
      RepeatDetector repeats =
          new RepeatDetector(context, channel, conversation, packet, stream, orderKey);
      boolean isMessage = packet.kind == Packet.Kind.MESSAGE;
      boolean visible = isMessage && !repeats.wasShown();
      // Only a resend can follow a cancellation, unless a restore has revived the message.
      boolean isRevived = !packet.isRepeat && order.isCancelled(orderKey);
      if (((visible || !isMessage) && mayBeDuplicate(channel, packet))
          || (visible && (isRevived || repeats.mayBeForgotten()))) {
        return refuseMessage(channel, conversation, packet, stream);
      }
      entry = inbox().add(channel, group, packet, orderKey, visible);
      if (entry == null) {
        return Outcome.DEFERRED;
      }
      if (visible) {
        context.listener().onMessageDelivered(packet.messageId);
      }
      channels().markChanged(conversation);
    }
    if (packet.kind == Packet.Kind.MESSAGE) {
      order.markDelivered(stream, packet.sequence);
    } else {
      order.markCancelled(stream, packet.sequence);
    }
    if (entry.hasAnyFlag(InboxEntry.HELD)) {
      // A receipt or a vaccine would say that it was shown. Its release sends the receipt.
      return Outcome.REFUSED;
    }
    receipts().requestAcknowledgment(entry);
    return Outcome.APPLIED;
  }

  private static long computeOrderKey(
      Channel channel, Channel conversation, Packet packet, long stream) {
    if (conversation.isTeam()) {
      return TeamOrder.computeKey(
          packet.createdSeconds,
          Objects.requireNonNull(packet.group).positionOffset(),
          Objects.requireNonNull(channel.session.peerStaticKey));
    }
    return packet.sequence == 0
        ? packet.createdSeconds
        : conversation.receiveOrder.getOrderKey(stream, packet.sequence);
  }

  private boolean isInTime(Packet packet) {
    long nowSeconds = clock().getNowSeconds();
    return nowSeconds < InboxEntry.getDeadlineSeconds(packet.createdSeconds, packet.expirySeconds)
        && packet.createdSeconds <= nowSeconds + Epochs.MAX_FUTURE_SECONDS;
  }

  /** Returns whether this node may have shown the message, and has since lost that record. */
  private boolean mayBeDuplicate(Channel channel, Packet packet) {
    Session session = channel.session;
    if (packet.expirySeconds <= identity().deduplicationFloorSeconds) {
      return true;
    }
    if (session.isOwnInstance(packet.recipientInstance)) {
      return false;
    }
    boolean leftBeforeNotice =
        session.recovery.isRecentlyRestored(clock().getConfirmedSeconds())
            && (packet.hasEarlierKeys || packet.recipientInstance != 0);
    long senderSeconds = Math.max(packet.createdSeconds, packet.sealedSeconds);
    if (leftBeforeNotice
        && packet.kind == Packet.Kind.MESSAGE
        && senderSeconds > clock().getNowSeconds() + Packet.MAX_LEAD_SECONDS) {
      // The lost disk's clock may have agreed with the sender's. A later copy no longer shows that.
      identity().markDatedAhead(packet.createdSeconds);
    }
    return (leftBeforeNotice && identity().wasDatedAhead(packet.createdSeconds))
        || packet.createdSeconds - packet.maxSenderLeadSeconds <= identity().restoreSeconds;
  }

  private Outcome refuseMessage(Channel channel, Channel conversation, Packet packet, long stream) {
    // The sender seals the message again when it learns of the restore, and may then prove it new.
    boolean isFinal =
        packet.sealedSeconds != packet.createdSeconds || !channel.session.recovery.isUnconfirmed();
    // In place of a list's shared envelope, a restored member gets a copy, which decides.
    isFinal &=
        packet.signature == null
            || !channel.session.recovery.peerSendsListCopies
            || channel.session.recovery.ownId.generation() == 0
            || packet.createdSeconds - packet.maxSenderLeadSeconds > identity().restoreSeconds;
    if (isFinal && Receipts.hasMaxRefusals(channel)) {
      transmitter.sendReceipt(channel);
    }
    if (isFinal && !receipts().requestRefusal(channel, packet.messageId)) {
      return Outcome.DEFERRED;
    }
    markWritten(conversation, packet, stream);
    return Outcome.REFUSED;
  }

  private void markWritten(Channel channel, Packet packet, long stream) {
    if (packet.kind == Packet.Kind.NOTICE) {
      // A cancellation only takes a number, also if it is late or may be a duplicate.
      channel.receiveOrder.markCancelled(stream, packet.sequence);
    } else {
      channel.receiveOrder.markWritten(stream, packet.sequence);
    }
    channels().markChanged(channel);
  }
}
