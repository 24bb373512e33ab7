package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.MessageSpace;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the transmissions equal to what the {@link Traffic} says is due, and applies the answers.
 * It adds no envelope: the {@link ItemSender} does, when the scheduler runs. Every method only
 * stages.
 */
public record Dispatcher(
    ChannelStore store,
    Channels channels,
    NodeClock clock,
    Carrier carrier,
    Traffics traffics,
    Transmissions transmissions,
    Receipts receipts,
    ItemSender sender) {
  /** The space that the sealing of one item to two zones can take. */
  public static final int ITEM_BYTES =
      2 * RecordStore.getRecordBytes(Envelope.MAX_BYTES)
          + RecordStore.getRecordBytes(Transmission.TYPICAL_BYTES);

  /** The space that ordinary messages leave free, so that a full store can still send an alarm. */
  public static final int ALARM_RESERVE_BYTES = MessageSpace.ALARM_RESERVE_BYTES;

  /** The place of an item's latest envelope. */
  public record Position(int space, int index, boolean hasLeft) {}

  /** Adds what has become due to the device, and withdraws what no longer is. */
  public void reconcileDevice(Device device) {
    Map<Long, Item> due = new LinkedHashMap<>();
    if (isReachable(device)) {
      traffics.forEachDue(device, (traffic, item) -> due.put(item.id(), item));
    }
    List<Transmission> obsolete = new ArrayList<>(transmissions.getAll(device));
    obsolete.removeIf(transmission -> isCurrent(transmission, due.get(transmission.item.id())));
    if (!obsolete.isEmpty()) {
      store.removeInParts(obsolete, this::remove);
    }
    due.values().forEach(item -> add(device, item));
    if (sender.isPostponed(device)
        && due.values().stream().allMatch(item -> isSealed(device, item))) {
      sender.setPostponed(device, false);
    }
    Session session = device.getSendingChannel().getSession();
    for (Transmission transmission : transmissions.getAll(device)) {
      if (transmission.sessionId != 0 && !session.sendsOn(transmission.sessionId)) {
        // A device that the new keys replace can open these.
        transmissions.withdrawEnvelopes(transmission);
      } else if (transmission.sessionId != 0 && isSealedInFuture(transmission)) {
        transmissions.withdrawEnvelopes(transmission);
        transmission.timeoutCount = 0;
      }
    }
    sender.requestScan(device);
  }

  /** The device would find its envelope, and its timers would run, only at the withdrawn date. */
  private boolean isSealedInFuture(Transmission transmission) {
    return clock.isTrusted()
        && transmission.sealedSeconds > clock.getNowSeconds() + Epochs.CLOCK_SKEW_SECONDS;
  }

  /** As {@link #reconcileDevice}, for one item. */
  public void reconcileItem(Device device, long itemId) {
    DueItem found = isReachable(device) ? traffics.findDue(device, itemId) : null;
    Item due = found == null ? null : found.item();
    Transmission transmission = transmissions.find(device, itemId);
    if (transmission != null && !isCurrent(transmission, due)) {
      remove(transmission);
    }
    if (due != null) {
      add(device, due);
    }
  }

  private boolean isReachable(Device device) {
    Channel channel = device.getSendingChannel();
    return channel.getSession().hasRootKey() && channels.isOpen(device) && channels.isOpen(channel);
  }

  private static boolean isCurrent(Transmission transmission, @Nullable Item due) {
    return transmission.item.equals(due)
        && transmission.incarnation == transmission.device.getPeerIncarnation();
  }

  private void add(Device device, Item item) {
    if (transmissions.contains(device, item.id())) {
      return;
    }
    if (sender.mustPostpone(device, item)) {
      sender.setPostponed(device, true);
      sender.requestScan(device);
    } else {
      Transmission added = new Transmission(device, item, device.getPeerIncarnation());
      transmissions.add(added).added.add(added);
      channels.markActive(device.getSendingChannel(), 0);
    }
  }

  private boolean isSealed(Device device, Item item) {
    Transmission transmission = transmissions.find(device, item.id());
    return transmission != null && (transmission.recordId >= 0 || !transmission.usesShare());
  }

  private void remove(Transmission transmission) {
    boolean freesShare = transmission.usesShare() && transmission.recordId >= 0;
    transmissions.remove(transmission);
    // Its acknowledgments may now have to leave alone, and its channel may have become idle.
    Channel channel = transmission.device.getSendingChannel();
    channels.schedule(
        channel, Math.min(sender.getDueSeconds(channel), Scheduler.NEXT_ROUND_SECONDS));
    if (freesShare) {
      sender.handleFreedShare(transmission.device);
    }
  }

  /** Drops the device's transmissions. Those that are still due return when it is next marked. */
  public void withdrawAll(Device device) {
    sender.setPostponed(device, false);
    store.removeInParts(new ArrayList<>(transmissions.getAll(device)), this::remove);
  }

  /** Drops the device's transmissions whose items have ended. */
  public void removeEnded(Device device) {
    for (Transmission transmission : new ArrayList<>(transmissions.getAll(device))) {
      if (transmission.getEndSeconds() <= clock.getWallSeconds()) {
        reconcileItem(device, transmission.item.id());
      }
    }
  }

  /** Withdraws the envelopes of the device's items, and makes the items be sealed again. */
  void resealAll(Device device) {
    transmissions.getAll(device).forEach(transmissions::withdrawEnvelopes);
    sender.requestScan(device);
  }

  /** Stages that a copy of the envelope at {@code address} leaves. It moves no envelope. */
  public void handleEnvelopeSent(long address) {
    transmissions.listByAddress(address).forEach(member -> handleDeparture(member, address));
  }

  private void handleDeparture(Transmission transmission, long address) {
    Device device = transmission.device;
    transmissions.markLeft(transmission);
    traffics.handleDeparture(device, transmission.item.id(), transmission.incarnation);
    // Until its envelope to each zone has left, one with the acknowledgments could be withdrawn.
    if (device.getSession().sendsOn(transmission.sessionId)
        && transmission.removeUnsentAddress(address)) {
      receipts.markSent(device, transmission.carriedIds);
      transmission.carriedIds = Packet.NO_IDS;
    }
  }

  /** A recipient releases a vaccine only once every packet of the envelope has had its effect. */
  public void handleVaccine(long address) {
    transmissions.listByAddress(address).forEach(member -> handleVaccine(member, address));
  }

  private void handleVaccine(Transmission transmission, long address) {
    Device device = transmission.device;
    channels.saveAnswered(device.getSendingChannel(), clock.getNowSeconds());
    if (!transmission.needsReceipt) {
      int shortId = (int) transmission.item.id();
      traffics.handleAnswer(device, shortId, Answer.ACKNOWLEDGED, transmission.incarnation);
      finishIfAnswered(transmission, true, address);
    } else if (!transmission.hasLeft) {
      // The vaccine of another packet has erased the only copy.
      transmission.sessionId = 0;
      sender.requestScan(device);
    }
  }

  /** Applies the acknowledgments and refusals that an incarnation of the device has sent. */
  void applyAnswers(Device device, Packet packet, long incarnation) {
    for (int shortId : packet.acknowledgments()) {
      applyAnswer(device, shortId, Answer.ACKNOWLEDGED, incarnation);
    }
    for (int shortId : packet.refusals()) {
      applyAnswer(device, shortId, Answer.REFUSED, incarnation);
    }
  }

  private void applyAnswer(Device device, int shortId, Answer answer, long incarnation) {
    traffics.handleAnswer(device, shortId, answer, incarnation);
    Transmission transmission = transmissions.findByShortId(device, shortId);
    if (transmission != null) {
      finishIfAnswered(transmission, answer == Answer.ACKNOWLEDGED && transmission.hasLeft, 0);
    } else {
      sender.handleUntrackedAnswer(device);
    }
  }

  /** Vaccinates the envelopes apart from {@code vaccinatedAddress}, or else only withdraws them. */
  private void finishIfAnswered(
      Transmission transmission, boolean vaccinates, long vaccinatedAddress) {
    if (traffics.findDue(transmission.device, transmission.item.id()) != null) {
      return;
    }
    long endSeconds = transmission.getEnvelopeEndSeconds();
    if (vaccinates) {
      transmissions.forgetSharedEnvelopes(transmission);
    }
    if (vaccinates && endSeconds > clock.getNowSeconds()) {
      for (Sealer.Address address : transmission.addresses) {
        if (address.computeValue() != vaccinatedAddress) {
          carrier.addOwnVaccine(
              AddressSpace.createVaccine(address.space(), address.secret()),
              endSeconds + Envelope.MAX_EXPIRY_SLACK_SECONDS);
        }
      }
      transmissions.forgetEnvelopes(transmission);
    }
    remove(transmission);
  }

  /** Returns the IDs of what may pass to the device directly: the due items, then the covered. */
  public List<Long> listDirectIds(Device device) {
    List<Long> ids = new ArrayList<>();
    List<Item> items = new ArrayList<>();
    if (sender.isPostponed(device)) {
      traffics.forEachDue(device, (traffic, item) -> items.add(item));
    } else {
      transmissions.getAll(device).forEach(transmission -> items.add(transmission.item));
    }
    items.sort(Comparator.comparing(item -> item.kind() != Item.Kind.URGENT_MESSAGE));
    items.forEach(item -> ids.add(item.id()));
    traffics.forEachCovered(device, (traffic, item) -> ids.add(item.id()));
    return ids;
  }

  /** Returns an item of {@link #listDirectIds}, unless it has ended since. */
  public @Nullable DueItem findDirectItem(Device device, long itemId) {
    List<DueItem> found = new ArrayList<>(1);
    DueItem due = traffics.findDue(device, itemId);
    if (due != null) {
      found.add(due);
    } else if (transmissions.find(device, itemId) == null) {
      traffics.forEachCovered(
          device,
          (traffic, item) -> {
            if (item.id() == itemId) {
              found.add(new DueItem(traffic, item));
            }
          });
    }
    return found.isEmpty() || found.get(0).item().endSeconds() <= clock.getWallSeconds()
        ? null
        : found.get(0);
  }

  /**
   * For a direct delivery: returns the item's latest envelope if it is on that chain of that
   * session and no other item needs it, or null.
   */
  public @Nullable Position sharePosition(
      Device device, long itemId, long sessionId, int chainNumber) {
    Transmission transmission = transmissions.find(device, itemId);
    if (transmission == null
        || transmission.sessionId != sessionId
        || transmission.chainNumber != chainNumber
        || transmission.addresses.isEmpty()) {
      return null;
    }
    Sealer.Address latest = transmission.addresses.get(transmission.addresses.size() - 1);
    // The device retires that address, so no further item may join the envelope.
    transmissions.setUnsentBundle(device, null);
    return transmissions.isShared(latest)
        ? null
        : new Position(latest.space(), transmission.index, transmission.hasLeft);
  }

  /** Returns whether {@code channel} carries an unexpired item. */
  boolean hasItem(Channel channel) {
    return hasItem(channel, transmission -> true) || sender.hasPostponedItem(channel);
  }

  boolean hasItem(Channel channel, Predicate<Transmission> filter) {
    Device device = channel.findDevice();
    if (device != null && channel.equals(device.getSendingChannel())) {
      for (Transmission transmission : transmissions.getAll(device)) {
        if (transmission.getEndSeconds() > clock.getWallSeconds() && filter.test(transmission)) {
          return true;
        }
      }
    }
    return false;
  }
}
