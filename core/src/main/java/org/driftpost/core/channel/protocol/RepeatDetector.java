package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.ReceiveOrder;
import org.driftpost.core.channel.state.TeamOrder;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;

/**
 * Decides whether this node has shown the message of one packet, in another send or on another
 * channel. The author's device and the first ID decide. Releases up to 0.3.0 neither state nor
 * store the first ID of a resend, so the position stands in for it.
 *
 * @param stream the result of {@link ReceiveOrder#selectStream}
 */
record RepeatDetector(
    ChannelContext context,
    Channel author,
    Channel conversation,
    Packet packet,
    long stream,
    long orderKey)
    implements ChannelService {

  boolean wasShown() {
    if (inbox().hasShown(author.getDeviceHash(), packet.getFirstId())) {
      return true;
    }
    // A record of a release up to 0.3.0 has the ID of the resend that it showed.
    if (packet.origin != null && inbox().hasShown(author.getDeviceHash(), packet.messageId)) {
      return true;
    }
    ReceiveOrder order = conversation.receiveOrder;
    if (conversation.isTeam()) {
      return inbox().hasEntry(this::isOtherSend);
    }
    long floorSeconds =
        Math.max(identity().resendFloorSeconds, identity().legacyResendFloorSeconds);
    return order.hasArrived(stream, packet.sequence)
        && (inbox().hasEntry(entry -> isOtherSend(entry) && !mayBeCancellation(entry))
            || (packet.isRepeat
                && (!packet.hasFirstSendAsOrigin() || packet.getWrittenSeconds() <= floorSeconds)
                && order.hasCertainlyArrived(stream, packet.sequence)));
  }

  /** Returns whether the packet is a resend whose first send may have been shown and forgotten. */
  boolean mayBeForgotten() {
    if (packet.isRepeat
        && conversation.receiveOrder.hasArrived(stream, packet.sequence)
        && inbox()
            .hasEntry(
                entry ->
                    isOtherSend(entry) && mayBeCancellation(entry) && !isCancellation(entry))) {
      return true;
    }
    // If the packet lacks the time of the first send, a team's position contains it.
    boolean usesPositionTime = packet.isOriginAResend && conversation.isTeam();
    long writtenSeconds =
        usesPositionTime
            ? Math.min(TeamOrder.getPositionSeconds(orderKey), packet.createdSeconds)
            : packet.getWrittenSeconds();
    boolean mayPredateUpgrade =
        writtenSeconds <= identity().legacyResendFloorSeconds
            && conversation.isTeam()
            && inbox().mayHaveEvicted(writtenSeconds);
    return (packet.hasFirstSendAsOrigin() || usesPositionTime)
        && (writtenSeconds <= identity().resendFloorSeconds || mayPredateUpgrade)
        && !(packet.isRepeat && !conversation.receiveOrder.hasArrived(stream, packet.sequence));
  }

  /** A restored author can give the position of a lost message to a later one. */
  private boolean isOtherSend(InboxEntry entry) {
    // A position in a team depends on the author's device, and not on its channel.
    boolean hasSameAuthor =
        entry.channel.equals(author)
            || (conversation.isTeam()
                && conversation.equals(entry.group)
                && entry.deviceHash == author.getDeviceHash());
    if (!isInConversation(entry) || !hasSameAuthor) {
      return false;
    }
    long laterSeconds = entry.getWrittenSeconds() - packet.getWrittenSeconds();
    boolean isDeleted = entry.hasAnyFlag(InboxEntry.HIDDEN);
    if (conversation.isTeam() && TeamOrder.isLamportKey(entry.orderKey)) {
      // Release 0.2.0 gave each member's copy an ID of its own.
      return laterSeconds == 0
          && TeamOrder.matchesLamportKey(orderKey, entry.orderKey)
          && (isDeleted || hasSameText(entry));
    }
    // Without a sequence number the key is only a time, which several messages can share.
    if (entry.orderKey != orderKey || (!conversation.isTeam() && packet.sequence == 0)) {
      return false;
    }
    if (isDeleted) {
      return entry.deviceHash != 0
          && (isLegacyResend()
              || (packet.hasFirstSendAsOrigin() && entry.origin == null && laterSeconds > 0));
    }
    // Release 0.2.0 did not mark its resends, so the stated origin can be one of them.
    boolean mayPrecedeOrigin = packet.isRepeat && entry.hasEarlierVersion;
    return (isLegacyResend() || mayPrecedeOrigin || laterSeconds >= 0) && hasSameText(entry);
  }

  /** Releases up to 0.3.0 stored a cancellation like a deleted message. */
  private boolean mayBeCancellation(InboxEntry entry) {
    return entry.isLegacyTombstone
        && entry.hasAnyFlag(InboxEntry.HIDDEN)
        && entry.expirySeconds - entry.createdSeconds == Envelope.MAX_TTL_SECONDS
        && !conversation.receiveOrder.hasCertainlyArrived(stream, packet.sequence);
  }

  /** A message is cancelled before its expiry, and otherwise sent again only after it. */
  private boolean isCancellation(InboxEntry entry) {
    long lifetimeSeconds = packet.expirySeconds - packet.createdSeconds;
    return packet.createdSeconds < entry.expirySeconds
        || (packet.hasFirstSendAsOrigin()
            && entry.createdSeconds < packet.getWrittenSeconds() + lifetimeSeconds);
  }

  /** Release 0.2.0 stored a deleted team message without its team. Its key has no stream's rank. */
  private boolean isInConversation(InboxEntry entry) {
    return entry.getConversation().equals(conversation)
        || (conversation.isTeam()
            && entry.group == null
            && entry.hasAnyFlag(InboxEntry.HIDDEN)
            && entry.orderKey >>> Integer.SIZE == 0
            && entry.orderKey != entry.createdSeconds);
  }

  private boolean isLegacyResend() {
    return !packet.hasFirstSendAsOrigin()
        && (packet.isRepeat || (packet.group != null && packet.group.positionOffset() < 0));
  }

  private boolean hasSameText(InboxEntry entry) {
    return Arrays.equals(entry.readText(store()), packet.body);
  }
}
