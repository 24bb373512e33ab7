package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.Setting;

/** Opens envelopes and applies authentic packets. Every method only stages. */
final class Receiver {
  private final Services services;
  private final Identity identity;
  private final Channels channels;
  private final AddressTable addresses;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Handshaker handshaker;
  private final Introductions introductions;

  Receiver(
      Services services,
      Identity identity,
      Channels channels,
      AddressTable addresses,
      Inbox inbox,
      Outbox outbox,
      Handshaker handshaker,
      Introductions introductions) {
    this.services = services;
    this.identity = identity;
    this.channels = channels;
    this.addresses = addresses;
    this.inbox = inbox;
    this.outbox = outbox;
    this.handshaker = handshaker;
    this.introductions = introductions;
  }

  /** Returns whether the envelope was authentic and its address is retired. */
  boolean acceptEnvelope(byte[] buffer, int offset) {
    AddressTable.Match match = addresses.find(Envelope.getAddress(buffer, offset));
    if (match == null || !Envelope.isCurrentVersion(buffer[offset])) {
      return false;
    }
    ReceiveWindow window = match.window();
    int bodyOffset = offset + Envelope.HEADER_BYTES;
    byte[] plaintext =
        Siv.open(
            KeyChain.deriveEnvelopeKey(window.deriveEpochKey()),
            Arrays.copyOfRange(buffer, offset, bodyOffset),
            Arrays.copyOfRange(buffer, bodyOffset, offset + Envelope.getLength(buffer[offset])));
    long expirySeconds = Envelope.getExpirySeconds(buffer, offset);
    Packet packet =
        plaintext == null ? null : Packet.decode(ByteBuffer.wrap(plaintext), expirySeconds);
    if (packet == null || !applyPacket(window.chain, packet)) {
      return false;
    }
    Channel channel = window.chain.channel;
    if (window.chain.kind.carriesMessages() && services.hasZones() && services.hasReceipts()) {
      checkDestination(window, packet);
    }
    addresses.retire(window, match.index());
    if (!isRefused(channel, packet)) {
      services.carrier().addOwnVaccine(window.createVaccine(match.index()), expirySeconds);
    }
    applyPreviousEpochCount(window, packet);
    int delaySeconds = (int) Math.max(1, services.getNowSeconds() - packet.sealedSeconds);
    channel.delaySeconds =
        channel.delaySeconds == 0 ? delaySeconds : (3 * channel.delaySeconds + delaySeconds) / 4;
    channels.save(channel);
    return true;
  }

  /**
   * Applies a packet that arrived on {@code chain}. Returns false, with nothing changed, if there
   * is no room for it now. The caller saves the channel.
   */
  boolean applyPacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    if (!services.reserveSpace(0)) {
      return false;
    }
    if (packet.sealedSeconds > services.getNowSeconds() + 2 * Epochs.EPOCH_SECONDS
        || chain.kind.carriesMessages() == (packet.kind == Packet.Kind.HANDSHAKE)) {
      return true;
    }
    if (channel.peerZonesSeconds > services.getNowSeconds() + 2 * Epochs.EPOCH_SECONDS) {
      // A time stored while both clocks were far ahead would block zone updates until that date.
      channel.peerZonesSeconds = 0;
    }
    if (packet.kind == Packet.Kind.HANDSHAKE) {
      boolean hasZone = Zones.getHome(packet.senderZones) != Zones.NONE;
      if ((hasZone || channel.peerZones != Zones.UNKNOWN)
          && handshaker.handleHandshake(chain, packet)) {
        applyZones(channel, packet);
        if (chain.kind == ReceiveChain.Kind.REPLY) {
          requestReply(channel);
        }
      }
      return true;
    }
    if (packet.kind.hasMessageId() && !deliver(channel, packet)) {
      return false;
    }
    if (chain.kind == ReceiveChain.Kind.FINAL) {
      handshaker.handleFinalPacket(chain, packet);
    }
    applyStatus(channel, packet);
    if (packet.replyRequested) {
      requestReply(channel);
    }
    return true;
  }

  /** Returns whether an applied packet holds a message that was not delivered. */
  boolean isRefused(Channel channel, Packet packet) {
    return packet.kind.hasMessageId() && inbox.find(channel, packet.messageId) == null;
  }

  /** Applies the acknowledgments and zones of an authentic packet. */
  void applyStatus(Channel channel, Packet packet) {
    for (int acknowledgment : packet.acknowledgments) {
      outbox.markDelivered(channel, acknowledgment);
    }
    applyZones(channel, packet);
  }

  /** Returns false if the inbox is full. A refused message counts as handled, without a receipt. */
  private boolean deliver(Channel channel, Packet packet) {
    Inbox.Entry entry = inbox.find(channel, packet.messageId);
    if (entry == null) {
      if (!isDeliverable(packet)) {
        return true;
      }
      entry = inbox.add(channel, packet);
      if (entry == null) {
        return false;
      }
      if (packet.kind == Packet.Kind.MESSAGE) {
        services.listener().onMessageDelivered(packet.messageId);
        services.listener().onMessengerChanged();
      } else {
        introductions.accept(channel, packet.body);
      }
    }
    scheduleReceipt(channel);
    inbox.requestReceipt(channel, entry);
    return true;
  }

  private boolean isDeliverable(Packet packet) {
    long nowSeconds = services.getNowSeconds();
    return packet.expirySeconds > nowSeconds
        && packet.expirySeconds > identity.deduplicationFloorSeconds
        && packet.createdSeconds > identity.getRestoreSeconds()
        && packet.createdSeconds <= nowSeconds + 2 * Epochs.EPOCH_SECONDS;
  }

  private void requestReply(Channel channel) {
    scheduleReceipt(channel);
    channel.replyPending = true;
  }

  /** Starts the delay after which a receipt goes out alone, unless one is running. */
  private void scheduleReceipt(Channel channel) {
    if (!channel.hasPendingReceipt()) {
      double factor = services.network().get(Setting.RECEIPT_DELAY_FACTOR);
      channel.receiptDueSeconds = services.drawDelayedSeconds(factor / 2, factor * 3 / 2);
    }
    channels.markActive(channel, channel.receiptDueSeconds);
  }

  private void applyZones(Channel channel, Packet packet) {
    if (!packet.hasStatus || packet.sealedSeconds < channel.peerZonesSeconds) {
      return;
    }
    channel.peerZonesSeconds = packet.sealedSeconds;
    if (Zones.getHome(packet.senderZones) != Zones.NONE
        && packet.senderZones != channel.peerZones) {
      channel.peerZones = packet.senderZones;
      channel.resendDueSeconds = 0;
      // The contact has missed whatever went to its old zone, an update of this node's included.
      if (channel.zoneUpdateDueSeconds != Epochs.NEVER) {
        channel.zoneUpdateDueSeconds = services.getNowSeconds();
      }
      channel.handshakes.forEach(handshake -> handshake.dueSeconds = services.getNowSeconds());
      channels.markActive(channel, 0);
    }
    if (knowsOwnZones(packet)) {
      channel.announcedZones = services.getOwnZones();
      channel.zoneUpdateDueSeconds = Epochs.NEVER;
    }
  }

  /** An envelope shows which of this node's zones the contact knows. */
  private void checkDestination(ReceiveWindow window, Packet packet) {
    Channel channel = window.chain.channel;
    int trip = Zones.getTrip(channel.announcedZones);
    int newestZone = trip != Zones.NONE ? trip : Zones.getHome(channel.announcedZones);
    if (AddressSpace.getZone(window.space) == newestZone) {
      channel.zoneUpdateDueSeconds = Epochs.NEVER;
    }
    if (packet.hasStatus
        && packet.sealedSeconds == channel.peerZonesSeconds
        && !knowsOwnZones(packet)) {
      // The contact also sends to a zone that this node has left, or misses one.
      requestReply(channel);
    }
  }

  private boolean knowsOwnZones(Packet packet) {
    return packet.recipientZonesDigest == Zones.getDigest(services.getOwnZones());
  }

  /** A stated count turns the previous epoch's missing envelopes into known gaps. */
  private void applyPreviousEpochCount(ReceiveWindow window, Packet packet) {
    ReceiveWindow previous =
        window.chain.getWindow(window.getEpoch() - 1, AddressSpace.getZone(window.space));
    if (previous != null
        && packet.previousEpochCount != Packet.UNKNOWN_COUNT
        && !previous.isComplete()) {
      previous.setFinalCount(packet.previousEpochCount);
      if (packet.previousEpochCount > 0) {
        addresses.extendTestedRange(previous, packet.previousEpochCount - 1);
      }
    }
  }
}
