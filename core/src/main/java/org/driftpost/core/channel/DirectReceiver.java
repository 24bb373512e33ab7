package org.driftpost.core.channel;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** The receiving role of a {@link DirectSession}. */
final class DirectReceiver {
  private static final int MAX_RECEIPT_COUNT = 63;

  /** A receive window that matched the peer's entry at {@code slot}. */
  private record Match(int slot, ReceiveWindow window) {}

  private final Components components;
  private final byte[] ownSalt;
  private final byte[] peerSalt;
  private final Consumer<Channel> rekeyListener;
  private final IntArrayList peerEntries = new IntArrayList(DirectRecords.OFFER_ENTRY_COUNT);
  private final List<Match> matches = new ArrayList<>(0);
  private final ArrayDeque<Match> receiptsDue = new ArrayDeque<>(0);

  DirectReceiver(
      Components components, byte[] ownSalt, byte[] peerSalt, Consumer<Channel> rekeyListener) {
    this.components = components;
    this.ownSalt = ownSalt;
    this.peerSalt = peerSalt;
    this.rekeyListener = rekeyListener;
  }

  void handleOffer(ByteBuffer input) {
    int entryCount = DirectRecords.OFFER_ENTRY_COUNT;
    if (input.remaining() == entryCount * Integer.BYTES
        && peerEntries.size() < DirectRecords.MAX_OFFER_COUNT * entryCount) {
      while (input.hasRemaining()) {
        peerEntries.add(input.getInt());
      }
      findMatches();
    }
  }

  byte @Nullable [] pollRecord() {
    while (!receiptsDue.isEmpty()) {
      Match match = receiptsDue.remove();
      if (match.window().isLive()) {
        return createReceipts(match);
      }
    }
    return null;
  }

  /** Commits what the packets deliver, and queues their receipts. */
  void handlePackets(int slot, byte[] ciphertext) {
    Match match = findMatch(slot);
    if (match == null || !match.window().isLive()) {
      return;
    }
    ByteBuffer plaintext = DirectRecords.open(DirectRecords.PACKETS, deriveKey(match), ciphertext);
    int keyVersion = components.channels.getKeyVersion();
    if (plaintext == null || applyPackets(match.window(), plaintext) == 0) {
      return;
    }
    ReceiveChain chain = match.window().chain;
    components.channels.save(chain.channel);
    components.services.store().commit();
    if (chain.kind.carriesMessages() && !receiptsDue.contains(match)) {
      receiptsDue.add(match);
    }
    if (keyVersion != components.channels.getKeyVersion()) {
      rekeyListener.accept(chain.channel);
      findMatches();
    }
  }

  /** Returns how many packets were applied before the first that is malformed or has no room. */
  private int applyPackets(ReceiveWindow current, ByteBuffer input) {
    int appliedCount = 0;
    while (input.remaining() > DirectRecords.PACKET_PREFIX_BYTES && current.isLive()) {
      int space = input.getInt();
      int index = input.getInt();
      boolean hasLeft = input.get() != 0;
      Packet packet = DirectRecords.getPacket(input);
      if (packet == null || !components.receiver.applyPacket(current.chain, packet)) {
        break;
      }
      appliedCount++;
      retireEnvelope(
          current,
          space,
          index,
          hasLeft && !components.receiver.isRefused(current.chain.channel, packet)
              ? packet.expirySeconds + Envelope.MAX_EXPIRY_SLACK_SECONDS
              : 0);
    }
    return appliedCount;
  }

  /** Saves fetching the envelope of a directly delivered message, and moves the tests past it. */
  private void retireEnvelope(
      ReceiveWindow current, int space, int index, long vaccineExpirySeconds) {
    int epoch = AddressSpace.getEpoch(space);
    int zone = AddressSpace.getZone(space);
    if (index >= 0
        && index < SendChain.MAX_INDEX_COUNT
        && epoch <= current.getEpoch()
        && components.services.getReceivingZones(current.chain.channel).contains(zone)) {
      ReceiveWindow window = current.chain.getWindow(epoch, zone);
      if (window != null && !window.isRetired(index)) {
        components.addresses.retire(window, index);
        if (vaccineExpirySeconds != 0) {
          components
              .services
              .carrier()
              .addOwnVaccine(window.createVaccine(index), vaccineExpirySeconds);
        }
      }
    }
  }

  private void findMatches() {
    AddressList expected = components.addresses.getDirectAddresses();
    long[] entries = DirectRecords.computeEntries(peerSalt, expected.addresses, expected.size);
    for (int i = 0; i < entries.length; i++) {
      int slot = peerEntries.indexOf((int) entries[i]);
      if (slot >= 0 && findMatch(slot) == null) {
        Match match = new Match(slot, expected.windows[i]);
        matches.add(match);
        receiptsDue.add(match);
      }
    }
  }

  private @Nullable Match findMatch(int slot) {
    for (Match match : matches) {
      if (match.slot() == slot) {
        return match;
      }
    }
    return null;
  }

  private byte[] createReceipts(Match match) {
    ReceiveChain chain = match.window().chain;
    Packet packet = new Packet(Packet.Kind.RECEIPT);
    packet.sealedSeconds = components.services.getNowSeconds();
    // On a handshake's chain the answer proves the key and tells nothing else.
    if (chain.kind.carriesMessages()) {
      components.transmitter.stamp(chain.channel, packet);
      packet.acknowledgments = components.inbox.takeReceipts(chain.channel, MAX_RECEIPT_COUNT);
      if (!chain.channel.pendingReceipts.isEmpty()) {
        receiptsDue.add(match);
      }
    }
    ByteBuffer plaintext = ByteBuffer.allocate(6 + packet.getEncodedBytes());
    DirectRecords.putPacket(plaintext, packet);
    return DirectRecords.seal(DirectRecords.RECEIPTS, match.slot(), deriveKey(match), plaintext);
  }

  private byte[] deriveKey(Match match) {
    return DirectRecords.deriveKey(match.window().deriveEpochKey(), peerSalt, ownSalt);
  }
}
