package org.driftpost.core.channel.protocol;

import java.util.List;
import org.driftpost.core.channel.mailbox.Inbox;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveOrder;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Delivers a message at most once, and otherwise tells its sender why not. */
public final class MessageHandler implements PacketHandler {
  private final NodeClock clock;
  private final NodeListener listener;
  private final Identity identity;
  private final Channels channels;
  private final Inbox inbox;
  private final Receipts receipts;
  private final Transmitter transmitter;

  public MessageHandler(
      NodeClock clock,
      NodeListener listener,
      Identity identity,
      Channels channels,
      Inbox inbox,
      Receipts receipts,
      Transmitter transmitter) {
    this.transmitter = transmitter;
    this.clock = clock;
    this.listener = listener;
    this.identity = identity;
    this.channels = channels;
    this.inbox = inbox;
    this.receipts = receipts;
  }

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;

    InboxEntry entry = inbox.find(channel, packet.messageId);
    if (entry == null) {
      if (!isInTime(packet)) {
        markWritten(channel, packet);
        return Outcome.REFUSED;
      }
      if (mayBeDuplicate(channel, packet)) {
        return refuseMessage(channel, packet);
      }
      entry = storeMessage(channel, packet);
      if (entry == null) {
        return Outcome.DEFERRED;
      }
    }
    channel.receiveOrder.markArrived(packet.stream, packet.sequence);
    receipts.requestAcknowledgment(entry);
    return Outcome.APPLIED;
  }

  private @Nullable InboxEntry storeMessage(Channel channel, Packet packet) {
    Channel team =
        packet.teamTag == 0 || packet.kind != Packet.Kind.MESSAGE
            ? null
            : findTeam(channel, packet.teamTag);
    ReceiveOrder order = channel.receiveOrder;
    long orderKey =
        team != null
            ? (long) packet.teamSequence << Short.SIZE | (packet.messageId & 0xffff)
            : packet.sequence == 0
                ? packet.createdSeconds
                : order.getOrderKey(packet.stream, packet.sequence);
    boolean visible =
        packet.kind == Packet.Kind.MESSAGE && !repeatsShownMessage(channel, packet, orderKey);
    InboxEntry entry = inbox.add(channel, team, packet, orderKey, visible);
    if (entry != null) {
      if (visible) {
        listener.onMessageDelivered(packet.messageId);
      }
      if (team != null) {
        team.sendOrder.advanceTo(packet.teamSequence);
        channels.save(team);
      }
      channels.markChanged(entry.getConversation());
    }
    return entry;
  }

  /**
   * Returns null if this node does not know the writer as a member; it then shows a plain message.
   */
  private @Nullable Channel findTeam(Channel writer, int tag) {
    for (Channel channel : channels.getAll()) {
      Group group = channel.group;
      if (group != null
          && !group.announceOnly
          && group.tag == tag
          && group.findMember(writer.id) >= 0) {
        return channel;
      }
    }
    return null;
  }

  /** The position decides if the original was deleted, and otherwise the text. */
  private boolean repeatsShownMessage(Channel channel, Packet packet, long orderKey) {
    ReceiveOrder order = channel.receiveOrder;
    if (!order.hasArrived(packet.stream, packet.sequence)) {
      return false;
    }
    List<InboxEntry> originals =
        inbox.selectMessages(entry -> entry.orderKey == orderKey && entry.channel.equals(channel));
    return originals.isEmpty()
        ? packet.isRepeat && order.isComplete(orderKey)
        : originals.stream().anyMatch(entry -> inbox.hasText(entry, packet.body));
  }

  private boolean isInTime(Packet packet) {
    long nowSeconds = clock.getNowSeconds();
    return nowSeconds < InboxEntry.getDeadlineSeconds(packet.createdSeconds, packet.expirySeconds)
        && packet.createdSeconds <= nowSeconds + Epochs.MAX_FUTURE_SECONDS;
  }

  /** Returns whether this node may have shown the message, and has since lost that record. */
  private boolean mayBeDuplicate(Channel channel, Packet packet) {
    boolean leftAfterRestore =
        packet.recipientInstance != 0
            && packet.recipientInstance == channel.session.restores.ownInstance;
    return packet.expirySeconds <= identity.deduplicationFloorSeconds
        || (!leftAfterRestore
            && packet.createdSeconds - packet.maxSenderLeadSeconds <= identity.getRestoreSeconds());
  }

  private Outcome refuseMessage(Channel channel, Packet packet) {
    // The sender seals the message again when it learns of the restore, and may then prove it new.
    boolean isFinal =
        channel.group == null
            && (packet.sealedSeconds != packet.createdSeconds
                || !channel.session.restores.isCatchingUp());
    if (isFinal && Receipts.hasMaxRefusals(channel)) {
      transmitter.sendReceipt(channel);
    }
    if (isFinal && !receipts.requestRefusal(channel, packet.messageId)) {
      return Outcome.DEFERRED;
    }
    markWritten(channel, packet);
    return Outcome.REFUSED;
  }

  private void markWritten(Channel channel, Packet packet) {
    channel.receiveOrder.markWritten(packet.stream, packet.sequence);
    channels.markChanged(channel);
  }
}
