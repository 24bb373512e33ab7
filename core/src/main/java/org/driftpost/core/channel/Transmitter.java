package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** Seals packets into envelopes and gives them to the carrier. Every method only stages. */
final class Transmitter {
  private static final int ENVELOPE_OVERHEAD_BYTES = Envelope.HEADER_BYTES + Siv.OVERHEAD_BYTES;

  private final Services services;
  private final Channels channels;
  private final Inbox inbox;
  private final Outbox outbox;
  private long sealedSecret;

  Transmitter(Services services, Channels channels, Inbox inbox, Outbox outbox) {
    this.services = services;
    this.channels = channels;
    this.inbox = inbox;
    this.outbox = outbox;
  }

  /** Stores a message for which the outbox has room, and seals it if the channel has keys. */
  long submit(
      Channel channel, Packet.Kind kind, byte[] body, int ttlSeconds, @Nullable String key) {
    long nowSeconds = services.getNowSeconds();
    Outbox.Entry entry = outbox.create(channel, kind, ttlSeconds, key);
    Packet packet = Outbox.createPacket(entry, entry.expirySeconds - ttlSeconds);
    packet.body = body;
    long dueSeconds = nowSeconds + Epochs.HOUR_SECONDS;
    if (!sendMessage(channel, entry, packet, Zones.UNKNOWN)) {
      outbox.save(channel, entry, packet);
    }
    channel.resendDueSeconds = Math.min(channel.resendDueSeconds, dueSeconds);
    channels.markActive(channel, channel.resendDueSeconds);
    services.listener().onMessengerChanged();
    return entry.messageId;
  }

  /**
   * Seals a message for each of the contact's zones outside {@code coveredZones}, and saves the
   * entry. Returns false, with nothing changed, if the channel cannot send now.
   */
  boolean sendMessage(Channel channel, Outbox.Entry entry, Packet packet, int coveredZones) {
    SendChain chain = channel.sendChain;
    if (chain == null || !canSend(chain, getDestinations(channel))) {
      return false;
    }
    entry.chainId = channel.sendChainId;
    entry.sealedSeconds = services.getNowSeconds();
    entry.zones = channel.peerZones;

    for (int zone : getDestinations(channel)) {
      if (!Zones.covers(coveredZones, zone)) {
        entry.space = services.getSendSpace(chain, zone);
        entry.index = chain.getCount(entry.space);
        byte[] envelope = seal(channel, chain, packet, zone, true);
        Outbox.addEnvelope(entry, entry.space, sealedSecret);
        if (packet.kind == Packet.Kind.MESSAGE) {
          services
              .listener()
              .onEnvelopeCreated(entry.messageId, Envelope.getAddress(envelope, 0), zone);
        }
        services.carrier().addOwnEnvelope(envelope, false);
        channels.saveSendCount(channel, entry.space, entry.index + 1);
      }
    }
    outbox.save(channel, entry, packet);
    return true;
  }

  /**
   * Sends a packet without a message, and returns whether it could. The caller saves the channel.
   */
  boolean sendReceipt(Channel channel) {
    return sendEmptyPackets(channel, getDestinations(channel), true, true);
  }

  /** As {@link #sendReceipt}, with a message's copies: every later message depends on it. */
  boolean sendNewHome(Channel channel) {
    return sendEmptyPackets(channel, getDestinations(channel), true, false);
  }

  /** Sends this node's zones to zones that are mostly wrong, so without acknowledgments. */
  void sendSearch(Channel channel, int[] zones) {
    sendEmptyPackets(channel, zones, false, true);
  }

  private boolean sendEmptyPackets(
      Channel channel, int[] zones, boolean withReceipts, boolean control) {
    SendChain chain = channel.sendChain;
    if (chain == null || !canSend(chain, zones)) {
      return false;
    }
    for (int zone : zones) {
      Packet packet = new Packet(Packet.Kind.RECEIPT);
      services.carrier().addOwnEnvelope(seal(channel, chain, packet, zone, withReceipts), control);
      services.counters().add(Counter.RECEIPTS_SENT, 1);
    }
    return true;
  }

  /** Wraps a Noise message at a fresh address. The caller saves the channel. */
  boolean sendHandshake(Channel channel, PendingHandshake handshake) {
    if (!canSend(handshake.chain, getDestinations(channel))) {
      return false;
    }
    for (int zone : getDestinations(channel)) {
      Packet packet = handshake.createPacket();
      services.carrier().addOwnEnvelope(seal(channel, handshake.chain, packet, zone, false), false);
    }
    return true;
  }

  /** Returns the contact's trip zone, if there is one, and its home zone. */
  private int[] getDestinations(Channel channel) {
    int home = resolveZone(Zones.getHome(channel.peerZones));
    int trip = resolveZone(Zones.getTrip(channel.peerZones));
    return trip == Zones.NONE || trip == home || !services.hasZones()
        ? new int[] {home}
        : new int[] {trip, home};
  }

  /** Sets the fields that describe the sender at this moment. */
  void stamp(Channel channel, Packet packet) {
    packet.sealedSeconds = services.getNowSeconds();
    packet.hasStatus = true;
    packet.senderZones = services.getOwnZones();
    packet.recipientZonesDigest = Zones.getDigest(channel.peerZones);
    packet.replyRequested =
        channel.zoneUpdateDueSeconds != Epochs.NEVER
            || channel.findHandshake(ReceiveChain.Kind.REPLY) != null;
  }

  /** Replaces a zone that the network has retired. One that this node does not know yet stays. */
  private int resolveZone(int zone) {
    ZoneMap map = services.network().getZoneMap();
    return zone < map.getZoneCount() ? map.resolveZone(zone) : zone;
  }

  private boolean canSend(SendChain chain, int[] zones) {
    for (int zone : zones) {
      if (chain.getCount(services.getSendSpace(chain, zone)) == SendChain.MAX_INDEX_COUNT) {
        return false;
      }
    }
    return services.reserveSpace(zones.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES));
  }

  private byte[] seal(
      Channel channel, SendChain chain, Packet packet, int zone, boolean withReceipts) {
    stamp(channel, packet);
    int space = services.getSendSpace(chain, zone);
    int epoch = AddressSpace.getEpoch(space);
    int index = chain.getCount(space);
    chain.setCount(space, index + 1);
    int previousSpace = AddressSpace.pack(epoch - 1, AddressSpace.getZone(space));
    packet.previousEpochCount = Math.min(chain.getCount(previousSpace), Packet.UNKNOWN_COUNT);
    packet.acknowledgments = Packet.NO_IDS;
    boolean needsStatus =
        packet.kind != Packet.Kind.MESSAGE
            || packet.replyRequested
            || channel.replyPending
            || channel.announcedZones != packet.senderZones;
    packet.hasStatus = false;
    boolean acknowledges = withReceipts && services.hasReceipts();
    int sizeClass =
        Envelope.selectSizeClass(
            ENVELOPE_OVERHEAD_BYTES
                + packet.getEncodedBytes()
                + (needsStatus ? packet.getStatusBytes() : 0)
                + Packet.getIdListBytes(acknowledges ? channel.pendingReceipts.size() : 0));
    int plaintextBytes = Envelope.getSizeClassBytes(sizeClass) - ENVELOPE_OVERHEAD_BYTES;
    packet.hasStatus =
        packet.getEncodedBytes()
                + packet.getStatusBytes()
                + (needsStatus || !acknowledges
                    ? 0
                    : Packet.getIdListBytes(channel.pendingReceipts.size()))
            <= plaintextBytes;
    if (acknowledges) {
      packet.acknowledgments =
          inbox.takeReceipts(
              channel, Packet.getIdCapacity(plaintextBytes - packet.getEncodedBytes()));
    }
    if (withReceipts && packet.hasStatus) {
      channel.replyPending = false;
    }
    byte[] epochKey = chain.keys.deriveEpochKey(epoch);
    sealedSecret =
        KeyChain.createAddressPrf(epochKey).apply(AddressSpace.getPrfInput(space, index));
    byte[] envelope =
        Envelope.create(
            sizeClass,
            AddressSpace.computeAddress(space, sealedSecret),
            drawHeaderExpiry(packet),
            zone);
    ByteBuffer plaintext = ByteBuffer.allocate(plaintextBytes);
    packet.encode(plaintext, Envelope.getExpirySeconds(envelope, 0));
    byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
    byte[] ciphertext = Siv.seal(KeyChain.deriveEnvelopeKey(epochKey), header, plaintext.array());
    System.arraycopy(ciphertext, 0, envelope, Envelope.HEADER_BYTES, ciphertext.length);
    return envelope;
  }

  /** Returns an expiry that hides the sealing time. The envelope rounds it up to an hour. */
  private long drawHeaderExpiry(Packet packet) {
    return packet.getEndSeconds()
        + services.random().nextInt(Envelope.MAX_EXPIRY_SLACK_SECONDS - Epochs.HOUR_SECONDS);
  }
}
