package org.driftpost.core.channel.protocol;

import java.util.List;
import java.util.stream.LongStream;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Sends the packets that hold no item. Every method only stages; the caller saves the channel. */
public record Transmitter(
    RandomSource random,
    AddressingPolicy policy,
    Receipts receipts,
    NodeClock clock,
    Sealer sealer,
    PacketBuilder packets,
    UnsentResets unsentResets,
    ZoneResolver zones,
    Carrier carrier,
    Counters counters) {
  private static final int DRAWN_INDEX_COUNT =
      SendChain.FIRST_OVERFLOW_INDEX + SendChain.OVERFLOW_INDEX_COUNT;

  /** Finds the resets and pair handshakes whose envelopes no peer has taken before the start. */
  public void reloadUnsentHandshakes(Channel channel) {
    for (PendingHandshake handshake : channel.getSession().getHandshakes()) {
      if (handshake.chain.keys.isRatcheted()) {
        continue;
      }
      for (int zone : zones.getDestinations(channel)) {
        for (int space : handshake.chain.listUsedSpaces(zones.getSpaceZone(zone))) {
          handshake.chain.forEachAddress(
              space,
              SendChain.FIRST_OVERFLOW_INDEX,
              address -> {
                if (carrier.holdsUnsentEnvelope(address)) {
                  unsentResets.addEnvelope(address, channel.getSession(), handshake);
                }
              });
        }
      }
    }
  }

  /** Sends a packet without an item; returns whether it could. */
  boolean sendReceipt(Channel channel, Priority priority) {
    SendChain chain = channel.getSession().getSendChain();
    int[] destinations = zones.getDestinations(channel);
    if (chain == null || !sealer.canSend(chain, destinations)) {
      return false;
    }
    Packet packet = packets.createReceipt(channel);
    boolean withReceipts = policy.sendsReceipts();
    int sizeClass =
        Math.max(
            Sealer.selectSizeClass(priority, 0),
            packets.selectSizeClass(channel, 0, packet, withReceipts));
    Receipts.Filled filled =
        packets.fillPacket(channel, packet, Sealer.getCapacityBytes(sizeClass), withReceipts);
    if (channel instanceof Device device) {
      receipts.markSent(device, filled.acknowledgedIds());
    }
    Sealer.Payload payload = new Sealer.Payload(List.of(filled.packet()), sizeClass, 0);
    sendReceipts(channel, chain, payload, destinations, priority);
    return true;
  }

  private void sendReceipts(
      Channel channel,
      SendChain chain,
      Sealer.Payload payload,
      int[] destinations,
      Priority priority) {
    for (int zone : destinations) {
      sealer.sendNext(channel, chain, payload, zone, priority);
      counters.add(Counter.RECEIPTS_SENT, 1);
    }
  }

  /** Wraps a Noise message or a reset at a fresh address. */
  boolean sendHandshake(Channel channel, PendingHandshake handshake) {
    int[] destinations = zones.getDestinations(channel);
    if (!sealer.canSend(handshake.chain, destinations)) {
      return false;
    }
    if (!carrier.receivesEnvelopes()) {
      withdrawEarlierEnvelopes(handshake.chain, destinations);
    }
    unsentResets.withdrawEnvelopes(handshake);
    sendHandshakePackets(
        channel, handshake.chain, destinations, handshake.message, handshake, false);
    return true;
  }

  /** A blind relay gives each visitor few envelopes, and every handshake goes first. */
  private void withdrawEarlierEnvelopes(SendChain chain, int[] destinations) {
    long nowSeconds = clock.getNowSeconds();
    if (chain.keys.isRatcheted()) {
      chain.forEachUsedAddress(nowSeconds, carrier::removeOwnEnvelope);
      return;
    }
    for (int zone : destinations) {
      for (int epoch = Epochs.getOldestLiveEpoch(nowSeconds);
          epoch <= Epochs.getEpoch(nowSeconds) + 1;
          epoch++) {
        int space = AddressSpace.pack(epoch, zones.getSpaceZone(zone));
        chain.forEachAddress(space, DRAWN_INDEX_COUNT, carrier::removeOwnEnvelope);
      }
    }
  }

  /** Sends {@code body} once, to a device in {@code senderZones} that may not be the channel's. */
  void sendToSender(Channel channel, SendChain chain, int senderZones, byte[] body) {
    int[] destinations = {Zones.getHome(senderZones)};
    if (destinations[0] != Zones.NONE && sealer.canSend(chain, destinations)) {
      sendHandshakePackets(channel, chain, destinations, body, null, false);
    }
  }

  /**
   * Sends the pending handshakes, or else a request for a reply, to zones that the peer may have
   * moved to. Returns whether it could.
   */
  boolean sendSearch(Channel channel, int[] destinations) {
    Session session = channel.getSession();
    boolean isSent = false;
    for (PendingHandshake handshake : session.getHandshakes()) {
      if (canSearch(handshake.chain, destinations)) {
        sendHandshakePackets(
            channel, handshake.chain, destinations, handshake.message, handshake, true);
        isSent = true;
      }
    }
    SendChain chain = session.getSendChain();
    if (!session.getHandshakes().isEmpty() || chain == null || !canSearch(chain, destinations)) {
      return isSent;
    }
    Packet packet = packets.createReceipt(channel).withReplyRequested(true);
    sendReceipts(channel, chain, new Sealer.Payload(packet, 0), destinations, Priority.CONTROL);
    return true;
  }

  private boolean canSearch(SendChain chain, int[] destinations) {
    return chain.canAddSpaces(destinations.length) && sealer.canSend(chain, destinations);
  }

  private void sendHandshakePackets(
      Channel channel,
      SendChain chain,
      int[] destinations,
      byte[] body,
      @Nullable PendingHandshake pending,
      boolean isSearch) {
    boolean isRecovery = channel.getSession().isRecoveryChain(chain);
    boolean isAnswer = isRecovery && usesAnswerIndexes(channel.getSession(), body[0]);
    // A blind relay tells its handshakes from its reports by this priority.
    Priority priority =
        isSearch || !carrier.receivesEnvelopes() ? Priority.CONTROL : Priority.ORDINARY;
    Sealer.Payload payload = new Sealer.Payload(packets.createHandshake(channel, body), 0);
    if (pending != null && chain.keys.isRatcheted()) {
      withdrawUnsentRepeats(chain, destinations);
    }
    for (int zone : destinations) {
      // A node can lose the counts of a recovery or a pair chain, so it draws their indexes.
      if (isRecovery || (pending != null && !chain.keys.isRatcheted())) {
        Target target = new Target(chain, payload, zone, priority);
        sendAtDrawnIndexes(channel.getSession(), target, isAnswer, isSearch ? null : pending);
      } else {
        sealer.sendNext(channel, chain, payload, zone, priority);
      }
    }
  }

  /**
   * Precedes a repeat on a handshake's ratcheted chain, because no eviction takes an unsent
   * envelope. The first of the current epoch stays: a busy recipient tests only the lowest indexes.
   */
  private void withdrawUnsentRepeats(SendChain chain, int[] destinations) {
    for (int zone : destinations) {
      int currentSpace = sealer.getSpace(chain, zone);
      for (int space : chain.listLiveSpaces(clock.getNowSeconds())) {
        if (AddressSpace.getZone(space) == AddressSpace.getZone(currentSpace)) {
          LongStream.Builder addresses = LongStream.builder();
          chain.forEachAddress(space, chain.getCount(space), addresses);
          addresses
              .build()
              .filter(carrier::holdsUnsentEnvelope)
              .skip(space == currentSpace ? 1 : 0)
              .forEach(carrier::removeOwnEnvelope);
        }
      }
    }
  }

  /** The peer tests those indexes only until the day after its reset, or while that is pending. */
  private boolean usesAnswerIndexes(Session session, int resetType) {
    int requestEpoch = Epochs.getEpoch(session.recovery.getPeerId().serial());
    return resetType == Reset.Type.NOTICE.ordinal()
        || (resetType == Reset.Type.ANSWER.ordinal()
            && requestEpoch + 1 >= Epochs.getEpoch(clock.getNowSeconds()));
  }

  private record Target(SendChain chain, Sealer.Payload payload, int zone, Priority priority) {}

  /** Only a {@code repeated} handshake takes further addresses, in case the first is occupied. */
  private void sendAtDrawnIndexes(
      Session session, Target target, boolean isAnswer, @Nullable PendingHandshake repeated) {
    SendChain chain = target.chain();
    int todaysSpace = sealer.getSpace(chain, target.zone());
    int space = isAnswer ? todaysSpace : chain.selectRecoverySpace(todaysSpace);
    int index =
        isAnswer && chain.isExhausted(space)
            ? chain.drawAnswerIndex(space, random)
            : chain.drawRecoveryIndex(space, random);
    long address = sendAt(target, space, index);
    if (repeated == null) {
      return;
    }
    unsentResets.addEnvelope(address, session, repeated);
    // A blind relay has no slot to spare for it.
    if (carrier.receivesEnvelopes() && (repeated.isRepeated() || session.hasCrowdedWindow())) {
      unsentResets.addOverflowEnvelope(
          sendAt(target, todaysSpace, chain.drawOverflowIndex(random)), session, repeated);
    }
    if (isAnswer && repeated.getSendCount() > 0) {
      // The envelopes of a lost disk may occupy all of today's addresses.
      int nextSpace = AddressSpace.addEpochs(space, 1);
      unsentResets.addOverflowEnvelope(
          sendAt(target, nextSpace, chain.drawAnswerIndex(nextSpace, random)), session, repeated);
    }
  }

  private long sendAt(Target target, int space, int index) {
    return sealer
        .sendAt(
            target.chain().keys, target.payload(), target.zone(), space, index, target.priority())
        .computeValue();
  }
}
