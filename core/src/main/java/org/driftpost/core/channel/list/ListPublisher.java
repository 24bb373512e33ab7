package org.driftpost.core.channel.list;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.mailbox.ListMessages;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.MarkerSender;
import org.driftpost.core.channel.protocol.Sealer;
import org.driftpost.core.channel.protocol.Transmissions;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;
import org.driftpost.core.time.NodeClock;

/**
 * Seals each message of an own list once for each zone with members. That only suppresses their
 * copies: a member that no shared envelope reaches gets the message on its own channel.
 */
public record ListPublisher(
    Sealer sealer,
    TextCodec codec,
    ChannelStore store,
    NodeClock clock,
    ZoneResolver zones,
    RandomSource random,
    Carrier carrier,
    MarkerSender markers,
    Timeouts timeouts,
    Changes changes,
    Devices devices,
    Directory directory,
    ListMessages messages,
    Transmissions transmissions,
    NodeListener listener) {
  /** More than the records of a key, a holder and a message's envelopes take, zones aside. */
  private static final int RECORD_BYTES = 512;

  /** Returns whether a shared envelope reaches {@code device}, and has not timed out. */
  boolean isCovered(OwnedList list, SharedEnvelopes shared, Device device) {
    long timedOutSeconds = list.getTimedOutSeconds(shared);
    int[] destinations = zones.getDestinations(device);
    int coveredCount = 0;
    for (int zone : destinations) {
      for (SharedEnvelopes.ZoneEnvelope envelope : shared.envelopes()) {
        if (isSameSpace(envelope.zone(), zone) && envelope.timeoutSeconds() > timedOutSeconds) {
          coveredCount++;
          break;
        }
      }
    }
    return coveredCount == destinations.length && canOpen(list, shared, device);
  }

  private static boolean canOpen(OwnedList list, SharedEnvelopes shared, Device device) {
    KeyHolder holder = list.findHolder(device.getId());
    return holder != null
        && holder.isCurrent(device)
        && holder.canOpen(shared.version(), shared.epoch());
  }

  private boolean isSameSpace(int firstZone, int secondZone) {
    return zones.getSpaceZone(firstZone) == zones.getSpaceZone(secondZone);
  }

  /** Returns, by the zone of an address space, the median of its readers' re-send times. */
  private Map<Integer, Long> computeTimeouts(List<Device> readers, long endSeconds) {
    long nowSeconds = clock.getNowSeconds();
    long envelopeEndSeconds = nowSeconds + Envelope.MAX_TTL_SECONDS;
    Map<Integer, List<Long>> samples = new HashMap<>();
    for (Device reader : readers) {
      long seconds =
          Math.min(
              envelopeEndSeconds < endSeconds ? envelopeEndSeconds : Epochs.NEVER,
              timeouts.getOverdueSeconds(reader, nowSeconds, 0, endSeconds));
      for (int zone : zones.getDestinations(reader)) {
        samples.computeIfAbsent(zones.getSpaceZone(zone), key -> new ArrayList<>()).add(seconds);
      }
    }
    Map<Integer, Long> medians = new HashMap<>();
    samples.forEach(
        (zone, values) -> {
          Collections.sort(values);
          medians.put(zone, values.get(values.size() / 2));
        });
    return medians;
  }

  /** Brings the key, its holders and the envelopes up to date, and returns the next deadline. */
  long reconcile(OwnedList list) {
    Map<Long, Device> members = listMembers(list.getGroupId());
    dropWithdrawnDates(list);
    Map<Long, Item> pending = withdrawObsolete(list, members);
    List<Item> unsealed = new ArrayList<>(pending.values());
    unsealed.removeIf(
        message -> list.findEnvelopes(message.id()) != null || !messages.canShare(message.id()));
    try {
      updateKey(list, members, !pending.isEmpty());
      unsealed.forEach(message -> seal(list, message, members));
    } finally {
      unsealed.forEach(message -> markCopies(list, message));
    }
    return list.listEnvelopes().stream()
        .mapToLong(shared -> applyTimeouts(list, shared))
        .min()
        .orElse(Epochs.NEVER);
  }

  /** Withdraws what must not leave, and returns the pending messages. It seals nothing. */
  Map<Long, Item> withdrawObsolete(OwnedList list, Map<Long, Device> members) {
    Map<Long, Item> pending = new LinkedHashMap<>();
    for (Item message : messages.listRunning(list.getGroupId())) {
      boolean isPending =
          list.findEnvelopes(message.id()) == null
              ? messages.canShare(message.id())
              : !list.takeAnswered(message.id())
                  || !messages.listOutstanding(message.id()).isEmpty();
      if (isPending) {
        pending.put(message.id(), message);
      }
    }
    dropKeyIfExposed(list, members);
    for (SharedEnvelopes shared : list.listEnvelopes()) {
      Item message = pending.get(shared.itemId());
      if (message == null
          || message.revision() != shared.revision()
          || message.endSeconds() != shared.endSeconds()) {
        withdraw(list, shared);
      }
    }
    return pending;
  }

  /**
   * After a correction of the clock, no member would open an envelope of a later epoch. One that
   * has left would later open with the key that a new member gets.
   */
  private void dropWithdrawnDates(OwnedList list) {
    int epoch = Epochs.getEpoch(clock.getNowSeconds());
    ListKey key = list.getKey();
    if (key != null && key.chain().getLastUsedEpoch() > epoch) {
      dropKey(list, list.listHolders());
    }
    list.listEnvelopes().stream()
        .filter(shared -> shared.epoch() > epoch)
        .forEach(shared -> withdraw(list, shared));
  }

  /** The first key precedes the first message. A later one waits, in case more members leave. */
  private void updateKey(OwnedList list, Map<Long, Device> members, boolean hasPendingMessage) {
    boolean needsKey =
        hasPendingMessage
            || (list.isEmpty() && directory.getRoute(list.getGroupId()) == Directory.Route.OPEN);
    if (list.getKey() == null && needsKey && !members.isEmpty()) {
      store.requireSpace(RECORD_BYTES);
      list.saveKey(createKey(list));
      list.listHolders().forEach(holder -> changes.markDevice(holder.deviceId()));
    }
    distributeKey(list, members);
  }

  /** Marks each member that has both a copy and a shared envelope, or neither. */
  private void markCopies(OwnedList list, Item message) {
    SharedEnvelopes shared = list.findEnvelopes(message.id());
    for (long deviceId : messages.listOutstanding(message.id())) {
      Device device = devices.find(deviceId);
      if (device != null
          && transmissions.contains(device, message.id())
              == (shared != null && isCovered(list, shared, device))) {
        changes.markItem(deviceId, message.id());
      }
    }
  }

  Map<Long, Device> listMembers(long groupId) {
    Map<Long, Device> members = new LinkedHashMap<>();
    if (!directory.isRemoved(groupId)) {
      for (Directory.Recipient member :
          directory.listRecipients(groupId, directory.getHead(groupId))) {
        Device device = devices.find(member.deviceId());
        if (member.standing() == Directory.Recipient.Standing.PRESENT
            && member.isReachable()
            && device != null
            && device.hasKeys()) {
          members.put(device.getId(), device);
        }
      }
    }
    return members;
  }

  /** Only the present incarnations and memberships of {@code members} may have the key. */
  private void dropKeyIfExposed(OwnedList list, Map<Long, Device> members) {
    List<KeyHolder> formerHolders = list.listHolders();
    formerHolders.removeIf(
        holder -> {
          Device device = members.get(holder.deviceId());
          return device != null
              && holder.isCurrent(device)
              && holder.membershipPosition()
                  == directory.getMembershipPosition(list.getGroupId(), device.getId());
        });
    if (!formerHolders.isEmpty() || members.isEmpty()) {
      dropKey(list, formerHolders);
    }
  }

  /**
   * Each message that has not left is sealed again, so that {@code formerHolders} cannot open it.
   */
  void dropKey(OwnedList list, List<KeyHolder> formerHolders) {
    Set<KeyHolder> obsolete = new LinkedHashSet<>(formerHolders);
    if (list.getKey() != null) {
      // The key's notice is not repeated any more, so such a holder may never open what has left.
      list.listHolders().stream()
          .filter(holder -> !list.hasAcknowledged(holder))
          .forEach(obsolete::add);
    }
    list.removeKey();
    list.listEnvelopes().stream()
        .filter(shared -> !list.hasLeft(shared))
        .forEach(shared -> withdraw(list, shared));
    obsolete.forEach(holder -> changes.markDevice(holder.deviceId()));
    store.removeInParts(new ArrayList<>(obsolete), list::removeHolder);
  }

  private ListKey createKey(OwnedList list) {
    long groupId = list.getGroupId();
    // A holder that has not acknowledged the removed key may have it, and has no record any more.
    long latestVersion =
        LongStream.concat(
                list.listHolders().stream().mapToLong(list::getLatestVersion),
                list.listEnvelopes().stream().mapToLong(SharedEnvelopes::version))
            .reduce(list.getRemovedVersion(), Math::max);
    return ListKey.derive(
        random.nextBytes(Fields.KEY_BYTES),
        Generations.drawNext(latestVersion, clock.getNowSeconds(), random),
        directory.getBindHash(groupId),
        messages.getStream(groupId),
        Epochs.getEpoch(clock.getConfirmedSeconds()) - 1);
  }

  /** Today's key would open today's earlier messages, so a later holder's starts tomorrow. */
  private void distributeKey(OwnedList list, Map<Long, Device> members) {
    ListKey key = list.getKey();
    for (Device device : members.values()) {
      if (key != null && list.findHolder(device.getId()) == null) {
        store.commitIfStagingIsFull();
        store.requireSpace(0);
        list.putHolder(
            device,
            key.getUnusedEpoch(clock.getNowSeconds()),
            messages.getStartSequence(list.getGroupId(), device),
            directory.getMembershipPosition(list.getGroupId(), device.getId()));
        changes.markDevice(device.getId());
      }
    }
  }

  /**
   * A message gets no envelope if a holder that it is not for could open it, or if its signed
   * packet exceeds the largest one.
   */
  private void seal(OwnedList list, Item message, Map<Long, Device> members) {
    ListKey key = list.getKey();
    long nowSeconds = clock.getNowSeconds();
    if (key == null || message.endSeconds() <= clock.getWallSeconds()) {
      return;
    }
    SendChain chain = key.chain();
    int epoch = chain.getEpoch(nowSeconds);
    List<Device> readers = new ArrayList<>(members.values());
    readers.removeIf(
        device ->
            !Objects.requireNonNull(list.findHolder(device.getId())).canOpen(key.version(), epoch));
    Packet packet =
        messages
            .createSharedPacket(message.id(), nowSeconds)
            .compressText(codec, NetworkTable.NO_ID);
    Set<Long> recipientIds = new HashSet<>(messages.listOutstanding(message.id()));
    if (readers.isEmpty()
        || !readers.stream().allMatch(device -> recipientIds.contains(device.getId()))
        || !Sealer.fitsEnvelope(
            packet.withSignature(new byte[Ed25519.SIGNATURE_BYTES]), key.stream())) {
      return;
    }
    int[] destinations = zones.getDestinations(readers);
    store.commitIfStagingIsFull();
    store.requireSpace(RECORD_BYTES + destinations.length * Dispatcher.ITEM_BYTES / 2);
    int index = chain.takeIndex(ListKey.getCountedSpace(epoch));
    byte[] digest = ListKey.computeDigest(packet, key.version(), epoch, index);
    Packet signed = packet.withSignature(Ed25519.sign(key.signatureKey(), digest));
    Map<Integer, Long> timeoutsByZone = computeTimeouts(readers, message.endSeconds());
    List<SharedEnvelopes.ZoneEnvelope> envelopes = new ArrayList<>();
    for (int zone : destinations) {
      long address =
          sealer.sendShared(
              chain.keys,
              signed,
              key.stream(),
              epoch,
              zone,
              index,
              messages.getPriority(message.id()));
      long timeoutSeconds = timeoutsByZone.getOrDefault(zones.getSpaceZone(zone), Epochs.NEVER);
      envelopes.add(new SharedEnvelopes.ZoneEnvelope(zone, address, timeoutSeconds));
      listener.onEnvelopeCreated(packet.getId(), address, zone);
      chain.getMarkerSchedule(ListKey.getCountedSpace(epoch)).addListZone(zone);
    }
    list.saveKey(key);
    list.addEnvelopes(
        new SharedEnvelopes(
            -1,
            message.id(),
            message.revision(),
            key.version(),
            epoch,
            message.endSeconds(),
            envelopes));
  }

  /** Makes the copies due whose timeouts have passed, and returns the next deadline. */
  private long applyTimeouts(OwnedList list, SharedEnvelopes shared) {
    long nowSeconds = clock.getNowSeconds();
    long nextSeconds = Math.max(nowSeconds + 1, shared.endSeconds());
    for (SharedEnvelopes.ZoneEnvelope envelope : shared.envelopes()) {
      if (envelope.timeoutSeconds() > nowSeconds) {
        nextSeconds = Math.min(nextSeconds, envelope.timeoutSeconds());
      } else if (envelope.timeoutSeconds() > list.getTimedOutSeconds(shared)) {
        list.markTimedOut(shared, nowSeconds);
        markHolders(list, shared);
      }
    }
    return nextSeconds;
  }

  private void markHolders(OwnedList list, SharedEnvelopes shared) {
    list.listHolders().forEach(holder -> changes.markItem(holder.deviceId(), shared.itemId()));
  }

  void withdraw(OwnedList list, SharedEnvelopes shared) {
    shared.envelopes().forEach(envelope -> carrier.removeOwnEnvelope(envelope.address()));
    list.removeEnvelopes(shared);
    markHolders(list, shared);
  }

  /** Stages that the envelope to one zone has left. A holder of any zone may have moved there. */
  void handleEnvelopeSent(OwnedList list, SharedEnvelopes shared, long address) {
    int zone =
        shared.envelopes().stream()
            .filter(envelope -> envelope.address() == address)
            .findFirst()
            .orElseThrow(IllegalArgumentException::new)
            .zone();
    Predicate<Device> isAddressed =
        device ->
            Arrays.stream(zones.getDestinations(device)).anyMatch(own -> isSameSpace(own, zone));
    // The first departure has recorded the readers of the other zones.
    boolean hasLeft = list.hasLeft(shared);
    List<Device> readers = listHolderDevices(list);
    readers.removeIf(
        device -> (hasLeft && !isAddressed.test(device)) || !canOpen(list, shared, device));
    list.markLeft(shared);
    messages.handleSharedDeparture(shared.itemId(), readers, isAddressed);
  }

  private List<Device> listHolderDevices(OwnedList list) {
    return list.listHolders().stream()
        .map(holder -> devices.find(holder.deviceId()))
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  void sendDueMarkers(OwnedList list) {
    ListKey key = list.getKey();
    if (key == null) {
      return;
    }
    markers.sendMarkers(
        key.chain(),
        new MarkerSender.Target(
            space -> zones.getDestinations(listHolderDevices(list)),
            space -> false,
            space -> 0,
            () -> list.saveKey(key),
            key.signatureKey()));
  }
}
