package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.TeamOrder;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;

/** Creates packets, and fills the space that they leave with what the contact should know. */
public record PacketBuilder(ChannelContext context, KeyUpdater keyUpdater)
    implements ChannelService {

  /** Returns a packet that describes this node now, with a status unless it holds a message. */
  public Packet createPacket(Channel channel, Packet.Kind kind) {
    Packet packet = new Packet(kind);
    packet.sealedSeconds = clock().getNowSeconds();
    channel.markSealed(packet.sealedSeconds);
    packet.hasStatus = !kind.hasMessageId();
    packet.senderZones = zones().getOwnZones();
    packet.recipientZonesDigest = Zones.getDigest(channel.zones.peer);
    packet.replyRequested =
        channel.zones.isUpdatePending() || channel.session.state == Session.State.ANSWERED;
    return packet;
  }

  public Packet createHandshake(Channel channel, byte[] message) {
    Packet packet = createPacket(channel, Packet.Kind.HANDSHAKE);
    packet.body = message;
    packet.mergesContacts = !keepsOtherContact(channel, message);
    return packet;
  }

  /**
   * Returns whether {@code message} is of a first handshake beside another contact of the device,
   * as release 0.3.0 keeps it. An upgraded device must not end that contact's session.
   */
  private boolean keepsOtherContact(Channel channel, byte[] message) {
    return channel.isContact()
        && Stream.of(ReceiveChain.Kind.INVITATION, ReceiveChain.Kind.REPLY)
            .map(channel.session::findHandshake)
            .anyMatch(handshake -> handshake != null && Arrays.equals(handshake.message, message))
        && channels().listDuplicates(channel).stream()
            .anyMatch(
                other ->
                    other.isContact()
                        && !other.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)
                        && other.session.rootKey != null
                        && !other.session.isStopped());
  }

  /** Returns a packet of at most {@link Packet#MAX_BYTES} for a pending entry. */
  public Packet createMessage(OutboxEntry entry, byte[] text) {
    Session session = entry.channel.session;
    OutboxEntry message = entry.parent == null ? entry : entry.parent;
    Packet packet =
        createPacket(
            entry.channel,
            message.hasAnyFlag(OutboxEntry.NOTICE) ? Packet.Kind.NOTICE : Packet.Kind.MESSAGE);
    packet.body = text;
    packet.messageId = entry.messageId;
    packet.createdSeconds = entry.createdSeconds;
    packet.expirySeconds = entry.expirySeconds;
    packet.origin = message.origin;
    packet.wasAcknowledged = outbox().isEarlierSendAcknowledged(message, entry.channel);
    if (!message.channel.isTeam()) {
      packet.stream = message.stream;
      packet.isRepeat = message.repeat;
      packet.sequence = message.channel.sendOrder.getWireSequence(message.stream, message.sequence);
      packet.hasFormerStream =
          packet.sequence > 0 && message.channel.sendOrder.isFormerStream(message.stream);
    }
    boolean repeatsPosition = message.repeat && (packet.sequence > 0 || message.channel.isTeam());
    // The recipient may have shown an earlier send, which only the position identifies.
    packet.isOriginAResend = message.isOriginAResend && repeatsPosition && !packet.wasAcknowledged;
    // Before a handshake completes, the two sides may have different root keys.
    packet.hasExplicitId =
        session.state == Session.State.INITIATED
            || packet.messageId
                != HandshakeKeys.deriveMessageId(
                    session, true, packet.stream, packet.sequence, packet.createdSeconds);
    if (session.recovery.needsInstance(packet.createdSeconds)) {
      int instance = entry.getTransmission().recipientInstance;
      // Without an instance, the contact would judge by the clocks whether a copy left too early.
      boolean mayPredateNotice =
          instance == 0 && packet.createdSeconds <= session.recovery.peerRestoreNoticeSeconds;
      packet.recipientInstance = mayPredateNotice ? ~session.getPeerInstance() : instance;
    }
    Group group = message.channel.group;
    if (group != null) {
      long orderKey = message.getProgress().orderKey;
      if (message.channel.isTeam() && TeamOrder.isLamportKey(orderKey)) {
        int offset = TeamOrder.getLamportOffset(orderKey);
        orderKey =
            TeamOrder.computeKey(message.getWrittenSeconds(), offset, identity().getPublicKey());
      }
      packet.group =
          new GroupOption(
              group.id,
              group.computeDigest(),
              TeamOrder.computeOffset(orderKey, packet.createdSeconds));
    }
    return packet;
  }

  /** Returns the size at which {@code packet} saves the envelopes that would otherwise follow. */
  public int getPreferredBytes(Channel channel, Packet packet, boolean withReceipts) {
    return packet.getEncodedBytes()
        + (!packet.hasStatus && needsStatus(channel, packet) ? packet.getStatusBytes() : 0)
        + (keyUpdater.isShareDue(channel.session) ? KeyShare.OPTION_BYTES : 0)
        + (withReceipts ? Receipts.getPendingBytes(channel) : 0);
  }

  /**
   * Adds options, the most valuable first, up to {@code maxBytes}. Returns the acknowledgments for
   * {@link Receipts#markSent}. The caller saves the channel if the packet gets a key share.
   */
  public List<InboxEntry> fillPacket(
      Channel channel, Packet packet, int maxBytes, boolean withReceipts) {
    int receiptBytes = withReceipts ? Receipts.getPendingBytes(channel) : 0;
    if (needsStatus(channel, packet)) {
      addStatus(packet, maxBytes);
    }
    int shareLimitBytes =
        keyUpdater.isShareDue(channel.session) ? maxBytes : maxBytes - receiptBytes;
    if (packet.getEncodedBytes() + KeyShare.OPTION_BYTES <= shareLimitBytes) {
      packet.keyShare = keyUpdater.takeShare(channel.session);
    }
    addStatus(packet, maxBytes - receiptBytes);
    channel.setReplyPending(channel.replyPending && !packet.hasStatus);
    return withReceipts
        ? receipts().fillPacket(channel, packet, maxBytes)
        : Collections.emptyList();
  }

  private static boolean needsStatus(Channel channel, Packet packet) {
    return packet.replyRequested
        || channel.replyPending
        || channel.zones.announced != packet.senderZones
        || channel.zones.hasFormerZoneAfter(Epochs.getEpoch(packet.sealedSeconds));
  }

  private static void addStatus(Packet packet, int maxBytes) {
    packet.hasStatus |= packet.getEncodedBytes() + packet.getStatusBytes() <= maxBytes;
  }
}
