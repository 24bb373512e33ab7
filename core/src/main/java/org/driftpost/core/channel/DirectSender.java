package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** The sending role of a {@link DirectSession}. */
final class DirectSender {
  private static final int ENTRY_COUNT = DirectRecords.OFFER_ENTRY_COUNT;

  // Records start small, so that a short encounter commits something, and double to save syncs.
  private static final int FIRST_RECORD_BYTES = 200;
  private static final int MAX_RECORD_BYTES = 3200;

  private static final int RECEIPTS_PER_PACKET = 4;

  /** A send chain that this side offered. */
  private static final class Offer {
    final Channel channel;
    final SendChain chain;
    final long chainId;
    final int epoch;

    /** The Noise message that the chain carries; null for the chain of messages. */
    final @Nullable PendingHandshake handshake;

    /** Null until the peer has answered. */
    @Nullable ArrayDeque<Outbox.Entry> unsent;

    int slot;
    int recordBytes = FIRST_RECORD_BYTES;

    Offer(Channel channel, SendChain chain, int epoch, @Nullable PendingHandshake handshake) {
      this.channel = channel;
      this.chain = chain;
      this.chainId = channel.sendChainId;
      this.epoch = epoch;
      this.handshake = handshake;
    }

    /** Returns false once the contact is removed, replaced or rekeyed during the encounter. */
    boolean isLive() {
      return epoch >= chain.keys.getFirstEpoch()
          && (handshake == null
              ? channel.hasSession(chainId)
              : channel.handshakes.contains(handshake));
    }
  }

  private final Components components;
  private final Services services;
  private final byte[] ownSalt;
  private final byte[] peerSalt;
  private final List<Offer> offers = new ArrayList<>(ENTRY_COUNT);
  private final ArrayDeque<Offer> packetsDue = new ArrayDeque<>(0);
  private final ArrayDeque<Channel> offersDue = new ArrayDeque<>(0);
  private int offerCount;

  DirectSender(Components components, byte[] ownSalt, byte[] peerSalt) {
    this.components = components;
    this.services = components.services;
    this.ownSalt = ownSalt;
    this.peerSalt = peerSalt;
  }

  boolean hasOffered() {
    return offerCount > 0;
  }

  /** Returns the offer that every round starts with; only padding unless {@code ready}. */
  byte[] createFirstOffer(boolean ready) {
    return createOffer(ready ? selectChannels() : Collections.emptyList());
  }

  /** Queues an offer of the chains that a handshake on this link added to {@code channel}. */
  void requestOffer(Channel channel) {
    offersDue.add(channel);
  }

  byte @Nullable [] pollRecord() {
    if (!offersDue.isEmpty() && offerCount < DirectRecords.MAX_OFFER_COUNT) {
      return createOffer(Collections.singletonList(offersDue.remove()));
    }
    while (!packetsDue.isEmpty()) {
      Offer offer = packetsDue.remove();
      if (offer.isLive() && offer.unsent != null) {
        return createPackets(offer, offer.unsent);
      }
    }
    return null;
  }

  void handleReceipts(int slot, byte[] ciphertext) {
    for (Offer offer : offers) {
      if (offer.slot == slot && offer.isLive()) {
        ByteBuffer plaintext =
            DirectRecords.open(DirectRecords.RECEIPTS, deriveKey(offer), ciphertext);
        Packet packet = plaintext == null ? null : DirectRecords.getPacket(plaintext);
        if (packet != null) {
          applyReceipts(offer, packet);
        }
      }
    }
  }

  private void applyReceipts(Offer offer, Packet packet) {
    Channel channel = offer.channel;
    if (offer.handshake == null && services.reserveSpace(0)) {
      components.receiver.applyStatus(channel, packet);
      components.channels.save(channel);
      services.store().commit();
    }
    if (offer.unsent == null) {
      offer.unsent =
          offer.handshake == null ? new ArrayDeque<>(channel.pendingMessages) : new ArrayDeque<>();
      packetsDue.add(offer);
    }
  }

  /**
   * Returns the most recently active channels, then active ones in this node's home zone, whose
   * contacts are the likeliest peers, then others. A random start gives each its turn.
   */
  private List<Channel> selectChannels() {
    List<Channel> active = components.channels.active;
    List<Channel> selected = new ArrayList<>(ENTRY_COUNT);
    int olderCount = active.size();
    while (olderCount > 0 && selected.size() < ENTRY_COUNT / 4) {
      selected.add(active.get(--olderCount));
    }
    int start = olderCount == 0 ? 0 : services.random().nextInt(olderCount);
    int home = services.carrier().getHomeZone();
    for (int i = 0; i < olderCount && selected.size() < ENTRY_COUNT * 3 / 4; i++) {
      Channel channel = active.get((start + i) % olderCount);
      if (Zones.getHome(channel.peerZones) == home) {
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

  private byte[] createOffer(List<Channel> channels) {
    int firstIndex = offers.size();
    for (Channel channel : channels) {
      for (PendingHandshake handshake : channel.handshakes) {
        addOffer(firstIndex, channel, handshake.chain, handshake);
      }
      if (channel.sendChain != null) {
        addOffer(firstIndex, channel, channel.sendChain, null);
      }
    }
    long[] addresses = new long[ENTRY_COUNT];
    for (int i = 0; i < ENTRY_COUNT; i++) {
      Offer offer = firstIndex + i < offers.size() ? offers.get(firstIndex + i) : null;
      addresses[i] =
          offer == null ? services.random().nextLong() : offer.chain.getDirectAddress(offer.epoch);
    }
    offerCount++;
    ByteBuffer output =
        ByteBuffer.allocate(1 + ENTRY_COUNT * Integer.BYTES).put(DirectRecords.OFFER);
    for (long entry : DirectRecords.computeEntries(ownSalt, addresses, ENTRY_COUNT)) {
      output.putInt((int) entry);
    }
    return output.array();
  }

  private void addOffer(
      int firstIndex, Channel channel, SendChain chain, @Nullable PendingHandshake handshake) {
    for (int i = 0; i < firstIndex; i++) {
      if (offers.get(i).chain.equals(chain)) {
        return;
      }
    }
    if (offers.size() - firstIndex < ENTRY_COUNT) {
      Offer offer = new Offer(channel, chain, chain.getEpoch(services.getNowSeconds()), handshake);
      offer.slot = offerCount * ENTRY_COUNT + offers.size() - firstIndex;
      offers.add(offer);
    }
  }

  private byte[] createPackets(Offer offer, ArrayDeque<Outbox.Entry> unsent) {
    ByteBuffer plaintext = ByteBuffer.allocate(offer.recordBytes + 2 * Envelope.MAX_BYTES);
    while (!unsent.isEmpty() && plaintext.position() < offer.recordBytes) {
      Outbox.Entry entry = unsent.remove();
      if (entry.isPending(services.clock().getWallSeconds())) {
        int index = entry.chainId == offer.chainId ? entry.index : DirectRecords.NO_INDEX;
        plaintext.putInt(entry.space).putInt(index).put((byte) (Outbox.hasLeft(entry) ? 1 : 0));
        appendPacket(offer, components.outbox.readPacket(entry), plaintext);
      }
    }
    if (plaintext.position() == 0) {
      Packet packet =
          offer.handshake == null
              ? new Packet(Packet.Kind.RECEIPT)
              : offer.handshake.createPacket();
      appendPacket(offer, packet, plaintext.putInt(0).putInt(DirectRecords.NO_INDEX).put((byte) 0));
    }
    if (!unsent.isEmpty()) {
      offer.recordBytes = Math.min(2 * offer.recordBytes, MAX_RECORD_BYTES);
      packetsDue.add(offer);
    }
    return DirectRecords.seal(DirectRecords.PACKETS, offer.slot, deriveKey(offer), plaintext);
  }

  private void appendPacket(Offer offer, Packet packet, ByteBuffer plaintext) {
    components.transmitter.stamp(offer.channel, packet);
    // The receiver's answer on this link serves as the reply.
    packet.replyRequested = false;
    if (offer.handshake == null && offer.chainId == offer.channel.sendChainId) {
      packet.acknowledgments = components.inbox.takeReceipts(offer.channel, RECEIPTS_PER_PACKET);
      offer.channel.replyPending = false;
    }
    DirectRecords.putPacket(plaintext, packet);
  }

  private byte[] deriveKey(Offer offer) {
    return DirectRecords.deriveKey(offer.chain.keys.deriveEpochKey(offer.epoch), ownSalt, peerSalt);
  }
}
