package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Durations;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** Seals packets into envelopes and gives them to the carrier. Every method only stages. */
public record Transmitter(ChannelContext context, PacketBuilder packets, UnsentResets unsentResets)
    implements ChannelService {
  private static final int ENVELOPE_OVERHEAD_BYTES = Envelope.HEADER_BYTES + Siv.OVERHEAD_BYTES;

  /** An envelope, with the source and the index of its address. */
  private record Sealed(byte[] envelope, Transmission.Address address, int index) {}

  /** The size class of a filled packet, and the pending acknowledgments that it holds. */
  private record Options(int sizeClass, List<InboxEntry> receipts) {}

  /**
   * Gives a new entry its ID and lifetime, stores it, and seals it if the channel can send. The
   * caller has made space in the outbox.
   */
  public long submit(OutboxEntry entry, byte[] text, int ttlSeconds) {
    Channel channel = entry.channel;
    entry.setLifetime(clock().getWallSeconds(), clock().getWallSeconds() + ttlSeconds);
    int sequence = channel.sendOrder.getWireSequence(entry.stream, entry.sequence);
    entry.setMessageId(
        channel.session.rootKey == null || entry.hasAnyFlag(OutboxEntry.NOTICE)
            ? random().nextLong()
            : HandshakeKeys.deriveMessageId(
                channel.session, true, entry.stream, sequence, entry.createdSeconds));
    while (!outbox().isIdAvailable(entry.messageId)) {
      entry.setMessageId(random().nextLong());
    }
    enqueue(entry, text);
    return entry.messageId;
  }

  /** As {@link #submit}, for an entry that has its ID and lifetime. */
  public void enqueue(OutboxEntry entry, byte[] text) {
    Channel channel = entry.channel;
    if (!sendMessage(entry, text, Zones.UNKNOWN)) {
      outbox().save(entry, text);
      channels().save(channel);
    }
    channel.scheduleResendScan(
        Math.min(channel.resendDueSeconds, clock().getNowSeconds() + Durations.HOUR_SECONDS));
    channels().markActive(channel, channel.resendDueSeconds);
    channels().markChanged(channel);
  }

  /**
   * Seals a message for each of the contact's zones outside {@code coveredZones}, and saves the
   * entry. Returns false, with nothing changed, if the channel cannot send now.
   */
  boolean sendMessage(OutboxEntry entry, byte[] text, int coveredZones) {
    Channel channel = entry.channel;
    SendChain chain = channel.session.sendChain;
    int[] destinations = zones().getDestinations(channel);
    if (chain == null || !channel.isOpen() || entry.isWithheld() || !canSend(chain, destinations)) {
      return false;
    }
    Transmission transmission = entry.getTransmission();
    outbox().startOverIfUnsent(entry);
    transmission.markSealed(channel.session.id, clock().getNowSeconds(), channel.zones.peer);
    if (context.policy().sendsReceipts()) {
      channel.markUnanswered(clock().getNowSeconds());
      outbox().checkAddressReuse(entry, chain.getEpoch(clock().getNowSeconds()));
    }
    int[] newDestinations =
        Arrays.stream(destinations).filter(zone -> !Zones.covers(coveredZones, zone)).toArray();
    if (newDestinations.length > 0) {
      Packet packet = packets.createMessage(entry, text);
      int sizeClass =
          addMessageOptions(entry, packet, newDestinations.length == destinations.length);
      for (int zone : newDestinations) {
        sendMessageToZone(entry, chain, packet, zone, sizeClass);
      }
      transmission.awaitLatestEnvelopes(newDestinations.length);
    }
    outbox().save(entry, text);
    return true;
  }

  /** Returns the size class. Only one envelope of a burst grows for the same acknowledgments. */
  private int addMessageOptions(OutboxEntry entry, Packet packet, boolean goesToAllZones) {
    Channel channel = entry.channel;
    entry.getTransmission().setCarriedReceipts(Collections.emptyList());
    List<InboxEntry> pending = channel.pendingReceipts;
    boolean growsForReceipts =
        pending.isEmpty()
            || !channel
                .getCarriedReceipts(clock().getWallSeconds())
                .contains(pending.get(pending.size() - 1));
    Options options = addOptions(channel, packet, goesToAllZones, growsForReceipts);
    // An envelope with a shorter lifetime may expire on a route that a receipt would complete.
    if (packet.getEndSeconds() + Durations.HOUR_SECONDS
        >= packet.sealedSeconds + Envelope.MAX_TTL_SECONDS) {
      entry.getTransmission().setCarriedReceipts(options.receipts());
      if (growsForReceipts) {
        channel.setReceiptCarrier(entry);
      }
    }
    return options.sizeClass();
  }

  /**
   * Stages a message's acknowledgments as sent once its envelope to each zone has left. Until then
   * one could be withdrawn.
   */
  public void handleEnvelopeSent(long address) {
    OutboxEntry entry = outbox().findByAddress(address);
    if (entry == null) {
      return;
    }
    Transmission transmission = entry.getTransmission();
    if (!transmission.carriedReceipts.isEmpty()
        && entry.channel.session.sendsOn(transmission.sessionId)
        && transmission.markEnvelopeSent(address)) {
      receipts().markSent(entry.channel, transmission.carriedReceipts);
      transmission.setCarriedReceipts(Collections.emptyList());
    }
  }

  private void sendMessageToZone(
      OutboxEntry entry, SendChain chain, Packet packet, int zone, int sizeClass) {
    Channel channel = entry.channel;
    Sealed sealed = seal(channel, chain, packet, zone, sizeClass);
    entry.getTransmission().setLatestAddress(channel.session.getSendChainNumber(), sealed.index());
    outbox().addEnvelope(entry, sealed.address());
    if (packet.kind == Packet.Kind.MESSAGE) {
      context
          .listener()
          .onEnvelopeCreated(entry.messageId, Envelope.getAddress(sealed.envelope(), 0), zone);
    }
    carrier().addOwnEnvelope(sealed.envelope(), getPriority(entry));
    if (packet.keyShare != null) {
      channels().save(channel);
    } else {
      channels().saveSendCount(channel, sealed.address().space(), sealed.index() + 1);
    }
  }

  /**
   * Compares the loaded outbox with the envelopes that the node holds. A withdrawal, an erasure or
   * damage removes an envelope without changing its message's record, and the message is then
   * sealed again.
   */
  public void reloadEnvelopes() {
    for (OutboxEntry entry : outbox().entries.select(outbox()::isPending)) {
      Transmission transmission = entry.getTransmission();
      List<Transmission.Address> addresses = transmission.addresses;
      int latestCount =
          entry.channel.group != null
              ? addresses.size()
              : Zones.getTrip(transmission.zones) == Zones.NONE ? 1 : 2;
      for (int i = 0; i < addresses.size(); i++) {
        boolean isHeld =
            carrier().reloadOwnEnvelope(addresses.get(i).computeValue(), getPriority(entry));
        if (!isHeld && i >= addresses.size() - latestCount) {
          transmission.setSessionId(0);
        }
      }
    }
    for (Channel channel : channels().getAll()) {
      for (PendingHandshake handshake : channel.session.handshakes) {
        if (drawsIndex(channel, handshake.chain, handshake)) {
          reloadUnsentHandshake(channel, handshake);
        }
      }
    }
  }

  private void reloadUnsentHandshake(Channel channel, PendingHandshake handshake) {
    SendChain chain = handshake.chain;
    for (int zone : zones().getDestinations(channel)) {
      for (int space : chain.listUsedSpaces(zones().getSpaceZone(zone))) {
        byte[] epochKey = chain.keys.deriveEpochKey(AddressSpace.getEpoch(space));
        for (int index = 0; index < SendChain.FIRST_OVERFLOW_INDEX; index++) {
          long address = AddressSpace.computeAddress(space, computeSecret(epochKey, space, index));
          if (carrier().holdsUnsentEnvelope(address)) {
            unsentResets.addEnvelope(address, channel.session, handshake);
          }
        }
      }
    }
  }

  /** A node can lose the counts of a recovery or a pair chain. */
  private static boolean drawsIndex(
      Channel channel, SendChain chain, @Nullable PendingHandshake pending) {
    return chain.equals(channel.session.recoverySendChain)
        || (pending != null && !chain.keys.isRatcheted());
  }

  private static Priority getPriority(OutboxEntry entry) {
    return entry.urgent ? Priority.URGENT : Priority.ORDINARY;
  }

  /** Sends a packet without a message; returns whether it could. The caller saves the channel. */
  boolean sendReceipt(Channel channel) {
    return sendEmptyPackets(channel, zones().getDestinations(channel), Priority.CONTROL);
  }

  /** Wraps a Noise message or a reset at a fresh address. The caller saves the channel. */
  boolean sendHandshake(Channel channel, PendingHandshake handshake) {
    return sendHandshakePackets(
        channel,
        handshake.chain,
        zones().getDestinations(channel),
        handshake.message,
        handshake,
        false);
  }

  /** Withdraws message 1, which would use up the invitation of a contact that is being removed. */
  public void withdrawInitiation(Channel channel) {
    PendingHandshake handshake = channel.session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (handshake == null || !handshake.chain.keys.isRatcheted()) {
      return;
    }
    SendChain chain = handshake.chain;
    for (int space : chain.listLiveSpaces(clock().getNowSeconds())) {
      byte[] epochKey = chain.keys.deriveEpochKey(AddressSpace.getEpoch(space));
      for (int index = 0; index < chain.getCount(space); index++) {
        long secret = computeSecret(epochKey, space, index);
        carrier().removeOwnEnvelope(AddressSpace.computeAddress(space, secret));
      }
    }
  }

  /** Returns whether the largest envelope holds {@code packet}. */
  public static boolean fitsEnvelope(Packet packet) {
    return ENVELOPE_OVERHEAD_BYTES + packet.getEncodedBytes()
        <= Envelope.getSizeClassBytes(Envelope.SIZE_CLASS_COUNT - 1);
  }

  /** Sends a list's signed packet to one zone. The caller saves the entry. */
  public void sendListPacket(
      OutboxEntry entry, Packet packet, KeyChain keys, int epoch, int zone, int index) {
    byte[] epochKey = keys.deriveEpochKey(epoch);
    int space = AddressSpace.pack(epoch, zones().getSpaceZone(zone));
    long address = computeSecret(epochKey, space, index);
    context.listener().onEnvelopeCreated(entry.messageId, address, zone);
    int sizeClass = selectSizeClass(packet);
    carrier()
        .addOwnEnvelope(encrypt(packet, sizeClass, epochKey, address, zone), Priority.ORDINARY);
    outbox().addEnvelope(entry, new Transmission.Address(Transmission.LIST_SPACE, address));
    channels().markerCandidates.add(entry.channel);
  }

  /**
   * Sends a count marker to one zone; {@code list} is null on a contact's chain. The caller saves
   * the chain.
   */
  void sendMarker(
      SendChain chain,
      int epoch,
      int zone,
      int index,
      int usedCount,
      long sealedSeconds,
      @Nullable Group list) {
    byte[] epochKey = chain.keys.deriveEpochKey(epoch);
    Packet packet = new Packet(Packet.Kind.HANDSHAKE);
    packet.sealedSeconds = sealedSeconds;
    packet.body = CountMarker.encode(usedCount, epochKey, list == null ? null : list.signatureKey);
    int space = AddressSpace.pack(epoch, zones().getSpaceZone(zone));
    long secret = computeSecret(epochKey, space, index);
    long address = list == null ? AddressSpace.computeAddress(space, secret) : secret;
    carrier()
        .addOwnEnvelope(
            encrypt(packet, selectSizeClass(packet), epochKey, address, zone), Priority.ORDINARY);
  }

  /** Sends {@code body} once, to a device in {@code senderZones} that may not be the contact's. */
  public void sendToSender(Channel channel, SendChain chain, int senderZones, byte[] body) {
    if (Zones.getHome(senderZones) != Zones.NONE) {
      sendHandshakePackets(
          channel, chain, new int[] {Zones.getHome(senderZones)}, body, null, false);
    }
  }

  private boolean sendHandshakePackets(
      Channel channel,
      SendChain chain,
      int[] destinations,
      byte[] body,
      @Nullable PendingHandshake pending,
      boolean isSearch) {
    if (!canSend(chain, destinations)) {
      return false;
    }
    boolean isRecovery = chain.equals(channel.session.recoverySendChain);
    boolean isAnswer = isRecovery && body[0] != Reset.Type.REQUEST.ordinal();
    // A blind relay tells its handshakes from its reports by this priority.
    Priority priority =
        isSearch || !carrier().receivesEnvelopes() ? Priority.CONTROL : Priority.ORDINARY;
    for (int zone : destinations) {
      Packet packet = packets.createHandshake(channel, body);
      int space = getSpace(chain, zone);
      if (!drawsIndex(channel, chain, pending)) {
        sendHandshakeAt(
            chain, packet, zone, space, takeIndex(channel, chain, space, packet), priority);
        continue;
      }
      space = isAnswer ? space : chain.selectRecoverySpace(space);
      int index =
          isAnswer && chain.isExhausted(space)
              ? chain.drawAnswerIndex(space, random())
              : chain.drawRecoveryIndex(space, random());
      long address = sendHandshakeAt(chain, packet, zone, space, index, priority);
      if (pending == null || isSearch) {
        continue;
      }
      unsentResets.addEnvelope(address, channel.session, pending);
      if (pending.isRepeated() || channel.session.hasCrowdedWindow()) {
        int overflowIndex = chain.drawOverflowIndex(random());
        unsentResets.addOverflowEnvelope(
            sendHandshakeAt(chain, packet, zone, getSpace(chain, zone), overflowIndex, priority),
            channel.session,
            pending);
      }
      if (isAnswer && pending.sendCount > 0) {
        // The envelopes of a lost disk may occupy all of today's addresses.
        int nextSpace = AddressSpace.addEpochs(space, 1);
        sendHandshakeAt(
            chain, packet, zone, nextSpace, chain.drawAnswerIndex(nextSpace, random()), priority);
      }
    }
    return true;
  }

  /**
   * Sends the pending handshakes, or else a request for a reply, to zones that the contact may have
   * moved to. Returns whether it could. The caller saves the channel.
   */
  boolean sendSearch(Channel channel, int[] destinations) {
    boolean isSent = false;
    for (PendingHandshake handshake : channel.session.handshakes) {
      isSent |=
          handshake.chain.canAddSpaces(destinations.length)
              && sendHandshakePackets(
                  channel, handshake.chain, destinations, handshake.message, handshake, true);
    }
    SendChain chain = channel.session.sendChain;
    if (!channel.session.handshakes.isEmpty()
        || chain == null
        || !chain.canAddSpaces(destinations.length)
        || !canSend(chain, destinations)) {
      return isSent;
    }
    for (int zone : destinations) {
      Packet packet = packets.createPacket(channel, Packet.Kind.RECEIPT);
      packet.replyRequested = true;
      carrier()
          .addOwnEnvelope(
              seal(channel, chain, packet, zone, selectSizeClass(packet)).envelope(),
              Priority.CONTROL);
      context.counters().add(Counter.RECEIPTS_SENT, 1);
    }
    return true;
  }

  /** Sends packets without a message. */
  boolean sendEmptyPackets(Channel channel, int[] destinations, Priority priority) {
    SendChain chain = channel.session.sendChain;
    if (chain == null || !canSend(chain, destinations)) {
      return false;
    }
    Packet packet = packets.createPacket(channel, Packet.Kind.RECEIPT);
    Options options = addOptions(channel, packet, true, true);
    receipts().markSent(channel, options.receipts());
    for (int zone : destinations) {
      carrier()
          .addOwnEnvelope(
              seal(channel, chain, packet, zone, options.sizeClass()).envelope(), priority);
      context.counters().add(Counter.RECEIPTS_SENT, 1);
    }
    return true;
  }

  private boolean canSend(SendChain chain, int[] destinations) {
    for (int zone : destinations) {
      if (chain.getCount(getSpace(chain, zone)) == SendChain.MAX_INDEX_COUNT) {
        return false;
      }
    }
    return store()
        .reserveSpace(destinations.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES));
  }

  /** Returns the address space of an envelope that leaves now. */
  private int getSpace(SendChain chain, int zone) {
    return AddressSpace.pack(chain.getEpoch(clock().getNowSeconds()), zones().getSpaceZone(zone));
  }

  private Sealed seal(Channel channel, SendChain chain, Packet packet, int zone, int sizeClass) {
    int space = getSpace(chain, zone);
    int index = takeIndex(channel, chain, space, packet);
    return sealAt(chain, packet, zone, sizeClass, space, index);
  }

  private int takeIndex(Channel channel, SendChain chain, int space, Packet packet) {
    channels().markerCandidates.add(channel);
    return chain.takeIndex(space, packet);
  }

  /** Sends a handshake to one address, in place of an earlier reset there, and returns it. */
  private long sendHandshakeAt(
      SendChain chain, Packet packet, int zone, int space, int index, Priority priority) {
    Sealed sealed = sealAt(chain, packet, zone, selectSizeClass(packet), space, index);
    long address = sealed.address().computeValue();
    carrier().removeOwnEnvelope(address);
    carrier().addOwnEnvelope(sealed.envelope(), priority);
    return address;
  }

  private Sealed sealAt(
      SendChain chain, Packet packet, int zone, int sizeClass, int space, int index) {
    byte[] epochKey = chain.keys.deriveEpochKey(AddressSpace.getEpoch(space));
    long secret = computeSecret(epochKey, space, index);
    Transmission.Address address = new Transmission.Address(space, secret);
    byte[] envelope = encrypt(packet, sizeClass, epochKey, address.computeValue(), zone);
    return new Sealed(envelope, address, index);
  }

  /**
   * Fills {@code packet} with options. They are sent once, and the contact may be in either of its
   * zones, so each zone gets the same packet.
   */
  private Options addOptions(
      Channel channel, Packet packet, boolean allowsReceipts, boolean growsForReceipts) {
    boolean withReceipts = allowsReceipts && context.policy().sendsReceipts();
    int preferredBytes =
        packets.getPreferredBytes(channel, packet, withReceipts && growsForReceipts);
    int sizeClass = Envelope.selectSizeClass(ENVELOPE_OVERHEAD_BYTES + preferredBytes);
    if (sizeClass == Envelope.SIZE_CLASS_COUNT - 1
        && packet.kind == Packet.Kind.MESSAGE
        && !packets.keyUpdater().isShareDue(channel.session)) {
      // The step to the largest class costs more than a receipt of its own.
      sizeClass = Math.max(sizeClass - 1, selectSizeClass(packet));
    }
    int maxBytes = Envelope.getSizeClassBytes(sizeClass) - ENVELOPE_OVERHEAD_BYTES;
    return new Options(sizeClass, packets.fillPacket(channel, packet, maxBytes, withReceipts));
  }

  private static int selectSizeClass(Packet packet) {
    return Envelope.selectSizeClass(ENVELOPE_OVERHEAD_BYTES + packet.getEncodedBytes());
  }

  private static long computeSecret(byte[] epochKey, int space, int index) {
    return KeyChain.createAddressPrf(epochKey).apply(AddressSpace.getPrfInput(space, index));
  }

  private byte[] encrypt(Packet packet, int sizeClass, byte[] epochKey, long address, int zone) {
    // The slack hides the sealing time. The envelope rounds its expiry up to an hour.
    int slackSeconds = random().nextInt(Envelope.MAX_EXPIRY_SLACK_SECONDS - Durations.HOUR_SECONDS);
    byte[] envelope =
        Envelope.create(sizeClass, address, packet.getEndSeconds() + slackSeconds, zone);
    ByteBuffer plaintext = ByteBuffer.allocate(envelope.length - ENVELOPE_OVERHEAD_BYTES);
    packet.encode(plaintext, Envelope.getExpirySeconds(envelope, 0));
    byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
    byte[] ciphertext = Siv.seal(KeyChain.deriveEnvelopeKey(epochKey), header, plaintext.array());
    System.arraycopy(ciphertext, 0, envelope, Envelope.HEADER_BYTES, ciphertext.length);
    return envelope;
  }
}
