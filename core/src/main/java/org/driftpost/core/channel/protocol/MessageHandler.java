package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.protocol.PacketHandler.Outcome;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.ReceiveOrder;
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

    InboxEntry entry = inbox().find(channel, packet.messageId);
    if (entry == null) {
      if (!isInTime(packet)) {
        markWritten(conversation, packet);
        return Outcome.REFUSED;
      }
      if (mayBeDuplicate(channel, packet)) {
        return refuseMessage(channel, conversation, packet);
      }
      entry = storeMessage(channel, group, packet);
      if (entry == null) {
        return Outcome.DEFERRED;
      }
    }
    if (packet.kind == Packet.Kind.MESSAGE) {
      conversation.receiveOrder.markDelivered(packet.stream, packet.sequence);
    } else {
      conversation.receiveOrder.markCancelled(packet.stream, packet.sequence);
    }
    receipts().requestAcknowledgment(entry);
    return Outcome.APPLIED;
  }

  private @Nullable InboxEntry storeMessage(
      Channel channel, @Nullable Channel group, Packet packet) {
    Channel conversation = group == null ? channel : group;
    ReceiveOrder order = conversation.receiveOrder;
    long orderKey =
        packet.sequence == 0
            ? packet.createdSeconds
            : order.getOrderKey(packet.stream, packet.sequence);
    if (conversation.isTeam()) {
      orderKey =
          TeamOrder.computeKey(
              packet.createdSeconds,
              Objects.requireNonNull(packet.group).positionOffset(),
              Objects.requireNonNull(channel.session.peerStaticKey));
    }
    boolean isRepeat =
        conversation.isTeam()
            ? inbox().hasTeamMessage(channel, conversation, orderKey, packet.body)
            : repeatsShownMessage(conversation, packet, orderKey);
    boolean visible = packet.kind == Packet.Kind.MESSAGE && !isRepeat;
    InboxEntry entry = inbox().add(channel, group, packet, orderKey, visible);
    if (entry != null) {
      if (visible) {
        context.listener().onMessageDelivered(packet.messageId);
      }
      channels().markChanged(entry.getConversation());
    }
    return entry;
  }

  /** The position decides if the original was deleted, and otherwise the text. */
  private boolean repeatsShownMessage(Channel channel, Packet packet, long orderKey) {
    ReceiveOrder order = channel.receiveOrder;
    if (!order.hasArrived(packet.stream, packet.sequence)) {
      return wasResentInEarlierSession(channel, packet);
    }
    List<InboxEntry> originals =
        inbox()
            .selectMessages(
                entry -> entry.orderKey == orderKey && entry.getConversation().equals(channel));
    return originals.isEmpty()
        ? packet.isRepeat && orderKey >= order.firstCompleteKey
        : originals.stream().anyMatch(entry -> Arrays.equals(entry.readText(store()), packet.body));
  }

  /** A restore can revive a cancelled message, and lose the session in which it was resent. */
  private boolean wasResentInEarlierSession(Channel channel, Packet packet) {
    long startKey = channel.receiveOrder.getSessionStartKey();
    Predicate<InboxEntry> isResend =
        entry ->
            entry.orderKey < startKey
                && (int) entry.orderKey == packet.sequence
                && entry.createdSeconds > packet.createdSeconds
                && entry.getConversation().equals(channel)
                && Arrays.equals(entry.readText(store()), packet.body);
    return startKey != 0 && !inbox().selectMessages(isResend).isEmpty();
  }

  private boolean isInTime(Packet packet) {
    long nowSeconds = clock().getNowSeconds();
    return nowSeconds < InboxEntry.getDeadlineSeconds(packet.createdSeconds, packet.expirySeconds)
        && packet.createdSeconds <= nowSeconds + Epochs.MAX_FUTURE_SECONDS;
  }

  /** Returns whether this node may have shown the message, and has since lost that record. */
  private boolean mayBeDuplicate(Channel channel, Packet packet) {
    boolean leftAfterRestore = channel.session.isOwnInstance(packet.recipientInstance);
    return packet.expirySeconds <= identity().deduplicationFloorSeconds
        || (!leftAfterRestore
            && packet.createdSeconds - packet.maxSenderLeadSeconds <= identity().restoreSeconds);
  }

  private Outcome refuseMessage(Channel channel, Channel conversation, Packet packet) {
    // The sender seals the message again when it learns of the restore, and may then prove it new.
    boolean isFinal =
        packet.sealedSeconds != packet.createdSeconds || !channel.session.recovery.isUnconfirmed();
    if (isFinal && Receipts.hasMaxRefusals(channel)) {
      transmitter.sendReceipt(channel);
    }
    if (isFinal && !receipts().requestRefusal(channel, packet.messageId)) {
      return Outcome.DEFERRED;
    }
    markWritten(conversation, packet);
    return Outcome.REFUSED;
  }

  private void markWritten(Channel channel, Packet packet) {
    if (packet.kind == Packet.Kind.NOTICE) {
      // A cancellation only takes a number, also if it is late or may be a duplicate.
      channel.receiveOrder.markCancelled(packet.stream, packet.sequence);
    } else {
      channel.receiveOrder.markWritten(packet.stream, packet.sequence);
    }
    channels().markChanged(channel);
  }
}
