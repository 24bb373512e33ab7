package org.driftpost.core.channel.direct;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSalts;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The sending role of a {@link DirectSession}. Every method only stages. */
public final class DirectSender {
  private static final int ENTRY_COUNT = DirectRecords.OFFER_ENTRY_COUNT;

  private final ChannelStore store;
  private final NodeClock clock;
  private final RandomSource random;
  private final ZoneResolver zones;
  private final Channels channels;
  private final Outbox outbox;
  private final Receiver receiver;
  private final HandshakeHandler handshakes;
  private final PacketBuilder packets;
  private final DirectSalts salts;
  private final List<DirectOffer> offers = new ArrayList<>(ENTRY_COUNT);
  private final ArrayDeque<DirectOffer> packetsDue = new ArrayDeque<>(0);
  private final ArrayDeque<Channel> offersDue = new ArrayDeque<>(0);
  private int offerCount;

  public DirectSender(
      ChannelStore store,
      NodeClock clock,
      RandomSource random,
      ZoneResolver zones,
      Channels channels,
      Outbox outbox,
      Receiver receiver,
      HandshakeHandler handshakes,
      PacketBuilder packets,
      DirectSalts salts) {
    this.store = store;
    this.clock = clock;
    this.random = random;
    this.zones = zones;
    this.channels = channels;
    this.outbox = outbox;
    this.receiver = receiver;
    this.handshakes = handshakes;
    this.packets = packets;
    this.salts = salts;
  }

  /** Returns the offer that every round starts with; only padding unless {@code ready}. */
  byte[] createFirstOffer(boolean ready) {
    return createOffer(ready ? selectChannels() : Collections.emptyList());
  }

  /** Queues an offer of the chains that {@code channel} has gained since its last one. */
  void requestOffer(Channel channel) {
    Session session = channel.session;
    boolean isOffered =
        (session.sendChain == null || isOffered(session.sendChain, null))
            && session.handshakes.stream()
                .allMatch(handshake -> isOffered(handshake.chain, handshake));
    if (!isOffered
        && offerCount + offersDue.size() < DirectRecords.MAX_OFFER_COUNT
        && !offersDue.contains(channel)) {
      offersDue.add(channel);
    }
  }

  private boolean isOffered(SendChain chain, @Nullable PendingHandshake handshake) {
    return offers.stream()
        .anyMatch(offer -> offer.chain.equals(chain) && Objects.equals(offer.handshake, handshake));
  }

  boolean hasDueRecord() {
    return !offersDue.isEmpty() || !packetsDue.isEmpty();
  }

  /** Returns an offer or a packets record of at most {@code maxBytes}, or null. */
  byte @Nullable [] pollRecord(int maxBytes) {
    if (!offersDue.isEmpty() && maxBytes >= DirectRecords.OFFER_BYTES) {
      return createOffer(Collections.singletonList(offersDue.remove()));
    }
    packetsDue.removeIf(offer -> !offer.isLive());
    if (packetsDue.isEmpty() || maxBytes <= DirectRecords.SEALED_OVERHEAD_BYTES) {
      return null;
    }
    DirectOffer offer = packetsDue.getFirst();
    ArrayDeque<OutboxEntry> unsent = Objects.requireNonNull(offer.unsent);
    ByteBuffer plaintext = ByteBuffer.allocate(maxBytes - DirectRecords.SEALED_OVERHEAD_BYTES);
    putMessages(offer, unsent, plaintext);
    if (plaintext.position() == 0 && unsent.isEmpty()) {
      Channel channel = offer.session.channel;
      putItem(
          offer,
          offer.handshake == null
              ? packets.createPacket(channel, Packet.Kind.RECEIPT)
              : packets.createHandshake(channel, offer.handshake.message),
          0,
          DirectRecords.NO_INDEX,
          plaintext);
    }
    if (plaintext.position() == 0) {
      return null;
    }
    if (unsent.isEmpty()) {
      packetsDue.remove();
    }
    return DirectRecords.seal(DirectRecords.PACKETS, offer.entry, deriveKey(offer), plaintext);
  }

  /** Returns whether it staged a change. */
  boolean handleReceipts(int entry, byte[] ciphertext) {
    for (DirectOffer offer : offers) {
      if (offer.entry == entry && offer.isLive()) {
        ByteBuffer plaintext =
            DirectRecords.open(DirectRecords.RECEIPTS, deriveKey(offer), ciphertext);
        Packet packet = plaintext == null ? null : DirectRecords.getPacket(plaintext);
        return packet != null && applyReceipts(offer, packet);
      }
    }
    return false;
  }

  private boolean applyReceipts(DirectOffer offer, Packet packet) {
    Channel channel = offer.session.channel;
    if (offer.handshake != null
        && offer.handshake.kind == ReceiveChain.Kind.INVITATION
        && packet.acknowledgments.length > 0
        && packet.acknowledgments[0] != (int) offer.handshake.sessionId
        && store.reserveSpace(0)) {
      handshakes.rejectInvitation(offer.session);
      channels.save(channel);
      return true;
    }
    if (offer.unsent == null) {
      offer.unsent =
          offer.handshake == null ? new ArrayDeque<>(channel.pendingMessages) : new ArrayDeque<>();
      packetsDue.add(offer);
    }
    if (offer.handshake != null || !store.reserveSpace(0)) {
      return false;
    }
    receiver.applyStatus(channel, packet);
    channels.save(channel);
    return true;
  }

  /**
   * Returns the most recently active channels, then active ones in this node's home zone, whose
   * contacts are the likeliest peers, then others. A random start gives each its turn.
   */
  private List<Channel> selectChannels() {
    List<Channel> active = channels.active;
    List<Channel> selected = new ArrayList<>(ENTRY_COUNT);
    int olderCount = active.size();
    while (olderCount > 0 && selected.size() < ENTRY_COUNT / 4) {
      selected.add(active.get(--olderCount));
    }
    int start = olderCount == 0 ? 0 : random.nextInt(olderCount);
    int home = Zones.getHome(zones.getOwnZones());
    for (int i = 0; i < olderCount && selected.size() < ENTRY_COUNT * 3 / 4; i++) {
      Channel channel = active.get((start + i) % olderCount);
      if (Zones.getHome(channel.zones.peer) == home) {
        selected.add(channel);
      }
    }
    for (int i = 0; i < olderCount && selected.size() < ENTRY_COUNT; i++) {
      Channel channel = active.get((start + i) % olderCount);
      if (!selected.contains(channel)) {
        selected.add(channel);
      }
    }
    return selected;
  }

  private byte[] createOffer(List<Channel> selected) {
    int firstIndex = offers.size();
    for (Channel channel : selected) {
      Session session = channel.session;
      if (channel.isOpen() && session.sendChain != null) {
        for (PendingHandshake handshake : session.handshakes) {
          addOffer(firstIndex, session, handshake.chain, handshake);
        }
        addOffer(firstIndex, session, session.sendChain, null);
      }
    }
    long[] addresses = new long[ENTRY_COUNT];
    for (int i = 0; i < ENTRY_COUNT; i++) {
      DirectOffer offer = firstIndex + i < offers.size() ? offers.get(firstIndex + i) : null;
      addresses[i] = offer == null ? random.nextLong() : offer.chain.getDirectAddress(offer.epoch);
    }
    offerCount++;
    ByteBuffer output = ByteBuffer.allocate(DirectRecords.OFFER_BYTES).put(DirectRecords.OFFER);
    for (long entry : DirectRecords.computeEntries(salts.own(), addresses, ENTRY_COUNT)) {
      output.putInt((int) entry);
    }
    return output.array();
  }

  private void addOffer(
      int firstIndex, Session session, SendChain chain, @Nullable PendingHandshake handshake) {
    int position = offers.size() - firstIndex;
    if (position < ENTRY_COUNT && !isOffered(chain, handshake)) {
      offers.add(
          new DirectOffer(
              session,
              chain,
              chain.getEpoch(clock.getNowSeconds()),
              handshake,
              offerCount * ENTRY_COUNT + position));
    }
  }

  /** Moves the pending messages that fit from {@code unsent} to {@code plaintext}, in order. */
  private void putMessages(
      DirectOffer offer, ArrayDeque<OutboxEntry> unsent, ByteBuffer plaintext) {
    for (; !unsent.isEmpty(); unsent.remove()) {
      OutboxEntry entry = unsent.getFirst();
      if (!entry.isPending(clock.getWallSeconds()) || entry.isWithheld()) {
        continue;
      }
      Transmission transmission = entry.getTransmission();
      outbox.startOverIfUnsent(entry);
      int space = 0;
      int index = DirectRecords.NO_INDEX;
      if (offer.hasEnvelopeOf(transmission)) {
        space = transmission.getSpace(transmission.getEnvelopeCount() - 1);
        index =
            transmission.index | (entry.hasAnyFlag(OutboxEntry.SENT) ? DirectRecords.HAS_LEFT : 0);
      }
      if (!putItem(
          offer, packets.createMessage(entry, entry.readText(store)), space, index, plaintext)) {
        return;
      }
      outbox.setFlags(entry, OutboxEntry.SENT_DIRECTLY);
    }
  }

  /** Returns false, with nothing changed, if the packet does not fit. */
  private boolean putItem(
      DirectOffer offer, Packet packet, int space, int index, ByteBuffer plaintext) {
    Channel channel = offer.session.channel;
    // The receiver's answer on this link serves as the reply.
    packet.replyRequested = false;
    int maxBytes = plaintext.remaining() - DirectRecords.ITEM_PREFIX_BYTES;
    if (packet.getEncodedBytes() > maxBytes) {
      return false;
    }
    if (offer.isCurrent() && plaintext.position() == 0 && store.reserveSpace(0)) {

      Receipts.requeueListReceipts(channel);
      int preferredBytes =
          packets.getPreferredBytes(channel, packet, true)
              + packet.getStatusBytes()
              + (offer.session.keyUpdate == null ? 0 : KeyShare.OPTION_BYTES);
      packets.fillPacket(channel, packet, Math.min(maxBytes, preferredBytes), true);
      channel.sealedListReceipts.clear();

      if (packet.keyShare != null) {
        channels.save(channel);
      }
    }
    plaintext
        .putInt(space)
        .putInt(index)
        .putShort((short) (DirectRecords.REFERENCE_BYTES + packet.getEncodedBytes()));
    DirectRecords.putPacket(plaintext, packet);
    return true;
  }

  private byte[] deriveKey(DirectOffer offer) {
    return DirectRecords.deriveKey(
        offer.chain.keys.deriveEpochKey(offer.epoch), salts.own(), salts.peer());
  }
}
