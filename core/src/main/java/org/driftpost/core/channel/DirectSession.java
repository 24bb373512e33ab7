package org.driftpost.core.channel;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.crypto.spec.SecretKeySpec;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Direct delivery over one link; see docs/protocol/channels.md.
 *
 * <ol>
 *   <li>Each side offers salted direct addresses of its send chains, padded to a fixed count.
 *   <li>A side that recognizes one answers with its receipts, which proves that it has the key.
 *   <li>The offering side sends its pending packets, and the other acknowledges each record.
 * </ol>
 */
final class DirectSession implements DirectExchange {
  private static final int OFFER = 0;
  private static final int RECEIPTS = 1;
  private static final int PACKETS = 2;

  private static final int OFFER_ENTRY_COUNT = 12;

  /** Each handshake step adds chains, and with them an offer. Slots must fit in a byte. */
  private static final int MAX_OFFER_COUNT = 8;

  /** A record ends after this many bytes, so that a short encounter commits something. */
  private static final int TARGET_RECORD_BYTES = 400;

  private static final int MAX_RECEIPT_COUNT = 128;
  private static final int NO_INDEX = -1;

  /** A send chain that this side offered. */
  private static final class Offer {
    final Channel channel;
    final SendChain chain;
    final int epoch;

    /** The Noise message that the chain carries; null for the chain of messages. */
    final @Nullable PendingHandshake handshake;

    final ArrayDeque<Outbox.Entry> unsent = new ArrayDeque<>(0);
    byte @Nullable [] key;
    int slot;

    Offer(Channel channel, SendChain chain, int epoch, @Nullable PendingHandshake handshake) {
      this.channel = channel;
      this.chain = chain;
      this.epoch = epoch;
      this.handshake = handshake;
    }
  }

  /** A receive window that matched the peer's entry at {@code slot}. */
  private record Match(int slot, ReceiveWindow window, SecretKeySpec key) {}

  private final Parts parts;
  private final Services services;
  private final byte[] ownSalt;
  private final byte[] peerSalt;
  private final List<Offer> offers = new ArrayList<>();
  private final List<Match> matches = new ArrayList<>(0);
  private final IntArrayList peerEntries = new IntArrayList(OFFER_ENTRY_COUNT);
  private final ArrayDeque<Match> receiptsDue = new ArrayDeque<>(0);
  private final ArrayDeque<Offer> packetsDue = new ArrayDeque<>(0);
  private final ArrayDeque<Channel> offersDue = new ArrayDeque<>(0);
  private int offerCount;

  DirectSession(Parts parts, byte[] ownSalt, byte[] peerSalt) {
    this.parts = parts;
    this.services = parts.services;
    this.ownSalt = ownSalt;
    this.peerSalt = peerSalt;
  }

  @Override
  public byte @Nullable [] pollRecord() {
    if (offerCount == 0) {
      return createOffer(parts.maintenance.finishRestore() ? selectChannels() : new ArrayList<>());
    }
    if (!services.clock().isTrusted()) {
      return null;
    }
    if (!receiptsDue.isEmpty()) {
      return createReceipts(receiptsDue.remove());
    }
    if (!offersDue.isEmpty() && offerCount < MAX_OFFER_COUNT) {
      return createOffer(Collections.singletonList(offersDue.remove()));
    }
    return packetsDue.isEmpty() ? null : createPackets(packetsDue.remove());
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    if (length < 2 || !parts.maintenance.finishRestore()) {
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
    int type = input.get();
    if (type == OFFER) {
      handleOffer(input);
      return;
    }
    int slot = Fields.getUnsignedByte(input);
    byte[] ciphertext = Fields.getBytes(input, input.remaining());
    for (Offer offer : offers) {
      if (type == RECEIPTS && offer.slot == slot) {
        handleReceipts(offer, ciphertext);
      }
    }
    for (Match match : new ArrayList<>(matches)) {
      if (type == PACKETS && match.slot() == slot && match.window().isLive()) {
        handlePackets(match, ciphertext);
      }
    }
  }

  /** Returns the most recently active channels, then a random run of the other active ones. */
  private List<Channel> selectChannels() {
    List<Channel> active = parts.channels.active;
    List<Channel> selected = new ArrayList<>(OFFER_ENTRY_COUNT);
    int olderCount = active.size();
    while (olderCount > 0 && selected.size() < OFFER_ENTRY_COUNT / 4) {
      selected.add(active.get(--olderCount));
    }
    // Contacts who live in this node's zone are the likeliest peers.
    int start = olderCount == 0 ? 0 : services.random().nextInt(olderCount);
    int home = services.carrier().getHomeZone();
    for (int pass = 0; pass < 2; pass++) {
      int limit = pass == 0 ? OFFER_ENTRY_COUNT - 3 : OFFER_ENTRY_COUNT;
      for (int i = 0; i < olderCount && selected.size() < limit; i++) {
        Channel channel = active.get((start + i) % olderCount);
        if (pass == 0 ? Zones.getHome(channel.peerZones) == home : !selected.contains(channel)) {
          selected.add(channel);
        }
      }
    }
    return selected;
  }

  private byte[] createOffer(List<Channel> channels) {
    List<Offer> added = new ArrayList<>(OFFER_ENTRY_COUNT);
    for (Channel channel : channels) {
      for (PendingHandshake handshake : channel.handshakes) {
        addOffer(added, channel, handshake.chain, handshake);
      }
      if (channel.sendChain != null) {
        addOffer(added, channel, channel.sendChain, null);
      }
    }
    long[] entries = new long[OFFER_ENTRY_COUNT];
    for (int i = 0; i < entries.length; i++) {
      if (i < added.size()) {
        Offer offer = added.get(i);
        offer.slot = offerCount * OFFER_ENTRY_COUNT + i;
        entries[i] = offer.chain.getDirectAddress(offer.epoch);
      } else {
        entries[i] = services.random().nextLong();
      }
    }
    offers.addAll(added);
    offerCount++;
    createEntryPrf(ownSalt).apply(entries, 0, entries.length, entries, 0);
    ByteBuffer output =
        ByteBuffer.allocate(1 + OFFER_ENTRY_COUNT * Integer.BYTES).put((byte) OFFER);
    for (long entry : entries) {
      output.putInt((int) entry);
    }
    return output.array();
  }

  private void addOffer(
      List<Offer> added, Channel channel, SendChain chain, @Nullable PendingHandshake handshake) {
    for (Offer offer : offers) {
      if (offer.chain.equals(chain)) {
        return;
      }
    }
    if (added.size() < OFFER_ENTRY_COUNT) {
      added.add(new Offer(channel, chain, chain.getEpoch(services.getNowSeconds()), handshake));
    }
  }

  private void handleOffer(ByteBuffer input) {
    if (input.remaining() == OFFER_ENTRY_COUNT * Integer.BYTES
        && peerEntries.size() < MAX_OFFER_COUNT * OFFER_ENTRY_COUNT) {
      while (input.hasRemaining()) {
        peerEntries.add(input.getInt());
      }
      findMatches();
    }
  }

  private void findMatches() {
    AddressList expected = parts.addresses.getDirectAddresses();
    long[] entries = new long[expected.size];
    createEntryPrf(peerSalt).apply(expected.addresses, 0, expected.size, entries, 0);
    for (int i = 0; i < entries.length; i++) {
      int slot = peerEntries.indexOf((int) entries[i]);
      if (slot >= 0 && matches.stream().noneMatch(match -> match.slot() == slot)) {
        ReceiveWindow window = expected.windows[i];
        if (window.isLive()) {
          byte[] key = deriveKey(window.deriveEpochKey(), peerSalt, ownSalt);
          Match match = new Match(slot, window, new SecretKeySpec(key, "AES"));
          matches.add(match);
          receiptsDue.add(match);
        }
      }
    }
  }

  private byte[] createReceipts(Match match) {
    ReceiveChain chain = match.window().chain;
    Packet packet = new Packet(Packet.Kind.RECEIPT);
    if (chain.kind.carriesMessages() && chain.isLive()) {
      parts.transmitter.stamp(chain.channel, packet);
      packet.acknowledgments = parts.inbox.takeReceipts(chain.channel, MAX_RECEIPT_COUNT);
      if (!chain.channel.pendingReceipts.isEmpty()) {
        receiptsDue.add(match);
      }
    }
    ByteBuffer plaintext = ByteBuffer.allocate(packet.getEncodedBytes());
    packet.encode(plaintext);
    return sealRecord(RECEIPTS, match.slot(), match.key().getEncoded(), plaintext);
  }

  private void handleReceipts(Offer offer, byte[] ciphertext) {
    if (offer.epoch < offer.chain.keys.getFirstEpoch()) {
      return;
    }
    byte[] key = deriveKey(offer.chain.keys.deriveEpochKey(offer.epoch), ownSalt, peerSalt);
    byte[] plaintext = Siv.open(key, new byte[] {RECEIPTS}, ciphertext);
    Packet packet = plaintext == null ? null : Packet.decode(ByteBuffer.wrap(plaintext));
    Channel channel = offer.channel;
    // A contact that was removed or replaced during the encounter has no recovery key.
    if (packet == null || channel.recoveryKey == null) {
      return;
    }
    if (offer.handshake == null && services.reserveSpace(0)) {
      parts.receiver.applyStatus(channel, packet);
      parts.channels.save(channel);
      services.store().commit();
    }
    if (offer.key == null) {
      offer.key = key;
      if (offer.handshake == null) {
        offer.unsent.addAll(channel.pendingMessages);
      }
      packetsDue.add(offer);
    }
  }

  private byte[] createPackets(Offer offer) {
    ByteBuffer plaintext = ByteBuffer.allocate(TARGET_RECORD_BYTES + Envelope.MAX_BYTES);
    while (!offer.unsent.isEmpty() && plaintext.position() < TARGET_RECORD_BYTES) {
      Outbox.Entry entry = offer.unsent.remove();
      if (Outbox.isStored(entry) && entry.isPending(services.getNowSeconds())) {
        boolean sameChain =
            entry.chainId == offer.channel.sendChainId
                && offer.chain.equals(offer.channel.sendChain);
        plaintext.putShort((short) entry.epoch).putInt(sameChain ? entry.index : NO_INDEX);
        appendPacket(offer, parts.outbox.readPacket(entry), plaintext);
      }
    }
    if (plaintext.position() == 0) {
      Packet packet =
          new Packet(offer.handshake == null ? Packet.Kind.RECEIPT : Packet.Kind.HANDSHAKE);
      if (offer.handshake != null) {
        packet.body = offer.handshake.message;
      }
      appendPacket(offer, packet, plaintext.putShort((short) 0).putInt(NO_INDEX));
    }
    if (!offer.unsent.isEmpty()) {
      packetsDue.add(offer);
    }
    return sealRecord(PACKETS, offer.slot, Objects.requireNonNull(offer.key), plaintext);
  }

  private void appendPacket(Offer offer, Packet packet, ByteBuffer plaintext) {
    parts.transmitter.stamp(offer.channel, packet);
    if (offer.handshake == null && offer.chain.equals(offer.channel.sendChain)) {
      packet.acknowledgments = parts.inbox.takeReceipts(offer.channel, 4);
      offer.channel.replyOwed = false;
    }
    // The answer on this link serves as the reply.
    packet.replyRequested = false;
    packet.encode(plaintext);
  }

  private void handlePackets(Match match, byte[] ciphertext) {
    byte[] plaintext = Siv.open(match.key().getEncoded(), new byte[] {PACKETS}, ciphertext);
    if (plaintext == null) {
      return;
    }
    ReceiveChain chain = match.window().chain;
    int keyVersion = parts.channels.getKeyVersion();
    boolean applied = false;
    for (ByteBuffer input = ByteBuffer.wrap(plaintext); input.remaining() > 2 + 4; ) {
      int epoch = Fields.getUnsignedShort(input);
      int index = input.getInt();
      Packet packet = Packet.decode(input);
      if (packet == null || !chain.isLive() || !parts.receiver.applyPacket(chain, packet)) {
        break;
      }
      applied = true;
      retireEnvelope(match.window(), epoch, index);
    }
    if (!applied) {
      return;
    }
    parts.channels.save(chain.channel);
    services.store().commit();
    if (chain.kind.carriesMessages() && !receiptsDue.contains(match)) {
      receiptsDue.add(match);
    }
    if (keyVersion != parts.channels.getKeyVersion()) {
      offersDue.add(chain.channel);
      findMatches();
    }
  }

  /** Retires the address of the envelope that carries the same message through the network. */
  private void retireEnvelope(ReceiveWindow current, int epoch, int index) {
    if (index >= 0 && index < SendChain.MAX_INDEX_COUNT && epoch <= current.epoch) {
      ReceiveWindow window = current.chain.getWindow(epoch);
      if (window != null && !window.isRetired(index)) {
        parts.addresses.retire(window, index);
      }
    }
  }

  /** Commits first: a record must not vouch for state that a crash could undo. */
  private byte[] sealRecord(int type, int slot, byte[] key, ByteBuffer plaintext) {
    services.store().commit();
    byte[] ciphertext = Siv.seal(key, new byte[] {(byte) type}, Fields.toArray(plaintext));
    return ByteBuffer.allocate(2 + ciphertext.length)
        .put((byte) type)
        .put((byte) slot)
        .put(ciphertext)
        .array();
  }

  private static byte[] deriveKey(byte[] epochKey, byte[] offerSalt, byte[] answerSalt) {
    return Kdf.derive(epochKey, "driftpost direct", offerSalt, answerSalt);
  }

  private static AddressPrf createEntryPrf(byte[] salt) {
    return new AddressPrf(Kdf.derive(salt, "driftpost direct offer"));
  }
}
