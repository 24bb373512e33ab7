package org.driftpost.core.channel.direct;

import com.carrotsearch.hppc.IntIntHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.address.DirectAddresses;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSummary;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** The receiving role of a {@link DirectExchange}. Every method only stages. */
final class DirectReceiver {
  private static final int RECORD_OVERHEAD_BYTES =
      DirectRecords.SEALED_OVERHEAD_BYTES + DirectRecords.REFERENCE_BYTES;

  /** Nearly every lookup misses, and then finds an empty slot at once. */
  private static final double SPARSE_LOAD_FACTOR = 0.03;

  private final DirectDelivery delivery;
  private final byte[] ownSalt;
  private final byte[] peerSalt;

  /** The number of each entry that the peer has offered. Never iterated. */
  private final IntIntHashMap peerEntries =
      new IntIntHashMap(DirectRecords.OFFER_ENTRY_COUNT, SPARSE_LOAD_FACTOR);

  private int peerEntryCount;

  /** The ascending values of the peer's summary. */
  private int @Nullable [] peerSummary;

  /** The receive window that matched each entry number. */
  final Map<Integer, ReceiveWindow> matches = new LinkedHashMap<>();

  private final ArrayDeque<Integer> receiptsDue = new ArrayDeque<>(0);

  /** The records that answer resets of a lower generation. */
  private final ArrayDeque<byte[]> noticesDue = new ArrayDeque<>(0);

  DirectReceiver(DirectDelivery delivery, byte[] ownSalt, byte[] peerSalt) {
    this.delivery = delivery;
    this.ownSalt = ownSalt;
    this.peerSalt = peerSalt;
  }

  void handleOffer(ByteBuffer input) {
    int entryCount = DirectRecords.OFFER_ENTRY_COUNT;
    if (input.remaining() == entryCount * Integer.BYTES
        && peerEntryCount < DirectRecords.MAX_OFFER_COUNT * entryCount) {
      while (input.hasRemaining()) {
        peerEntries.put(input.getInt(), peerEntryCount++);
      }
      findMatches();
    }
  }

  void handleSummary(ByteBuffer input) {
    if (peerSummary == null) {
      peerSummary = DirectSummary.decode(input);
    }
  }

  /** Returns the request, which is only padding unless {@code ready}. */
  byte[] createRequest(boolean ready) {
    List<Long> addresses = new ArrayList<>();
    if (ready && peerSummary != null) {
      BitSet summarized = new BitSet(1 << DirectSummary.VALUE_BITS);
      for (int value : peerSummary) {
        summarized.set(value);
      }
      for (DirectAddresses expected : delivery.addresses().listDirectAddresses()) {
        int[] values =
            DirectSummary.computeValues(peerSalt, expected.getAddresses(), expected.getSize());
        for (int i = 0; i < values.length; i++) {
          ReceiveWindow window = summarized.get(values[i]) ? expected.findWindow(i) : null;
          if (window != null && canAnswer(window)) {
            addresses.add(expected.getAddresses()[i]);
          }
        }
      }
    }
    // Each match has the same chance if there are too many.
    int start = delivery.random().nextInt(Math.max(1, addresses.size()));
    Collections.rotate(addresses, start);
    return DirectSummary.encodeRequest(
        ownSalt, addresses.stream().mapToLong(Long::longValue).toArray(), delivery.random());
  }

  boolean hasDueRecord() {
    return !receiptsDue.isEmpty() || !noticesDue.isEmpty();
  }

  /** Returns a receipts record of at most {@code maxBytes}, or null. */
  byte @Nullable [] pollRecord(int maxBytes) {
    if (!noticesDue.isEmpty() && noticesDue.element().length <= maxBytes) {
      return noticesDue.remove();
    }
    receiptsDue.removeIf(entry -> !Objects.requireNonNull(matches.get(entry)).isLive());
    ReceiveWindow window = matches.get(receiptsDue.peek());
    Packet packet =
        window == null
            ? null
            : delivery.createAnswer(window.chain, maxBytes - RECORD_OVERHEAD_BYTES);
    if (window == null || packet == null) {
      return null;
    }
    int entry = receiptsDue.remove();
    if (window.chain.kind.carriesMessages()
        && packet.acknowledgments().length + packet.refusals().length > 0
        && delivery.hasPendingAnswers(window.chain.getChannel())) {
      receiptsDue.add(entry);
    }
    return sealAnswer(entry, window, packet);
  }

  private byte[] sealAnswer(int entry, ReceiveWindow window, Packet packet) {
    byte[] plaintext = Fields.encode(output -> DirectRecords.putPacket(output, packet, 0));
    return DirectRecords.seal(DirectRecords.RECEIPTS, entry, deriveKey(window), plaintext);
  }

  /** Applies a record's packets, and queues their receipts. Returns whether it applied any. */
  boolean handlePackets(int entry, byte[] ciphertext) {
    ReceiveWindow window = matches.get(entry);
    if (window == null || !window.isLive()) {
      return false;
    }
    ByteBuffer plaintext = DirectRecords.open(DirectRecords.PACKETS, deriveKey(window), ciphertext);
    List<Packet> applied =
        plaintext == null ? Collections.emptyList() : delivery.applyItems(window, plaintext);
    if (applied.isEmpty()) {
      return false;
    }
    Packet notice = delivery.createNotice(window.chain, applied.get(0));
    if (notice != null) {
      noticesDue.add(sealAnswer(entry, window, notice));
    }
    delivery.channels().saveIfStored(window.chain.getChannel());
    if (window.chain.kind.carriesMessages() && !receiptsDue.contains(entry)) {
      receiptsDue.add(entry);
    }
    return true;
  }

  void findMatches() {
    delivery.addresses().listDirectAddresses().forEach(this::findMatches);
  }

  private void findMatches(DirectAddresses expected) {
    long[] entries =
        DirectRecords.computeEntries(peerSalt, expected.getAddresses(), expected.getSize());
    for (int i = 0; i < entries.length; i++) {
      int entry = peerEntries.getOrDefault((int) entries[i], -1);
      ReceiveWindow window = entry < 0 ? null : expected.findWindow(i);
      if (window != null && !matches.containsKey(entry) && canAnswer(window)) {
        matches.put(entry, window);
        receiptsDue.add(entry);
      }
    }
  }

  /** A restored node takes messages once the contact knows of that, and can prove them new. */
  private boolean canAnswer(ReceiveWindow window) {
    ReceiveChain chain = window.chain;
    Session session = chain.getChannel().getSession();
    boolean isRecovered = !session.recovery.isUnconfirmed() || session.sendsOn(chain.sessionId);
    return delivery.channels().isOpen(chain.getChannel())
        && (isRecovered || !chain.kind.carriesMessages());
  }

  private byte[] deriveKey(ReceiveWindow window) {
    return DirectRecords.deriveKey(window.deriveEpochKey(), peerSalt, ownSalt);
  }
}
