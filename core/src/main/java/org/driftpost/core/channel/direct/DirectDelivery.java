package org.driftpost.core.channel.direct;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveWindow;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** Moves packets between the channels and the items of direct records. Every method only stages. */
public record DirectDelivery(
    ChannelContext context,
    AddressTable addresses,
    Receiver receiver,
    HandshakeHandler handshakes,
    PacketBuilder packets,
    DirectLists lists)
    implements ChannelService {
  /** Returns the answer to an offer of {@code chain}, or null if it exceeds {@code maxBytes}. */
  @Nullable Packet createAnswer(ReceiveChain chain, int maxBytes) {
    Packet packet = packets.createPacket(chain.channel, Packet.Kind.RECEIPT);
    packet.replyRequested = false;
    // On a handshake's chain the answer proves the key, and names who has used an invitation.
    packet.hasStatus = chain.kind.carriesMessages();
    Session.UsedInvitation used = chain.channel.session.usedInvitation;
    if (chain.kind == ReceiveChain.Kind.INVITATION && used != null) {
      packet.acknowledgments = new int[] {(int) used.sessionId()};
    }
    if (packet.getEncodedBytes() > maxBytes) {
      return null;
    }
    if (chain.kind.carriesMessages()) {
      // Repeated acknowledgments must leave the slot's space to packets.
      int usefulBytes = packet.getEncodedBytes() + Receipts.getPendingBytes(chain.channel);
      receipts()
          .markSent(
              chain.channel,
              receipts().fillPacket(chain.channel, packet, Math.min(usefulBytes, maxBytes)));
    }
    return packet;
  }

  /** Returns whether it staged a change. */
  boolean applyAnswer(DirectOffer offer, Packet packet) {
    PendingHandshake handshake = offer.handshake();
    boolean isRejection =
        handshake != null
            && handshake.kind == ReceiveChain.Kind.INVITATION
            && packet.acknowledgments.length > 0
            && packet.acknowledgments[0] != (int) handshake.sessionId;
    if ((handshake != null && !isRejection) || !store().reserveSpace(0)) {
      return false;
    }
    if (isRejection) {
      handshakes.rejectInvitation(offer.session());
    } else {
      offer.session().channel.zones.handlePeerClock(packet.sealedSeconds);
      receiver.applyStatus(offer.session().channel, packet);
    }
    channels().save(offer.session().channel);
    return true;
  }

  /**
   * Moves the messages that fit from {@code unsent} to {@code output}, or writes another packet.
   */
  void putItems(DirectOffer offer, ArrayDeque<OutboxEntry> unsent, ByteBuffer output) {
    for (; !unsent.isEmpty(); unsent.remove()) {
      OutboxEntry entry = unsent.getFirst();
      if (entry.isPending(clock().getWallSeconds())
          && (entry.recordId >= 0 || lists.isDue(entry))
          && !entry.isWithheld()
          && !putMessage(offer, entry, output)) {
        return;
      }
    }
    if (output.position() == 0) {
      Channel channel = offer.session().channel;
      Packet packet =
          offer.handshake() == null
              ? packets.createPacket(channel, Packet.Kind.RECEIPT)
              : packets.createHandshake(channel, offer.handshake().message);
      putItem(offer, packet, 0, DirectRecords.NO_INDEX, output);
    }
  }

  private boolean putMessage(DirectOffer offer, OutboxEntry entry, ByteBuffer output) {
    Transmission transmission = entry.getTransmission();
    outbox().startOverIfUnsent(entry);
    int space = 0;
    int index = DirectRecords.NO_INDEX;
    if (offer.hasEnvelopeOf(transmission)) {
      space = transmission.addresses.get(transmission.addresses.size() - 1).space();
      index =
          transmission.index | (entry.hasAnyFlag(OutboxEntry.SENT) ? DirectRecords.HAS_LEFT : 0);
    }
    OutboxEntry stored = entry.recordId < 0 ? Objects.requireNonNull(entry.parent) : entry;
    Packet packet = packets.createMessage(entry, stored.readText(store()));
    boolean fits = putItem(offer, packet, space, index, output);
    if (fits && stored.equals(entry)) {
      outbox().setFlags(entry, OutboxEntry.SENT_DIRECTLY);
    } else if (fits) {
      outbox().handleDirectCopy(entry);
    }
    return fits;
  }

  /** Returns false, with nothing changed, if the packet does not fit. */
  private boolean putItem(
      DirectOffer offer, Packet packet, int space, int index, ByteBuffer output) {
    Channel channel = offer.session().channel;
    // The receiver's answer on this link serves as the reply.
    packet.replyRequested = false;
    int maxBytes = output.remaining() - DirectRecords.ITEM_PREFIX_BYTES;
    if (packet.getEncodedBytes() > maxBytes) {
      return false;
    }
    if (offer.chain().equals(offer.session().sendChain)
        && output.position() == 0
        && store().reserveSpace(0)) {

      Receipts.requeueListReceipts(channel);
      int preferredBytes =
          packets.getPreferredBytes(channel, packet, true)
              + packet.getStatusBytes()
              + (offer.session().keyUpdate == null ? 0 : KeyShare.OPTION_BYTES);
      receipts()
          .markSent(
              channel,
              packets.fillPacket(channel, packet, Math.min(maxBytes, preferredBytes), true));
      channel.sealedListReceipts.clear();

      if (packet.keyShare != null) {
        channels().save(channel);
      }
    }
    output.putInt(space).putInt(index);
    output.putShort((short) (DirectRecords.REFERENCE_BYTES + packet.getEncodedBytes()));
    DirectRecords.putPacket(output, packet);
    return true;
  }

  /** Returns how many packets were applied before the first that is malformed or deferred. */
  int applyItems(ReceiveWindow current, ByteBuffer input, long startSeconds) {
    int appliedCount = 0;
    while (input.remaining() > DirectRecords.ITEM_PREFIX_BYTES && current.isLive()) {
      int space = input.getInt();
      int index = input.getInt();
      ByteBuffer item = DirectRecords.getFramed(input);
      Packet packet = item == null ? null : DirectRecords.getPacket(item);
      if (packet == null) {
        break;
      }
      packet.maxSenderLeadSeconds =
          Math.max(0, Math.min(Packet.MAX_LEAD_SECONDS, packet.sealedSeconds - startSeconds));
      current.chain.channel.zones.handlePeerClock(packet.sealedSeconds);
      PacketHandler.Outcome outcome = receiver.applyPacket(current.chain, packet);
      if (outcome == PacketHandler.Outcome.DEFERRED) {
        break;
      }
      appliedCount++;
      ReceiveWindow window = retireEnvelope(current, space, index & ~DirectRecords.HAS_LEFT);
      if (window != null
          && outcome == PacketHandler.Outcome.APPLIED
          && (index & DirectRecords.HAS_LEFT) != 0) {
        carrier()
            .addOwnVaccine(
                window.createVaccine(index & ~DirectRecords.HAS_LEFT),
                packet.getEndSeconds() + Envelope.MAX_EXPIRY_SLACK_SECONDS);
      }
    }
    return appliedCount;
  }

  /**
   * Saves fetching the envelope of a directly delivered message, and moves the tests past it.
   * Returns its window, or null if this node did not expect that envelope.
   */
  private @Nullable ReceiveWindow retireEnvelope(ReceiveWindow current, int space, int index) {
    int epoch = AddressSpace.getEpoch(space);
    int zone = AddressSpace.getZone(space);
    if (index < 0
        || index >= SendChain.MAX_INDEX_COUNT
        || epoch > current.getEpoch()
        || !zones().getReceivingZones(current.chain.channel, epoch).contains(zone)) {
      return null;
    }
    ReceiveWindow window = current.chain.getWindow(epoch, zone);
    if (window == null || window.isRetired(index)) {
      return null;
    }
    addresses.retire(window, index);
    return window;
  }
}
