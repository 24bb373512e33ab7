package org.driftpost.core.channel.list;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.protocol.Sealer;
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
import org.driftpost.core.time.NodeClock;

/**
 * Seals each message of an own list once for each zone with members. That only suppresses their
 * copies: a member that no shared envelope reaches gets the message on its own channel.
 */
public final class ListPublisher {
  /** More than the records of a key, a holder and a message's envelopes take, zones aside. */
  private static final int RECORD_BYTES = 512;

  private final ZoneResolver zones;
  private final RandomSource random;
  private final Carrier carrier;
  private final Sealer sealer;
  private final MarkerSender markers;
  private final Timeouts timeouts;
  private final Changes changes;
  private final Devices devices;
  private final Directory directory;
  private final ListMessages messages;
  private final NodeListener listener;
  private final ChannelStore store;
  private final NodeClock clock;

  public ListPublisher(
      Sealer sealer,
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
      NodeListener listener) {
    this.sealer = sealer;
    this.store = store;
    this.clock = clock;
    this.zones = zones;
    this.random = random;
    this.carrier = carrier;
    this.markers = markers;
    this.timeouts = timeouts;
    this.changes = changes;
    this.devices = devices;
    this.directory = directory;
    this.messages = messages;
    this.listener = listener;
  }

  /** Returns whether a shared envelope reaches {@code device}, and has not timed out. */
  boolean isCovered(OwnedList list, SharedEnvelopes shared, Device device) {
    return canOpen(list, shared, device)
        && Arrays.stream(zones.getDestinations(device))
            .allMatch(zone -> hasEnvelopeFor(shared, zone))
        && clock.getNowSeconds() < getTimeoutSeconds(shared, device);
  }

  private static boolean canOpen(OwnedList list, SharedEnvelopes shared, Device device) {
    KeyHolder holder = list.findHolder(device.getId());
    return holder != null
        && holder.isCurrent(device)
        && holder.canOpen(shared.version(), shared.epoch());
  }

  private boolean hasEnvelopeFor(SharedEnvelopes shared, int zone) {
    return Arrays.stream(shared.zones())
        .anyMatch(other -> zones.getSpaceZone(other) == zones.getSpaceZone(zone));
  }

  private long getTimeoutSeconds(SharedEnvelopes shared, Device device) {
    long envelopeEndSeconds = shared.sealedSeconds() + Envelope.MAX_TTL_SECONDS;
    long seconds =
        timeouts.getOverdueSeconds(device, shared.sealedSeconds(), 0, shared.endSeconds());
    // Rounded, so that one pass serves many members.
    return Math.min(
        envelopeEndSeconds < shared.endSeconds() ? envelopeEndSeconds : Epochs.NEVER,
        seconds - seconds % Scheduler.RETRY_SECONDS);
  }

  /** Brings the key, its holders and the envelopes up to date, and returns the next deadline. */
  long reconcile(OwnedList list) {
    long groupId = list.getGroupId();
    Map<Long, Item> pending = new LinkedHashMap<>();
    for (Item message : messages.listRunning(groupId)) {
      boolean isPending =
          list.findEnvelopes(message.id()) == null
              ? messages.canShare(message.id())
              : !list.takeAnswered(message.id())
                  || !messages.listOutstanding(message.id()).isEmpty();
      if (isPending) {
        pending.put(message.id(), message);
      }
    }

    Set<Device> members = listMembers(groupId);
    dropKeyIfExposed(list, members);
    for (SharedEnvelopes shared : list.listEnvelopes()) {
      Item message = pending.get(shared.itemId());
      if (message == null || message.revision() != shared.revision()) {
        withdraw(list, shared);
      }
    }
    // The first key precedes the first message. A later one waits, in case more members leave.
    boolean needsKey =
        !pending.isEmpty()
            || (list.isEmpty() && directory.getRoute(groupId) == Directory.Route.OPEN);
    if (list.getKey() == null && needsKey && !members.isEmpty()) {
      store.requireSpace(RECORD_BYTES);
      list.saveKey(createKey(list));
      list.listHolders().forEach(holder -> changes.markDevice(holder.deviceId()));
    }
    distributeKey(list, members);
    for (Item message : pending.values()) {
      if (list.findEnvelopes(message.id()) == null && messages.canShare(message.id())) {
        seal(list, message, members);
      }
    }
    return markTimeouts(list, members);
  }

  Set<Device> listMembers(long groupId) {
    Set<Device> members = new LinkedHashSet<>();
    if (!directory.isRemoved(groupId)) {
      for (Directory.Recipient member :
          directory.listRecipients(groupId, directory.getHead(groupId))) {
        Device device = devices.find(member.deviceId());
        if (member.standing() == Directory.Recipient.Standing.PRESENT
            && member.isReachable()
            && device != null
            && device.hasKeys()) {
          members.add(device);
        }
      }
    }
    return members;
  }

  /** Each message that has not left is sealed again, so that the old key does not open it. */
  private void dropKeyIfExposed(OwnedList list, Set<Device> members) {
    Set<KeyHolder> obsolete = new LinkedHashSet<>(list.listHolders());
    obsolete.removeIf(holder -> members.contains(devices.find(holder.deviceId())));
    if (obsolete.isEmpty() && !members.isEmpty()) {
      return;
    }
    for (KeyHolder holder : list.listHolders()) {
      // The key's notice is not repeated any more, so such a holder may never open what has left.
      if (list.getKey() != null && !list.hasAcknowledged(holder)) {
        obsolete.add(holder);
      }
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
    long latestVersion =
        LongStream.concat(
                list.listHolders().stream().mapToLong(list::getLatestVersion),
                list.listEnvelopes().stream().mapToLong(SharedEnvelopes::version))
            .max()
            .orElse(0);
    return ListKey.derive(
        random.nextBytes(Fields.KEY_BYTES),
        Generations.drawNext(latestVersion, clock.getNowSeconds(), random),
        directory.getBindHash(groupId, directory.getHead(groupId)),
        messages.getStream(groupId),
        Epochs.getEpoch(clock.getConfirmedSeconds()) - 1);
  }

  /** Today's key would open today's earlier messages, so a later holder's starts tomorrow. */
  private void distributeKey(OwnedList list, Set<Device> members) {
    ListKey key = list.getKey();
    for (Device device : members) {
      KeyHolder holder = list.findHolder(device.getId());
      if (key != null && (holder == null || !holder.isCurrent(device))) {
        store.commitIfStagingIsFull();
        store.requireSpace(0);
        list.putHolder(
            device,
            key.getUnusedEpoch(clock.getNowSeconds()),
            messages.getStartSequence(list.getGroupId(), device));
        changes.markDevice(device.getId());
      }
    }
  }

  /**
   * A message gets no envelope if a holder that it is not for could open it, or if its signed
   * packet exceeds the largest one.
   */
  private void seal(OwnedList list, Item message, Set<Device> members) {
    ListKey key = list.getKey();
    long nowSeconds = clock.getNowSeconds();
    if (key == null || message.endSeconds() <= clock.getWallSeconds()) {
      return;
    }
    SendChain chain = key.chain();
    int epoch = chain.getEpoch(nowSeconds);
    List<Device> readers = new ArrayList<>(members);
    readers.removeIf(
        device ->
            !Objects.requireNonNull(list.findHolder(device.getId())).canOpen(key.version(), epoch));
    Packet packet = messages.createSharedPacket(message.id(), nowSeconds);
    if (readers.isEmpty()
        || !readers.stream().allMatch(device -> messages.isRecipient(message.id(), device))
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
    long[] addresses = new long[destinations.length];
    for (int i = 0; i < destinations.length; i++) {
      addresses[i] =
          sealer.sendShared(chain.keys, signed, key.stream(), epoch, destinations[i], index);
      listener.onEnvelopeCreated(packet.getId(), addresses[i], destinations[i]);
      chain.getMarkerSchedule(ListKey.getCountedSpace(epoch)).addListZone(destinations[i]);
    }
    list.saveKey(key);
    list.addEnvelopes(
        new SharedEnvelopes(
            -1,
            message.id(),
            message.revision(),
            key.version(),
            epoch,
            nowSeconds,
            message.endSeconds(),
            destinations,
            addresses));
    readers.forEach(device -> changes.markItem(device.getId(), message.id()));
  }

  /** Marks the copies whose timeouts have passed, and returns the next one. */
  private long markTimeouts(OwnedList list, Set<Device> members) {
    long nextSeconds = Epochs.NEVER;
    for (SharedEnvelopes shared : list.listEnvelopes()) {
      if (list.getScanSeconds(shared) <= clock.getNowSeconds()) {
        list.setScanSeconds(shared, markTimeouts(shared, members));
      }
      nextSeconds = Math.min(nextSeconds, list.getScanSeconds(shared));
    }
    return nextSeconds;
  }

  private long markTimeouts(SharedEnvelopes shared, Set<Device> members) {
    long nowSeconds = clock.getNowSeconds();
    // Timeouts follow the measured delays, so they are evaluated at least daily.
    long nextSeconds =
        Math.min(nowSeconds + Epochs.EPOCH_SECONDS, Math.max(nowSeconds + 1, shared.endSeconds()));
    for (Device device : members) {
      long timeoutSeconds = getTimeoutSeconds(shared, device);
      if (timeoutSeconds > nowSeconds) {
        nextSeconds = Math.min(nextSeconds, timeoutSeconds);
      } else {
        changes.markItem(device.getId(), shared.itemId());
      }
    }
    return nextSeconds;
  }

  void withdraw(OwnedList list, SharedEnvelopes shared) {
    Arrays.stream(shared.addresses()).forEach(carrier::removeOwnEnvelope);
    list.removeEnvelopes(shared);
    list.listHolders().forEach(holder -> changes.markItem(holder.deviceId(), shared.itemId()));
  }

  /** Stages that the envelope to one zone has left, for every holder there that can open it. */
  void handleEnvelopeSent(OwnedList list, SharedEnvelopes shared, int zone) {
    List<Device> readers = listHolderDevices(list);
    readers.removeIf(
        device ->
            !canOpen(list, shared, device)
                || Arrays.stream(zones.getDestinations(device))
                    .noneMatch(own -> zones.getSpaceZone(own) == zones.getSpaceZone(zone)));
    list.markLeft(shared);
    messages.handleSharedDeparture(shared.itemId(), readers);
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
            () -> list.saveKey(key),
            key.signatureKey()));
  }
}
