package org.driftpost.core.channel.direct;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSummary;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.text.TextCodec;
import org.jspecify.annotations.Nullable;

/** The sending role of a {@link DirectExchange}. Every method only stages. */
final class DirectSender {
  private static final int ENTRY_COUNT = DirectRecords.OFFER_ENTRY_COUNT;

  private final DirectDelivery delivery;

  private final byte[] ownSalt;
  private final byte[] peerSalt;
  private final List<DirectOffer> offers = new ArrayList<>(ENTRY_COUNT);
  private final ArrayDeque<DirectOffer> packetsDue = new ArrayDeque<>(0);
  private final ArrayDeque<Channel> offersDue = new ArrayDeque<>(0);
  private int offerCount;
  private PendingChains pending;

  /** Whether the peer's request has named a chain, pending or idle. */
  private boolean isRequested;

  /** The pending chains that the peer's request has named, or null before it. */
  private @Nullable Map<SendChain, Channel> requestedChains;

  /** For each offer that the peer has answered, the IDs of the items still to send. */
  private final Map<DirectOffer, ArrayDeque<Long>> unsentIds = new HashMap<>();

  DirectSender(DirectDelivery delivery, byte[] ownSalt, byte[] peerSalt) {
    this.delivery = delivery;

    this.ownSalt = ownSalt;
    this.peerSalt = peerSalt;
    pending = new PendingChains(delivery, false);
  }

  /** Returns the offer that every round starts with; only padding unless {@code ready}. */
  byte[] createFirstOffer(boolean ready) {
    pending = new PendingChains(delivery, ready);
    return createOffer(pending.getChannels());
  }

  byte[] createSummary() {
    return pending.createSummary(ownSalt);
  }

  void handleRequest(ByteBuffer input) {
    if (requestedChains == null && input.remaining() == DirectSummary.REQUEST_BYTES - 1) {
      requestedChains = pending.findRequested(input, peerSalt);
      isRequested = !requestedChains.isEmpty();
      requestedChains.values().retainAll(pending.getChannels());
      requestedChains.values().forEach(this::requestOffer);
      queueRequestedPackets();
    }
  }

  /** Returns false only if the peer has not recognized a chain of any channel that is active. */
  boolean mayReachRecipient() {
    return isRequested || !unsentIds.isEmpty() || pending.hasUnlistedActiveChannel();
  }

  /** A metered link has no slots for the answer to a later offer, so the request stands for it. */
  private void queueRequestedPackets() {
    for (DirectOffer offer : offers) {
      if (offer.entry() >= ENTRY_COUNT
          && requestedChains != null
          && requestedChains.containsKey(offer.chain())
          && !unsentIds.containsKey(offer)) {
        queuePackets(offer);
      }
    }
  }

  /** Removes as many channels as one offer has entries for, at four chains each. */
  private List<Channel> pollDueChannels() {
    List<Channel> channels = new ArrayList<>();
    while (!offersDue.isEmpty() && channels.size() < ENTRY_COUNT / 4) {
      channels.add(offersDue.remove());
    }
    return channels;
  }

  /** Queues an offer of the chains that {@code channel} has gained since its last one. */
  void requestOffer(Channel channel) {
    Session session = channel.getSession();
    boolean isOffered =
        (session.getSendChain() == null || isOffered(session.getSendChain(), null))
            && session.getHandshakes().stream()
                .allMatch(handshake -> isOffered(handshake.chain, handshake));
    if (!isOffered
        && offerCount + offersDue.size() < DirectRecords.MAX_OFFER_COUNT
        && !offersDue.contains(channel)) {
      offersDue.add(channel);
    }
  }

  private boolean isOffered(SendChain chain, @Nullable PendingHandshake handshake) {
    return offers.stream()
        .anyMatch(
            offer -> offer.chain().equals(chain) && Objects.equals(offer.handshake(), handshake));
  }

  boolean hasDueRecord() {
    return !offersDue.isEmpty() || !packetsDue.isEmpty();
  }

  /** Returns an offer or a packets record of at most {@code maxBytes}, or null. */
  byte @Nullable [] pollRecord(int maxBytes) {
    if (!offersDue.isEmpty() && maxBytes >= DirectRecords.OFFER_BYTES) {
      byte[] offer = createOffer(pollDueChannels());
      queueRequestedPackets();
      return offer;
    }
    packetsDue.removeIf(offer -> !offer.isLive(delivery.channels()));
    if (packetsDue.isEmpty() || maxBytes <= DirectRecords.SEALED_OVERHEAD_BYTES) {
      return null;
    }
    DirectOffer offer = packetsDue.getFirst();
    ArrayDeque<Long> unsent = Objects.requireNonNull(unsentIds.get(offer));
    ByteBuffer plaintext = ByteBuffer.allocate(maxBytes - DirectRecords.SEALED_OVERHEAD_BYTES);
    delivery
        .channels()
        .callIsolated(
            offer.session().getChannel(),
            false,
            () -> {
              delivery.putItems(offer, unsent, plaintext);
              return true;
            });
    if (plaintext.position() == 0) {
      return null;
    }
    if (unsent.isEmpty()) {
      packetsDue.remove();
    }
    return DirectRecords.seal(
        DirectRecords.PACKETS, offer.entry(), deriveKey(offer), Fields.toArray(plaintext));
  }

  /** Returns whether it staged a change. */
  boolean handleReceipts(int entry, byte[] ciphertext) {
    for (DirectOffer offer : offers) {
      if (offer.entry() == entry && offer.isLive(delivery.channels())) {
        ByteBuffer plaintext =
            DirectRecords.open(DirectRecords.RECEIPTS, deriveKey(offer), ciphertext);
        Packet packet =
            plaintext == null ? null : DirectRecords.getPacket(plaintext, 0, TextCodec.BUILT_IN);
        return packet != null && applyReceipts(offer, packet);
      }
    }
    return false;
  }

  private boolean applyReceipts(DirectOffer offer, Packet packet) {
    if (!unsentIds.containsKey(offer)) {
      queuePackets(offer);
      if (offer.entry() >= ENTRY_COUNT
          && delivery.channels().isActive(offer.session().getChannel())) {
        // A slow link has no slots left for these packets, so the next round starts with them.
        delivery.channels().markActive(offer.session().getChannel(), Epochs.NEVER);
      }
    }
    return delivery
        .channels()
        .callIsolated(
            offer.session().getChannel(), false, () -> delivery.applyAnswer(offer, packet));
  }

  private void queuePackets(DirectOffer offer) {
    Channel channel = offer.session().getChannel();
    ArrayDeque<Long> unsent = new ArrayDeque<>();
    if (offer.handshake() == null) {
      unsent.addAll(delivery.listItemIds(channel));
    }
    unsentIds.put(offer, unsent);
    packetsDue.add(offer);
  }

  private byte[] createOffer(Collection<Channel> selected) {
    int firstIndex = offers.size();
    for (Channel channel : selected) {
      Session session = channel.getSession();
      if (delivery.channels().isOpen(channel) && session.getSendChain() != null) {
        for (PendingHandshake handshake : session.getHandshakes()) {
          addOffer(firstIndex, session, handshake.chain, handshake);
        }
        addOffer(firstIndex, session, session.getSendChain(), null);
      }
    }
    long[] addresses = new long[ENTRY_COUNT];
    for (int i = 0; i < ENTRY_COUNT; i++) {
      DirectOffer offer = firstIndex + i < offers.size() ? offers.get(firstIndex + i) : null;
      addresses[i] =
          offer == null
              ? delivery.random().nextLong()
              : offer.chain().getDirectAddress(offer.epoch());
    }
    offerCount++;
    ByteBuffer output = ByteBuffer.allocate(DirectRecords.OFFER_BYTES).put(DirectRecords.OFFER);
    for (long entry : DirectRecords.computeEntries(ownSalt, addresses, ENTRY_COUNT)) {
      output.putInt((int) entry);
    }
    return output.array();
  }

  private void addOffer(
      int firstIndex, Session session, SendChain chain, @Nullable PendingHandshake handshake) {
    int position = offers.size() - firstIndex;
    if (position >= ENTRY_COUNT || isOffered(chain, handshake)) {
      return;
    }
    int epoch = chain.getEpoch(delivery.clock().getNowSeconds());
    int earlierIndex = findOffer(session.getChannel(), chain.getDirectAddress(epoch));
    DirectOffer earlier = earlierIndex < 0 ? null : offers.get(earlierIndex);
    int entry = earlier == null ? offerCount * ENTRY_COUNT + position : earlier.entry();
    DirectOffer offer =
        new DirectOffer(
            session, chain, epoch, handshake, entry, session.getId(), session.getSendChainNumber());
    if (earlier == null) {
      offers.add(offer);
      return;
    }
    // A second entry for the address would repeat under the round's salt, unlike the padding.
    offers.set(earlierIndex, offer);
    if (unsentIds.containsKey(earlier)) {
      queuePackets(offer);
    }
  }

  /** Returns the index in {@link #offers} of the channel's offer of {@code address}, or -1. */
  private int findOffer(Channel channel, long address) {
    for (int index = 0; index < offers.size(); index++) {
      DirectOffer offer = offers.get(index);
      if (offer.session().getChannel().equals(channel)
          && offer.epoch() >= offer.chain().keys.getFirstEpoch()
          && offer.chain().getDirectAddress(offer.epoch()) == address) {
        return index;
      }
    }
    return -1;
  }

  private byte[] deriveKey(DirectOffer offer) {
    return DirectRecords.deriveKey(
        offer.chain().keys.deriveEpochKey(offer.epoch()), ownSalt, peerSalt);
  }
}
