package org.driftpost.core.channel.direct;

import com.carrotsearch.hppc.IntIntHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.address.AddressList;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveWindow;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.UsedInvitation;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSalts;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** The receiving role of a {@link DirectSession}. Every method only stages. */
public final class DirectReceiver {
  private static final int RECORD_OVERHEAD_BYTES =
      DirectRecords.SEALED_OVERHEAD_BYTES + DirectRecords.REFERENCE_BYTES;

  /** A receive window that matched the peer's offer entry with the number {@code entry}. */
  private record Match(int entry, ReceiveWindow window) {}

  private final Carrier carrier;
  private final ZoneResolver zones;
  private final Channels channels;
  private final AddressTable addresses;
  private final Receiver receiver;
  private final PacketBuilder packets;
  private final Receipts receipts;
  private final DirectSalts salts;

  /** Precedes every packet of the peer, and so bounds how far the peer's clock is ahead. */
  private final long startSeconds;

  /** The number of each entry that the peer has offered. Never iterated. */
  private final IntIntHashMap peerEntries = new IntIntHashMap(DirectRecords.OFFER_ENTRY_COUNT);

  private int peerEntryCount;
  private final List<Match> matches = new ArrayList<>(0);
  private final ArrayDeque<Match> receiptsDue = new ArrayDeque<>(0);

  public DirectReceiver(
      Carrier carrier,
      ZoneResolver zones,
      Channels channels,
      AddressTable addresses,
      Receiver receiver,
      PacketBuilder packets,
      Receipts receipts,
      DirectSalts salts,
      long startSeconds) {
    this.carrier = carrier;
    this.zones = zones;
    this.channels = channels;
    this.addresses = addresses;
    this.receiver = receiver;
    this.packets = packets;
    this.receipts = receipts;
    this.salts = salts;
    this.startSeconds = startSeconds;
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

  /** Returns the channels whose contact is the peer. */
  List<Channel> listMatchedChannels() {
    List<Channel> matched = new ArrayList<>();
    matches.forEach(match -> matched.add(match.window().chain.channel));
    return matched;
  }

  boolean hasDueRecord() {
    return !receiptsDue.isEmpty();
  }

  /** Returns a receipts record of at most {@code maxBytes}, or null. */
  byte @Nullable [] pollRecord(int maxBytes) {
    receiptsDue.removeIf(match -> !match.window().isLive());
    if (receiptsDue.isEmpty()) {
      return null;
    }
    Match match = receiptsDue.getFirst();
    ReceiveChain chain = match.window().chain;
    Packet packet = packets.createPacket(chain.channel, Packet.Kind.RECEIPT);
    packet.replyRequested = false;
    // On a handshake's chain the answer proves the key, and names who has used an invitation.
    packet.hasStatus = chain.kind.carriesMessages();
    UsedInvitation used = chain.channel.session.usedInvitation;
    if (chain.kind == ReceiveChain.Kind.INVITATION && used != null) {
      packet.acknowledgments = new int[] {(int) used.sessionId()};
    }
    if (RECORD_OVERHEAD_BYTES + packet.getEncodedBytes() > maxBytes) {
      return null;
    }
    receiptsDue.remove();
    if (chain.kind.carriesMessages()) {
      // Repeated acknowledgments must leave the slot's space to packets.
      int usefulBytes = packet.getEncodedBytes() + Receipts.getPendingBytes(chain.channel);
      receipts.fillPacket(
          chain.channel, packet, Math.min(usefulBytes, maxBytes - RECORD_OVERHEAD_BYTES));
      if (packet.acknowledgments.length + packet.refusals.length > 0
          && Receipts.getPendingBytes(chain.channel) > 0) {
        receiptsDue.add(match);
      }
    }
    ByteBuffer plaintext =
        ByteBuffer.allocate(DirectRecords.REFERENCE_BYTES + packet.getEncodedBytes());
    DirectRecords.putPacket(plaintext, packet);
    return DirectRecords.seal(DirectRecords.RECEIPTS, match.entry(), deriveKey(match), plaintext);
  }

  /** Applies a record's packets, and queues their receipts. Returns whether it applied any. */
  boolean handlePackets(int entry, byte[] ciphertext) {
    Match match = findMatch(entry);
    if (match == null || !match.window().isLive()) {
      return false;
    }
    ByteBuffer plaintext = DirectRecords.open(DirectRecords.PACKETS, deriveKey(match), ciphertext);

    if (plaintext == null || applyItems(match.window(), plaintext) == 0) {
      return false;
    }
    ReceiveChain chain = match.window().chain;
    channels.save(chain.channel);
    if (chain.kind.carriesMessages() && !receiptsDue.contains(match)) {
      receiptsDue.add(match);
    }
    return true;
  }

  /** Returns how many packets were applied before the first that is malformed or deferred. */
  private int applyItems(ReceiveWindow current, ByteBuffer input) {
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
      PacketHandler.Outcome outcome = receiver.applyPacket(current.chain, packet);
      if (outcome == PacketHandler.Outcome.DEFERRED) {
        break;
      }
      appliedCount++;
      ReceiveWindow window = retireEnvelope(current, space, index & ~DirectRecords.HAS_LEFT);
      if (window != null
          && outcome == PacketHandler.Outcome.APPLIED
          && (index & DirectRecords.HAS_LEFT) != 0) {
        carrier.addOwnVaccine(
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
        || !zones.getReceivingZones(current.chain.channel, epoch).contains(zone)) {
      return null;
    }
    ReceiveWindow window = current.chain.getWindow(epoch, zone);
    if (window == null || window.isRetired(index)) {
      return null;
    }
    addresses.retire(window, index);
    return window;
  }

  void findMatches() {
    AddressList expected = addresses.getDirectAddresses();
    long[] entries = DirectRecords.computeEntries(salts.peer(), expected.addresses, expected.size);
    for (int i = 0; i < entries.length; i++) {
      int entry = peerEntries.getOrDefault((int) entries[i], -1);
      if (entry >= 0
          && findMatch(entry) == null
          && expected.windows[i].isLive()
          && expected.windows[i].chain.channel.isOpen()
          && isAnswerable(expected.windows[i].chain)) {
        Match match = new Match(entry, expected.windows[i]);
        matches.add(match);
        receiptsDue.add(match);
      }
    }
  }

  /**
   * A restored node takes messages once the contact knows of the restore, and can prove them new.
   */
  private static boolean isAnswerable(ReceiveChain chain) {
    Session session = chain.channel.session;
    return !chain.kind.carriesMessages()
        || !session.recovery.isCatchingUp()
        || session.sendsOn(chain.sessionId);
  }

  private @Nullable Match findMatch(int entry) {
    for (Match match : matches) {
      if (match.entry() == entry) {
        return match;
      }
    }
    return null;
  }

  private byte[] deriveKey(Match match) {
    return DirectRecords.deriveKey(match.window().deriveEpochKey(), salts.peer(), salts.own());
  }
}
