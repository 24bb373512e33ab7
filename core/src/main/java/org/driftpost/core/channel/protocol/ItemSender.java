package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Durations;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Seals the transmissions that need an envelope: new ones, and again after new keys, a move, a
 * timeout, or the end of an envelope whose item is still due. Every method only stages.
 */
public final class ItemSender {
  /** The store's share for notices and list copies, and what one counts toward it. */
  private static final int SHARE_DIVISOR = 8;

  private static final int SHARED_ITEM_BYTES = 256;

  /** One part in this many of the share is for the devices that have none of it. */
  private static final int RESERVE_DIVISOR = 8;

  private static final double EXCLUSION_SHARE_FACTOR = 2.5;

  /** Why a transmission needs an envelope. */
  private enum Reason {
    NO_ENVELOPE,
    ENVELOPE_ENDED,
    MOVE,
    TIMEOUT
  }

  private final ChannelStore store;
  private final ZoneResolver zones;
  private final AddressingPolicy policy;
  private final Receipts receipts;
  private final Sealer sealer;
  private final PacketBuilder packets;
  private final Transmissions transmissions;
  private final Traffics traffics;
  private final Timeouts timeouts;
  private final Changes changes;
  private final NodeListener listener;
  private final Counters counters;
  private final Channels channels;
  private final NodeClock clock;

  /** The devices with items that the share or the throttle holds back, in turn. */
  private final Set<Device> postponed = new LinkedHashSet<>(0);

  /** The epoch of the first item that was sealed since the start, or 0. */
  private int startEpoch;

  public ItemSender(
      Channels channels,
      NodeClock clock,
      ChannelStore store,
      ZoneResolver zones,
      AddressingPolicy policy,
      Receipts receipts,
      Sealer sealer,
      PacketBuilder packets,
      Transmissions transmissions,
      Traffics traffics,
      Timeouts timeouts,
      Changes changes,
      NodeListener listener,
      Counters counters) {
    this.channels = channels;
    this.clock = clock;
    this.store = store;
    this.zones = zones;
    this.policy = policy;
    this.receipts = receipts;
    this.sealer = sealer;
    this.packets = packets;
    this.transmissions = transmissions;
    this.traffics = traffics;
    this.timeouts = timeouts;
    this.changes = changes;
    this.listener = listener;
    this.counters = counters;
  }

  /** Makes the scheduler examine all of the device's transmissions at its next run. */
  void requestScan(Device device) {
    Transmissions.Queue queue = transmissions.findQueue(device);
    if (queue != null) {
      queue.scanSeconds = 0;
      channels.setActive(device.getSendingChannel(), true);
    }
    channels.schedule(device.getSendingChannel(), 0);
  }

  void handleFreedShare(Device device) {
    if (!postponed.isEmpty()) {
      Device next = postponed.iterator().next();
      for (Device waiting : Arrays.asList(device, next)) {
        if (postponed.remove(waiting)) {
          requestScan(waiting);
        }
      }
    }
  }

  /** Returns when {@link #sendDue} next has something to do on the channel. */
  long getDueSeconds(Channel channel) {
    Transmissions.Queue queue = findQueue(channel);
    return queue == null ? Epochs.NEVER : queue.added.isEmpty() ? queue.scanSeconds : 0;
  }

  private Transmissions.@Nullable Queue findQueue(Channel channel) {
    Device device = channel.findDevice();
    return device == null || !channel.equals(device.getSendingChannel())
        ? null
        : transmissions.findQueue(device);
  }

  /** Returns whether it sealed anything. */
  boolean sendDue(Channel channel) {
    Transmissions.Queue queue = findQueue(channel);
    if (queue == null) {
      return false;
    }
    long nowSeconds = clock.getNowSeconds();
    boolean isScan = queue.scanSeconds <= nowSeconds;
    List<Transmission> examined = new ArrayList<>(isScan ? queue.getAll() : queue.added);
    queue.added.clear();
    // Timeouts follow the channel's measured delay, so they are evaluated at least daily.
    long scanSeconds =
        Math.min(isScan ? Epochs.NEVER : queue.scanSeconds, nowSeconds + Epochs.EPOCH_SECONDS);
    boolean isThrottled = isThrottled(channel, queue);
    boolean hasSealed = false;
    for (Transmission transmission : examined) {
      Device device = transmission.device;
      if (!transmission.equals(transmissions.find(device, transmission.item.id()))) {
        continue;
      }
      if (transmission.getEndSeconds() <= clock.getWallSeconds()) {
        changes.markItem(device.getId(), transmission.item.id());
        continue;
      }
      Reason reason = findReason(channel, transmission);
      if (transmission.recordId < 0 && !fitsShare(transmission, queue, isThrottled)) {
        postponed.add(device);
        continue;
      }
      if (reason != null) {
        // Time, or an earlier step of this run, may have ended it.
        DueItem due = traffics.findDue(device, transmission.item.id());
        if (due == null || !due.item().equals(transmission.item)) {
          changes.markItem(device.getId(), transmission.item.id());
          continue;
        }
        if (!traffics.callIsolated(due, () -> seal(channel, transmission, due, reason))) {
          scanSeconds = nowSeconds;
          break;
        }
        hasSealed = true;
      }
      scanSeconds = Math.min(scanSeconds, getOverdueSeconds(channel, transmission));
      scanSeconds = Math.min(scanSeconds, transmission.getRenewalSeconds());
      scanSeconds = Math.min(scanSeconds, transmission.getEndSeconds());
    }
    long earliestSeconds = nowSeconds + Scheduler.RETRY_SECONDS;
    queue.scanSeconds =
        Math.min(isScan ? Epochs.NEVER : queue.scanSeconds, Math.max(earliestSeconds, scanSeconds));
    return hasSealed;
  }

  private boolean isThrottled(Channel channel, Transmissions.Queue queue) {
    return channel.isUnansweredSince(clock.getNowSeconds() - Device.SILENCE_SECONDS)
        && queue.getAll().stream().noneMatch(transmission -> transmission.item.kind().isMessage())
        && !traffics.hasCoveredItem(Objects.requireNonNull(channel.findDevice()));
  }

  private boolean fitsShare(
      Transmission transmission, Transmissions.Queue queue, boolean isThrottled) {
    long share = store.records.getLiveLimitBytes() / SHARE_DIVISOR / SHARED_ITEM_BYTES;
    int usedCount = transmissions.getSharedCount();
    return switch (transmission.item.kind()) {
      case MESSAGE, URGENT_MESSAGE -> true;
      case EXCLUSION -> usedCount < share * EXCLUSION_SHARE_FACTOR;
      case LIST_COPY, NOTICE ->
          queue.sharedCount == 0
              ? usedCount < share
              : !isThrottled && usedCount < share - share / RESERVE_DIVISOR;
    };
  }

  private @Nullable Reason findReason(Channel channel, Transmission transmission) {
    long nowSeconds = clock.getNowSeconds();
    if (!channel.getSession().sendsOn(transmission.sessionId)) {
      return Reason.NO_ENVELOPE;
    }
    if (transmission.getRenewalSeconds()
        <= Math.min(nowSeconds, transmission.getEndSeconds() - 1)) {
      return Reason.ENVELOPE_ENDED;
    }
    if (zones.tracksContacts()
        && !Zones.coversAll(transmission.zones, channel.getZones().getPeer())) {
      return Reason.MOVE;
    }
    return getOverdueSeconds(channel, transmission) <= nowSeconds ? Reason.TIMEOUT : null;
  }

  private long getOverdueSeconds(Channel channel, Transmission transmission) {
    return timeouts.getOverdueSeconds(
        channel,
        transmission.sealedSeconds,
        transmission.timeoutCount,
        transmission.getEndSeconds());
  }

  /** Returns false, with nothing changed, if the channel cannot send now. */
  private boolean seal(Channel channel, Transmission transmission, DueItem due, Reason reason) {
    Session session = channel.getSession();
    SendChain chain = session.getSendChain();
    int[] destinations = zones.getDestinations(channel);
    if (chain == null) {
      return false;
    }
    store.commitIfStagingIsFull();
    if (!sealer.canSend(chain, destinations)) {
      return false;
    }
    counters.add(Counter.MESSAGES_RESENT, transmission.addresses.isEmpty() ? 0 : 1);
    long nowSeconds = clock.getNowSeconds();
    // A re-send of the ended period may still be live, and must remain withdrawable.
    if (reason == Reason.ENVELOPE_ENDED && transmission.getEnvelopeEndSeconds() <= nowSeconds) {
      transmissions.forgetEnvelopes(transmission);
    }
    int coveredZones = reason == Reason.MOVE ? transmission.zones : Zones.UNKNOWN;
    int[] uncovered =
        Arrays.stream(destinations).filter(zone -> !Zones.covers(coveredZones, zone)).toArray();
    transmission.periodStartSeconds =
        reason == Reason.TIMEOUT || reason == Reason.MOVE
            ? Math.min(transmission.periodStartSeconds, nowSeconds)
            : nowSeconds;
    transmission.timeoutCount += reason == Reason.TIMEOUT ? 1 : 0;
    transmission.sessionId = session.getId();
    transmission.sealedSeconds = nowSeconds;
    transmission.zones = channel.getZones().getPeer();
    if (policy.sendsReceipts()) {
      channel.markUnanswered(nowSeconds);
      // If the disk was rolled back before this start, its lost state may have used the addresses.
      startEpoch = startEpoch == 0 ? chain.getEpoch(nowSeconds) : startEpoch;
      transmission.needsReceipt |= session.isLoaded() && chain.getEpoch(nowSeconds) <= startEpoch;
    }
    if (uncovered.length > 0) {
      // A device that has not answered may have lost the table that it has stated.
      int tableId =
          transmission.recordId < 0 ? transmission.device.getTextTableId() : NetworkTable.NO_ID;
      Packet packet = packets.createItemPacket(channel, due, tableId);
      sendEnvelopes(
          channel,
          chain,
          transmission,
          uncovered,
          createPayload(channel, transmission, packet, uncovered.length == destinations.length));
    }
    transmissions.save(transmission);
    return true;
  }

  /** Options are sent once, and the device may be in either zone, so each gets the same packet. */
  private void sendEnvelopes(
      Channel channel,
      SendChain chain,
      Transmission transmission,
      int[] destinations,
      Sealer.Payload payload) {
    MessageHeader message = payload.packet().message();
    transmission.isPrivate = message != null && message.group() == null;
    transmission.chainNumber = channel.getSession().getSendChainNumber();
    transmission.unsentAddresses.clear();
    for (int zone : destinations) {
      Sealer.Address address =
          sealer.sendNext(channel, chain, payload, zone, transmission.getPriority());
      int usedCount = chain.getCount(address.space());
      transmission.index = usedCount - 1;
      transmissions.addEnvelope(transmission, address);
      if (transmission.carriedIds.length > 0) {
        transmission.unsentAddresses.add(address.computeValue());
      }
      if (message != null) {
        listener.onEnvelopeCreated(message.id(), address.computeValue(), zone);
      }
      if (payload.packet().keyShare() != null) {
        channels.save(channel);
      } else {
        channels.saveSendCount(channel, address.space(), usedCount);
      }
    }
  }

  /** Only one envelope of a burst grows for the same acknowledgments. */
  private Sealer.Payload createPayload(
      Channel channel, Transmission transmission, Packet packet, boolean goesToAllZones) {
    transmission.carriedIds = Packet.NO_IDS;
    boolean withReceipts = goesToAllZones && policy.sendsReceipts();
    boolean grows = withReceipts && !receipts.isLatestCarried(transmission.device);
    int sizeClass = packets.selectSizeClass(channel, packet, grows);
    Receipts.Filled filled = packets.fillEnvelope(channel, packet, sizeClass, withReceipts);
    // An envelope with a shorter lifetime may expire on a route that a receipt would complete.
    if (packet.getEndSeconds() + Durations.HOUR_SECONDS
        >= packet.sealedSeconds() + Envelope.MAX_TTL_SECONDS) {
      transmission.carriedIds = filled.acknowledgedIds();
      if (grows && transmission.carriedIds.length > 0) {
        receipts.setCarrier(transmission);
      }
    }
    return new Sealer.Payload(filled.packet(), sizeClass, PacketBuilder.getDefaultStream(channel));
  }
}
