package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.KeyUpdater;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.time.NodeClock;

/** Opens envelopes, and passes each authentic packet to its handler. Every method only stages. */
public record Receiver(
    HandshakeHandler handshakes,
    Traffics traffics,
    Transmitter transmitter,
    Receipts receipts,
    Handshaker handshaker,
    ChannelStore store,
    Channels channels,
    NodeClock clock,
    Carrier carrier,
    AddressTable addresses,
    Dispatcher dispatcher,
    ZoneUpdater zoneUpdater,
    KeyUpdater keyUpdater,
    Connections connections) {
  /** Returns whether the envelope was authentic, new and handled. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    AddressTable.Match match = addresses.find(Envelope.getAddress(buffer, offset));
    if (match == null) {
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
    List<Packet> packets =
        plaintext == null
            ? Collections.emptyList()
            : Packet.decodeAll(
                ByteBuffer.wrap(plaintext),
                expirySeconds,
                window.chain.getDefaultStream(),
                transmitter.packets().codec());
    if (packets.isEmpty() || (packets.size() > 1 && !window.chain.kind.carriesMessages())) {
      return false;
    }
    if (CountMarker.isMarkerIndex(match.index())) {
      return acceptMarker(match, packets.get(0), expirySeconds);
    }
    Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    packets.forEach(packet -> outcomes.add(applyPacket(window, match.index(), packet)));
    if (outcomes.remove(Outcome.DEFERRED)) {
      if (!outcomes.isEmpty()) {
        channels.saveIfStored(window.chain.getChannel());
      }
      return false;
    }
    if (outcomes.equals(EnumSet.of(Outcome.APPLIED)) && window.chain.kind.hasVaccines()) {
      carrier.addOwnVaccine(window.createVaccine(match.index()), expirySeconds);
    }
    finishEnvelope(match, packets.get(packets.size() - 1), hash);
    return true;
  }

  private void finishEnvelope(AddressTable.Match match, Packet packet, long hash) {
    ReceiveWindow window = match.window();
    Channel channel = window.chain.getChannel();
    if (window.isReusable()) {
      addresses.markHandled(window, match.index(), hash);
    } else {
      addresses.retire(window, match.index());
      applyPreviousEpochCount(window, packet);
    }
    if (window.chain.kind.carriesMessages()) {
      zoneUpdater.handleEnvelope(channel, AddressSpace.getZone(window.space), packet);
    }
    // An envelope at a reusable address arrives again after each restart, for days.
    if (!window.isReusable() || channel.getDelaySeconds() == 0) {
      long delaySeconds = Math.max(1, clock.getNowSeconds() - packet.sealedSeconds());
      channel.addDelaySample((int) Math.min(Envelope.MAX_REMAINING_SECONDS, delaySeconds));
    }
    channels.saveIfStored(channel);
  }

  private boolean acceptMarker(AddressTable.Match match, Packet packet, long expirySeconds) {
    ReceiveWindow window = match.window();
    Channel channel = window.chain.getChannel();
    int usedCount =
        CountMarker.decode(
            packet.body(),
            window.deriveEpochKey(),
            channel instanceof SharedChannel shared ? shared.getSignatureKey() : null);
    if (usedCount < 0 || !channels.isOpen(channel) || !store.reserveSpace(0)) {
      return false;
    }
    addresses.retireMarker(window, match.index(), usedCount);
    if (window.chain.kind.hasVaccines()) {
      carrier.addOwnVaccine(window.createVaccine(match.index()), expirySeconds);
    }
    channels.save(channel);
    return true;
  }

  /**
   * Applies a packet from the envelope at {@code index}, or else from a direct record. A handshake
   * may move the window's chain to another channel, which the caller then saves.
   */
  public Outcome applyPacket(ReceiveWindow window, int index, Packet packet) {
    return packet.isAlarmOrAcknowledgment()
        ? store.records.callForAlarm(Access.INCOMING, () -> applyIfSpace(window, index, packet))
        : applyIfSpace(window, index, packet);
  }

  private Outcome applyIfSpace(ReceiveWindow window, int index, Packet packet) {
    Channel channel = window.chain.getChannel();
    if (!channels.isOpen(channel) || !store.reserveSpace(0)) {
      return Outcome.DEFERRED;
    }
    return channels.callIsolated(
        channel,
        Outcome.DEFERRED,
        () ->
            channel instanceof SharedChannel shared
                ? shared.handlePacket(window, index, packet)
                : dispatchPacket(window.chain, packet));
  }

  private Outcome dispatchPacket(ReceiveChain chain, Packet packet) {
    if (chain.kind == ReceiveChain.Kind.PAIR) {
      return connections.handlePacket(chain, packet) ? Outcome.APPLIED : Outcome.UNANSWERED;
    }
    if (packet.sealedSeconds() > clock.getNowSeconds() + Epochs.MAX_FUTURE_SECONDS
        || chain.kind.carriesMessages() == (packet.kind() == Packet.Kind.HANDSHAKE)) {
      return Outcome.UNANSWERED;
    }
    if (!chain.kind.carriesMessages()) {
      boolean isApplied = handshakes.handlePacket(chain, packet);
      if (isApplied) {
        applyStatus(chain.getChannel(), packet);
      }
      return isApplied ? Outcome.APPLIED : Outcome.UNANSWERED;
    }
    if (!(chain.getChannel() instanceof Device device)) {
      // The packet has overtaken the reset that passes these keys to its device.
      return Outcome.DEFERRED;
    }
    long incarnation = device.getLabel(chain.getSenderIncarnation());
    if (packet.textTableId() != NetworkTable.NO_ID && incarnation == device.getPeerIncarnation()) {
      device.setTextTableId(packet.textTableId());
    }
    // The sender counts them as sent, also if the packet stays deferred until it expires.
    dispatcher.applyAnswers(device, packet, incarnation);
    Outcome outcome =
        packet.kind().hasId()
            ? applyItem(device, packet, new Arrival(incarnation, chain.isFromBackup()))
            : Outcome.APPLIED;
    if (outcome != Outcome.DEFERRED) {
      applyOptions(chain, packet);
    }
    return outcome;
  }

  private Outcome applyItem(Device device, Packet packet, Arrival arrival) {
    Outcome outcome = traffics.handlePacket(device, packet, arrival);
    if (outcome == Outcome.REFUSED && device.getReplies().hasMaxRefusals()) {
      transmitter.sendReceipt(device, Priority.CONTROL);
      channels.save(device);
    }
    return receipts.answerItem(device, packet, outcome);
  }

  /** Applies the receipts with which a peer has answered a direct offer on {@code channel}. */
  public void applyDirectAnswer(Channel channel, Packet packet) {
    Device device = Objects.requireNonNull(channel.findDevice());
    dispatcher.applyAnswers(device, packet, device.getPeerIncarnation());
    if (channel.getSession().isFirstHandshakePending()) {
      // The peer may only be reading a crossed handshake. Its status would make its own look stale.
      channels.markAnswered(channel, clock.getNowSeconds());
    } else {
      applyStatus(channel, packet);
    }
  }

  /** Applies a peer's notice in answer to a direct reset. Returns whether it staged a change. */
  public boolean applyDirectNotice(Channel channel, Packet packet) {
    ReceiveChain chain = channel.getSession().findReceiveChain(ReceiveChain.Kind.RECOVERY, 0);
    if (chain == null || !store.reserveSpace(0)) {
      return false;
    }
    dispatchPacket(chain, packet);
    channels.saveIfStored(chain.getChannel());
    return true;
  }

  private void applyStatus(Channel channel, Packet packet) {
    channels.markAnswered(channel, clock.getNowSeconds());
    zoneUpdater.applyZones(channel, packet);
  }

  private void applyOptions(ReceiveChain chain, Packet packet) {
    Session session = chain.getChannel().getSession();
    if (chain.kind == ReceiveChain.Kind.FINAL) {
      if (session.getState() == Session.State.ANSWERED && session.getId() == chain.sessionId) {
        handshaker.confirmAnswer(session);
      }
      session.endChainsBefore(chain, Epochs.getEpoch(packet.sealedSeconds()));
      keyUpdater.handlePacket(chain, packet);
    }
    applyStatus(chain.getChannel(), packet);
    if (packet.replyRequested()) {
      receipts.requestReply(chain.getChannel());
    }
  }

  /** A stated count turns the previous epoch's missing envelopes into known gaps. */
  private void applyPreviousEpochCount(ReceiveWindow window, Packet packet) {
    Packet.Status status = packet.status();
    // A list's signature covers no status.
    if (status == null
        || status.previousEpochCount() == Packet.Status.UNKNOWN_COUNT
        || window.chain.kind == ReceiveChain.Kind.LIST) {
      return;
    }
    ReceiveWindow previous =
        window.chain.getWindow(window.getEpoch() - 1, AddressSpace.getZone(window.space));
    if (previous != null && !previous.isComplete()) {
      previous.setFinalCount(status.previousEpochCount());
      if (status.previousEpochCount() > 0) {
        addresses.extendTestedRange(previous, status.previousEpochCount() - 1);
      }
    }
  }
}
