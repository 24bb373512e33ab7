package org.driftpost.core.channel.direct;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.protocol.DueItem;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.protocol.Traffics;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Moves packets between the channels and the items of direct records. Every method only stages.
 *
 * @param listOwners the owners of this node's lists. An owner cannot offer thousands of channels,
 *     so each member offers the owner's, and the owner then offers that member's
 */
public record DirectDelivery(
    ChannelStore store,
    Channels channels,
    NodeClock clock,
    AddressTable addresses,
    Dispatcher dispatcher,
    ZoneResolver zones,
    Receipts receipts,
    HandshakeHandler handshakes,
    Traffics traffics,
    Carrier carrier,
    Receiver receiver,
    PacketBuilder packets,
    RandomSource random,
    Supplier<List<Device>> listOwners) {

  /** Returns the answer to an offer of {@code chain}, or null if it exceeds {@code maxBytes}. */
  @Nullable Packet createAnswer(ReceiveChain chain, int maxBytes) {
    Packet packet = packets.createReceipt(chain.getChannel()).withReplyRequested(false);
    if (!chain.kind.carriesMessages()) {
      // On a handshake's chain the answer proves the key, and names who has used an invitation.
      Session.UsedInvitation used = chain.getChannel().getSession().getUsedInvitation();
      packet = packet.withStatus(null);
      if (chain.kind == ReceiveChain.Kind.INVITATION && used != null) {
        packet = packet.withAnswers(new int[] {(int) used.sessionId()}, Packet.NO_IDS);
      }
    }
    int spareBytes = maxBytes - packet.getEncodedBytes(0);
    if (spareBytes < 0) {
      return null;
    }
    if (!chain.kind.carriesMessages() || !(chain.getChannel() instanceof Device device)) {
      return packet;
    }
    // Repeated acknowledgments must leave the slot's space to packets.
    Receipts.Filled filled =
        receipts.fillPacket(device, packet, Math.min(spareBytes, receipts.getPendingBytes(device)));
    receipts.markSent(device, filled.acknowledgedIds());
    return filled.packet();
  }

  boolean hasPendingAnswers(Channel channel) {
    return channel instanceof Device device && receipts.getPendingBytes(device) > 0;
  }

  /** Returns whether it staged a change. */
  boolean applyAnswer(DirectOffer offer, Packet packet) {
    PendingHandshake handshake = offer.handshake();
    if (packet.kind() == Packet.Kind.HANDSHAKE) {
      return receiver.applyDirectNotice(offer.session().getChannel(), packet);
    }
    boolean isRejection =
        handshake != null
            && handshake.kind == ReceiveChain.Kind.INVITATION
            && packet.acknowledgments().length > 0
            && packet.acknowledgments()[0] != (int) handshake.sessionId;
    if ((handshake != null && !isRejection) || !store.reserveSpace(0)) {
      return false;
    }
    Channel channel = offer.session().getChannel();
    if (isRejection) {
      handshakes.rejectInvitation(channel);
    } else {
      channel.getZones().handlePeerClock(packet.sealedSeconds());
      receiver.applyDirectAnswer(channel, packet);
    }
    channels.save(channel);
    return true;
  }

  /** Returns the notice that answers {@code packet} on {@code chain}, or null if none does. */
  @Nullable Packet createNotice(ReceiveChain chain, Packet packet) {
    Channel channel = chain.getChannel();
    byte[] notice =
        chain.kind == ReceiveChain.Kind.RECOVERY
            ? handshakes.resets().createNotice(channel.getSession(), packet.body())
            : null;
    return notice == null ? null : packets.createHandshake(channel, notice);
  }

  /** Returns the IDs of the items that {@code channel} can carry now. */
  List<Long> listItemIds(Channel channel) {
    Device device = channel.findDevice();
    return device != null && channel.equals(device.getSendingChannel())
        ? dispatcher.listDirectIds(device)
        : Collections.emptyList();
  }

  /**
   * Moves the items that fit from {@code unsentIds} to {@code output}, or writes another packet.
   */
  void putItems(DirectOffer offer, ArrayDeque<Long> unsentIds, ByteBuffer output) {
    Channel channel = offer.session().getChannel();
    for (; !unsentIds.isEmpty(); unsentIds.remove()) {
      Device device = Objects.requireNonNull(channel.findDevice());
      DueItem due = dispatcher.findDirectItem(device, unsentIds.getFirst());
      if (due != null
          && !traffics.callIsolated(due, () -> putDueItem(offer, device, due, output))) {
        return;
      }
    }
    if (output.position() == 0) {
      Packet packet =
          offer.handshake() == null
              ? packets.createReceipt(channel)
              : packets.createHandshake(channel, offer.handshake().message);
      putPacket(offer, packet, null, output);
    }
  }

  private boolean putDueItem(DirectOffer offer, Device device, DueItem due, ByteBuffer output) {
    long itemId = due.item().id();
    boolean fits =
        putPacket(
            offer,
            packets.createItemPacket(offer.session().getChannel(), due, NetworkTable.NO_ID),
            dispatcher.sharePosition(device, itemId, offer.sessionId(), offer.chainNumber()),
            output);
    if (fits) {
      due.traffic().handleDeparture(device, itemId, device.getPeerIncarnation());
    }
    return fits;
  }

  /** Returns false, with nothing changed, if the packet does not fit. */
  private boolean putPacket(
      DirectOffer offer, Packet bare, Dispatcher.@Nullable Position envelope, ByteBuffer output) {
    Channel channel = offer.session().getChannel();
    long stream = PacketBuilder.getDefaultStream(channel);
    // The receiver's answer on this link serves as the reply.
    Packet packet = bare.withReplyRequested(false);
    int maxBytes = output.remaining() - DirectRecords.ITEM_PREFIX_BYTES;
    if (packet.getEncodedBytes(stream) > maxBytes) {
      return false;
    }
    if (offer.chain().equals(offer.session().getSendChain())
        && output.position() == 0
        && store.reserveSpace(0)) {
      packet = addOptions(channel, packet, maxBytes);
    }
    if (envelope == null) {
      output.putInt(0).putInt(DirectRecords.NO_INDEX);
    } else {
      output.putInt(envelope.space());
      output.putInt(envelope.index() | (envelope.hasLeft() ? DirectRecords.HAS_LEFT : 0));
    }
    output.putShort((short) (DirectRecords.REFERENCE_BYTES + packet.getEncodedBytes(stream)));
    DirectRecords.putPacket(output, packet, stream);
    return true;
  }

  private Packet addOptions(Channel channel, Packet packet, int maxBytes) {
    int preferredBytes =
        packets.getPreferredBytes(channel, packet, true)
            + packets.getStatusBytes(channel)
            + (channel.getSession().getKeyUpdate() == null ? 0 : KeyShare.OPTION_BYTES);
    Receipts.Filled filled =
        packets.fillPacket(channel, packet, Math.min(maxBytes, preferredBytes), true);
    if (channel instanceof Device device) {
      receipts.markSent(device, filled.acknowledgedIds());
    }
    if (filled.packet().keyShare() != null) {
      channels.save(channel);
    }
    return filled.packet();
  }

  /**
   * Returns the packets that were applied before the first malformed one. It skips deferred ones.
   */
  List<Packet> applyItems(ReceiveWindow current, ByteBuffer input) {
    List<Packet> applied = new ArrayList<>();
    while (input.remaining() > DirectRecords.ITEM_PREFIX_BYTES && current.isLive()) {
      int space = input.getInt();
      int flaggedIndex = input.getInt();
      int index = flaggedIndex & ~DirectRecords.HAS_LEFT;
      ByteBuffer item = DirectRecords.getFramed(input);
      Packet packet =
          item == null
              ? null
              : DirectRecords.getPacket(item, current.chain.getDefaultStream(), packets.codec());
      if (packet == null) {
        break;
      }
      current.chain.getChannel().getZones().handlePeerClock(packet.sealedSeconds());
      Outcome outcome = receiver.applyPacket(current, DirectRecords.NO_INDEX, packet);
      if (outcome == Outcome.DEFERRED) {
        continue;
      }
      applied.add(packet);
      ReceiveWindow window = retireEnvelope(current, space, index);
      if (window != null && outcome == Outcome.APPLIED && index != flaggedIndex) {
        carrier.addOwnVaccine(
            window.createVaccine(index),
            packet.getEndSeconds() + Envelope.MAX_EXPIRY_SLACK_SECONDS);
      }
    }
    return applied;
  }

  /**
   * Saves fetching the envelope of a directly delivered item, and moves the tests past it. Returns
   * its window, or null if this node did not expect that envelope.
   */
  private @Nullable ReceiveWindow retireEnvelope(ReceiveWindow current, int space, int index) {
    int epoch = AddressSpace.getEpoch(space);
    int zone = AddressSpace.getZone(space);
    if (index < 0
        || index >= SendChain.MAX_INDEX_COUNT
        || epoch > current.getEpoch()
        || !zones.getReceivingZones(current.chain.getChannel(), epoch).contains(zone)) {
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
