package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.protocol.Bundle.Entry;
import org.driftpost.core.channel.protocol.Bundle.Reason;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Durations;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.time.NodeClock;

/** Turns a {@link Bundle} into envelopes, and records them. Every method only stages. */
public final class BundleSealer {
  private final ChannelStore store;
  private final Channels channels;
  private final NodeClock clock;
  private final ZoneResolver zones;
  private final AddressingPolicy policy;
  private final Receipts receipts;
  private final Sealer sealer;
  private final PacketBuilder packets;
  private final Transmissions transmissions;
  private final NodeListener listener;
  private final Counters counters;

  /** The epoch of the first item that was sealed since the start, or 0. */
  private int startEpoch;

  public BundleSealer(
      AddressingPolicy policy,
      Sealer sealer,
      PacketBuilder packets,
      Transmissions transmissions,
      NodeListener listener,
      Counters counters) {
    this.policy = policy;
    this.sealer = sealer;
    this.packets = packets;
    this.transmissions = transmissions;
    this.listener = listener;
    this.counters = counters;
    store = sealer.store();
    channels = sealer.channels();
    clock = sealer.clock();
    zones = sealer.zones();
    receipts = packets.receipts();
  }

  /** Creates the packet of a transmission that needs an envelope. */
  Entry createEntry(Channel channel, Transmission transmission, DueItem due, Reason reason) {
    // A device that has not answered may have lost the table that it has stated.
    int tableId =
        transmission.recordId < 0 ? transmission.device.getTextTableId() : NetworkTable.NO_ID;
    return createEntry(
        channel, transmission, due, reason, packets.createItemPacket(channel, due, tableId));
  }

  private static Entry createEntry(
      Channel channel, Transmission transmission, DueItem due, Reason reason, Packet packet) {
    int packetBytes = packet.getEncodedBytes(PacketBuilder.getDefaultStream(channel));
    return new Entry(transmission, due, reason, packet, packetBytes);
  }

  boolean fits(Channel channel, Bundle bundle, Entry entry, int[] destinations) {
    return bundle.entries.size() < policy.maxBundleItemCount()
        && bundle.accepts(
            entry, packets.getPreferredBytes(channel, entry.packet(), false), destinations);
  }

  /** Returns a bundle for {@code entry}, which continues the device's unsent one if it can. */
  Bundle startBundle(Channel channel, Entry entry, int[] destinations) {
    Bundle bundle = new Bundle(destinations);
    Bundle unsent = transmissions.findUnsentBundle(entry.transmission().device);
    Session session = channel.getSession();
    if (unsent != null
        && unsent.getLast().transmission().sessionId == session.getId()
        && unsent.getLast().transmission().chainNumber == session.getSendChainNumber()
        && fits(channel, unsent, entry, destinations)) {
      bundle.entries.addAll(unsent.entries);
      bundle.envelopes.addAll(unsent.envelopes);
    }
    return bundle;
  }

  /** Returns false, with nothing changed, if the channel cannot send now. */
  boolean seal(Channel channel, Bundle bundle) {
    Item.Kind kind = bundle.getLast().transmission().item.kind();
    Access access = kind == Item.Kind.ALARM_ACKNOWLEDGMENT ? Access.INCOMING : Access.ALL;
    return kind.mayUseAlarmReserve()
        ? store.records.callForAlarm(access, () -> trySeal(channel, bundle, 0))
        : trySeal(channel, bundle, Dispatcher.ALARM_RESERVE_BYTES);
  }

  /** Seals a notice that has no transmission, unless the device lacks keys or the store space. */
  void sealOnce(Device device, byte[] notice) {
    SendChain chain = device.getSession().getSendChain();
    int[] destinations = zones.getDestinations(device);
    store.commitIfStagingIsFull();
    if (chain != null && sealer.canSend(chain, destinations, 0, Dispatcher.ALARM_RESERVE_BYTES)) {
      Sealer.Payload payload = new Sealer.Payload(packets.createNotice(device, notice), 0);
      for (int zone : destinations) {
        sealer.sendNext(device, chain, payload, zone, Priority.ORDINARY);
      }
    }
  }

  private boolean trySeal(Channel channel, Bundle bundle, int reserveBytes) {
    SendChain chain = channel.getSession().getSendChain();
    if (chain == null) {
      return false;
    }
    store.commitIfStagingIsFull();
    int recordBytes = RecordStore.getRecordBytes(Transmission.TYPICAL_BYTES);
    if (!sealer.canSend(
        chain, bundle.destinations, (bundle.entries.size() - 1) * recordBytes, reserveBytes)) {
      return false;
    }
    boolean keepsAddresses = keepsAddresses(chain, bundle);
    bundle.envelopes.forEach(slot -> transmissions.discardUnsentEnvelope(slot.address()));
    bundle.entries.forEach(this::removeEndedEnvelopes);
    bundle.entries.forEach(entry -> startTransmission(channel, chain, entry));
    if (bundle.destinations.length > 0) {
      sendEnvelopes(channel, chain, bundle, keepsAddresses);
    }
    for (Entry entry : bundle.entries) {
      if (entry.reason() != Reason.REPLACEMENT || !keepsAddresses) {
        transmissions.save(entry.transmission());
      }
    }
    return true;
  }

  /** A re-send of the ended period may still be live, and must remain withdrawable. */
  private void removeEndedEnvelopes(Entry entry) {
    Transmission transmission = entry.transmission();
    if (entry.reason() == Reason.ENVELOPE_ENDED
        && transmission.getEnvelopeEndSeconds() <= clock.getNowSeconds()) {
      transmissions.withdrawEnvelopes(transmission);
      transmissions.forgetEnvelopes(transmission);
    }
  }

  private void startTransmission(Channel channel, SendChain chain, Entry entry) {
    Transmission transmission = entry.transmission();
    Reason reason = entry.reason();
    long nowSeconds = clock.getNowSeconds();
    if (policy.sendsReceipts()) {
      channel.markUnanswered(nowSeconds);
      // If the disk was rolled back before this start, its lost state may have used the addresses.
      startEpoch = startEpoch == 0 ? chain.getEpoch(nowSeconds) : startEpoch;
      transmission.needsReceipt |=
          channel.getSession().isLoaded() && chain.getEpoch(nowSeconds) <= startEpoch;
    }
    if (reason == Reason.REPLACEMENT) {
      return;
    }
    counters.add(Counter.MESSAGES_RESENT, transmission.hasLeft ? 1 : 0);
    transmission.periodStartSeconds =
        reason == Reason.TIMEOUT || reason == Reason.MOVE
            ? Math.min(transmission.periodStartSeconds, nowSeconds)
            : nowSeconds;
    transmission.timeoutCount += reason == Reason.TIMEOUT ? 1 : 0;
    transmission.sessionId = channel.getSession().getId();
    transmission.sealedSeconds = entry.packet().sealedSeconds();
    transmission.zones = channel.getZones().getPeer();
  }

  /** Options are sent once, and the device may be in either zone, so each gets the same packets. */
  private void sendEnvelopes(
      Channel channel, SendChain chain, Bundle bundle, boolean keepsAddresses) {
    List<Transmission> members = new ArrayList<>(bundle.entries.size());
    for (Entry entry : bundle.entries) {
      Transmission member = entry.transmission();
      MessageHeader message = entry.packet().message();
      member.isPrivate = message != null && message.group() == null;
      member.chainNumber = channel.getSession().getSendChainNumber();
      member.carriedIds = Packet.NO_IDS;
      member.unsentAddresses = Fields.NO_LONGS;
      members.add(member);
    }
    Transmission last = bundle.getLast().transmission();
    boolean needsStatus = packets.needsStatus(channel, bundle.getLast().packet());
    Sealer.Payload payload = createPayload(channel, bundle);
    Bundle unsent = createUnsentBundle(channel, bundle, payload.getLast(), needsStatus);
    for (int zone : bundle.destinations) {
      int index =
          keepsAddresses
              ? bundle.envelopes.get(unsent.envelopes.size()).index()
              : chain.takeIndex(sealer.getSpace(chain, zone));
      Sealer.Address address =
          sealer.sendCounted(channel, chain, payload, zone, index, last.getPriority());
      long value = address.computeValue();
      members.forEach(member -> member.index = index);
      transmissions.addEnvelope(members, address);
      unsent.envelopes.add(new Bundle.Slot(address, index));
      if (last.carriedIds.length > 0) {
        last.addUnsentAddress(value);
      }
      payload.packets().stream()
          .filter(packet -> packet.message() != null)
          .forEach(packet -> listener.onEnvelopeCreated(packet.getId(), value, zone));
      if (payload.getLast().keyShare() != null) {
        channels.save(channel);
      } else {
        channels.saveSendCount(channel, address.space(), chain.getCount(address.space()));
      }
    }
    transmissions.setUnsentBundle(last.device, unsent);
  }

  /**
   * A replacement keeps its address, since a run of unused indexes would hide it from the recipient
   * until a marker arrives. No peer has the earlier envelope, so no vaccine can be for that.
   */
  private boolean keepsAddresses(SendChain chain, Bundle bundle) {
    return !bundle.envelopes.isEmpty()
        && bundle.envelopes.get(0).address().space()
            == sealer.getSpace(chain, bundle.destinations[0]);
  }

  /** A replacement keeps the options that count as sent. Answers stay pending until they leave. */
  private static Bundle createUnsentBundle(
      Channel channel, Bundle sealed, Packet filled, boolean keepsStatus) {
    Bundle unsent = new Bundle(sealed.destinations);
    for (Entry entry : sealed.entries) {
      Packet packet = entry.packet();
      if (entry.transmission().equals(sealed.getLast().transmission())) {
        packet =
            packet.withKeyShare(filled.keyShare()).withStatus(keepsStatus ? filled.status() : null);
      }
      unsent.entries.add(
          createEntry(channel, entry.transmission(), entry.due(), Reason.REPLACEMENT, packet));
    }
    return unsent;
  }

  /** The last packet has the options. Only one envelope of a burst grows for the same answers. */
  private Sealer.Payload createPayload(Channel channel, Bundle bundle) {
    Entry last = bundle.getLast();
    Packet packet = last.packet();
    Device device = last.transmission().device;
    boolean withReceipts =
        policy.sendsReceipts()
            && bundle.destinations.length == zones.getDestinations(channel).length;
    boolean grows = withReceipts && !receipts.isLatestCarried(device);
    int earlierBytes = bundle.getPacketBytes() - last.packetBytes() - 1;
    int sizeClass =
        last.transmission().isUrgent()
            ? Sealer.URGENT_SIZE_CLASS
            : packets.selectSizeClass(channel, earlierBytes, packet, grows);
    int maxBytes = Sealer.getCapacityBytes(sizeClass) - earlierBytes;
    Receipts.Filled filled = packets.fillPacket(channel, packet, maxBytes, withReceipts);
    // An envelope with a shorter lifetime may expire on a route that a receipt would complete.
    if (packet.getEndSeconds() + Durations.HOUR_SECONDS
        >= packet.sealedSeconds() + Envelope.MAX_TTL_SECONDS) {
      last.transmission().carriedIds = filled.acknowledgedIds();
      if (grows && filled.acknowledgedIds().length > 0) {
        receipts.setCarrier(last.transmission());
      }
    }
    List<Packet> all = new ArrayList<>();
    bundle.entries.forEach(entry -> all.add(entry.packet()));
    all.set(all.size() - 1, filled.packet());
    return new Sealer.Payload(all, sizeClass, PacketBuilder.getDefaultStream(channel));
  }
}
