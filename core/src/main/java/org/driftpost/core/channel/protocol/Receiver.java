package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.ReceiveWindow;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;

/** Opens envelopes, and passes each authentic packet to its handler. Every method only stages. */
public record Receiver(
    ChannelContext context,
    AddressTable addresses,
    ZoneUpdater zoneUpdater,
    KeyUpdater keyUpdater,
    Handlers handlers)
    implements ChannelService {
  /**
   * {@code lists} and {@code pairs} get every packet on their chains, whose options are ignored.
   */
  public record Handlers(
      PacketHandler messages, PacketHandler handshakes, PacketHandler lists, PacketHandler pairs) {}

  /** Returns whether the envelope was authentic, new and handled. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    AddressTable.Match match = addresses.find(Envelope.getAddress(buffer, offset));
    if (match == null || !Envelope.isCurrentVersion(buffer[offset])) {
      return false;
    }
    ReceiveWindow window = match.window();
    int bodyOffset = offset + Envelope.HEADER_BYTES;
    int endOffset = offset + Envelope.getLength(buffer[offset]);
    // An envelope ends with its tag.
    long hash = Pack.bigEndianToLong(buffer, endOffset - Long.BYTES);
    if (window.hasHandled(hash)) {
      return false;
    }
    byte[] plaintext =
        Siv.open(
            KeyChain.deriveEnvelopeKey(window.deriveEpochKey()),
            Arrays.copyOfRange(buffer, offset, bodyOffset),
            Arrays.copyOfRange(buffer, bodyOffset, endOffset));
    long expirySeconds = Envelope.getExpirySeconds(buffer, offset);
    Packet packet =
        plaintext == null
            ? null
            : Packet.decode(ByteBuffer.wrap(plaintext), expirySeconds, groups()::hasTeam);
    if (packet == null) {
      return false;
    }
    if (CountMarker.isMarkerIndex(match.index())) {
      return acceptMarker(match, packet, expirySeconds);
    }
    packet.envelopeEpoch = window.getEpoch();
    packet.envelopeIndex = match.index();
    PacketHandler.Outcome outcome = applyPacket(window.chain, packet);
    if (outcome == PacketHandler.Outcome.DEFERRED) {
      return false;
    }
    Channel channel = window.chain.channel;
    if (window.isReusable()) {
      addresses.markHandled(window, match.index(), hash);
    } else {
      addresses.retire(window, match.index());
      applyPreviousEpochCount(window, packet);
    }
    if (window.chain.kind.carriesMessages()) {
      zoneUpdater.handleEnvelope(channel, AddressSpace.getZone(window.space), packet);
    }

    if (outcome == PacketHandler.Outcome.APPLIED && window.chain.kind.hasVaccines()) {
      carrier().addOwnVaccine(window.createVaccine(match.index()), expirySeconds);
    }
    long delaySeconds = Math.max(1, clock().getNowSeconds() - packet.sealedSeconds);
    channel.addDelaySample((int) Math.min(Envelope.MAX_REMAINING_SECONDS, delaySeconds));
    channels().save(channel);
    return true;
  }

  private boolean acceptMarker(AddressTable.Match match, Packet packet, long expirySeconds) {
    ReceiveWindow window = match.window();
    Channel channel = window.chain.channel;
    int usedCount =
        CountMarker.decode(
            packet.body,
            window.deriveEpochKey(),
            channel.group == null ? null : channel.group.signatureKey);
    if (usedCount < 0 || !channel.isOpen() || !store().reserveSpace(0)) {
      return false;
    }
    addresses.retireMarker(window, match.index(), usedCount);
    if (window.chain.kind.hasVaccines()) {
      carrier().addOwnVaccine(window.createVaccine(match.index()), expirySeconds);
    }
    channels().save(channel);
    return true;
  }

  /** Applies a packet that arrived on {@code chain}. The caller saves the channel. */
  public PacketHandler.Outcome applyPacket(ReceiveChain chain, Packet packet) {
    return channels()
        .callIsolated(
            chain.channel, PacketHandler.Outcome.DEFERRED, () -> dispatchPacket(chain, packet));
  }

  private PacketHandler.Outcome dispatchPacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    if (!channel.isOpen() || !store().reserveSpace(0)) {
      return PacketHandler.Outcome.DEFERRED;
    }
    if (chain.kind == ReceiveChain.Kind.LIST) {
      return handlers.lists().handlePacket(chain, packet);
    }
    if (chain.kind == ReceiveChain.Kind.PAIR) {
      return handlers.pairs().handlePacket(chain, packet);
    }
    if (packet.sealedSeconds > clock().getNowSeconds() + Epochs.MAX_FUTURE_SECONDS
        || chain.kind.carriesMessages() == (packet.kind == Packet.Kind.HANDSHAKE)) {
      return PacketHandler.Outcome.REFUSED;
    }
    packet.hasEarlierKeys =
        chain.kind != ReceiveChain.Kind.FINAL || !channel.session.sendsOn(chain.sessionId);
    if (packet.kind.hasMessageId() && !packet.hasExplicitId) {
      packet.messageId =
          HandshakeKeys.deriveMessageId(
              channel.session, false, packet.stream, packet.sequence, packet.createdSeconds);
    }
    PacketHandler.Outcome outcome =
        switch (packet.kind) {
          case RECEIPT -> PacketHandler.Outcome.APPLIED;
          case MESSAGE, NOTICE -> handlers.messages().handlePacket(chain, packet);
          case HANDSHAKE -> handlers.handshakes().handlePacket(chain, packet);
        };
    if (chain.kind.carriesMessages() && outcome != PacketHandler.Outcome.DEFERRED) {
      applyOptions(chain, packet);
    } else if (chain.kind.carriesMessages()) {
      // The sender counts them as sent, and the packet may stay deferred until it expires.
      applyAnswers(channel, packet);
    } else if (outcome == PacketHandler.Outcome.APPLIED) {
      // A handshake may have moved the chain to another channel.
      applyStatus(chain.channel, packet);
    }
    return outcome;
  }

  /** Applies the acknowledgments, refusals and zones of an authentic packet. */
  public void applyStatus(Channel channel, Packet packet) {
    channel.markAnswered();
    applyAnswers(channel, packet);
    zoneUpdater.applyZones(channel, packet);
  }

  private void applyAnswers(Channel channel, Packet packet) {
    for (int acknowledgment : packet.acknowledgments) {
      outbox().handleAnswer(channel, acknowledgment, true);
    }
    for (int refusal : packet.refusals) {
      outbox().handleAnswer(channel, refusal, false);
    }
  }

  private void applyOptions(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    if (chain.kind == ReceiveChain.Kind.FINAL) {
      if (session.state == Session.State.ANSWERED && session.id == chain.sessionId) {
        session.confirmAnswer();
        session.recovery.confirmGeneration(clock().getEstimatedSeconds());
      }
      session.endChainsBefore(chain, Epochs.getEpoch(packet.sealedSeconds));
      keyUpdater.handlePacket(chain, packet);
    }
    applyStatus(chain.channel, packet);
    if (packet.replyRequested) {
      receipts().requestReply(chain.channel);
    }
  }

  /** A stated count turns the previous epoch's missing envelopes into known gaps. */
  private void applyPreviousEpochCount(ReceiveWindow window, Packet packet) {
    ReceiveWindow previous =
        window.chain.getWindow(window.getEpoch() - 1, AddressSpace.getZone(window.space));
    if (previous != null
        && packet.previousEpochCount != Packet.UNKNOWN_COUNT
        && !previous.complete) {
      previous.setFinalCount(packet.previousEpochCount);
      if (packet.previousEpochCount > 0) {
        addresses.extendTestedRange(previous, packet.previousEpochCount - 1);
      }
    }
  }
}
