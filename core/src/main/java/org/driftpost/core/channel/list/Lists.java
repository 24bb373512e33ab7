package org.driftpost.core.channel.list;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.mailbox.ListMessages;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.DueSet;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The shared envelopes of announcement lists, at their owners and at their members. */
public final class Lists implements Traffic, Reconcilable, ListMessages.Coverage {
  private final ChannelStore store;
  private final NodeClock clock;
  private final Changes changes;
  private final Suspensions suspensions;
  private final Devices devices;
  private final Directory directory;
  private final ListMessages messages;
  private final ListPublisher publisher;
  private final Subscriptions subscriptions;
  private final Map<Long, OwnedList> owned = new LinkedHashMap<>(0);

  /** The owners of the lists whose messages this node accepts, by group. */
  private final Map<Long, Device> joined = new LinkedHashMap<>(0);

  /** The messages of which the carrier has lost an envelope. */
  private final LongHashSet erasedItemIds = new LongHashSet(0);

  public Lists(
      ChannelStore store,
      Carrier carrier,
      NodeClock clock,
      ListPublisher publisher,
      Subscriptions subscriptions,
      Changes changes,
      Suspensions suspensions,
      Devices devices,
      Directory directory,
      ListMessages messages) {
    this.store = store;
    this.clock = clock;
    this.changes = changes;
    this.suspensions = suspensions;
    this.devices = devices;
    this.directory = directory;
    this.messages = messages;

    this.publisher = publisher;
    this.subscriptions = subscriptions;
    OwnedList.load(store, this::getOwned);
    for (OwnedList list : owned.values()) {
      for (SharedEnvelopes shared : list.listEnvelopes()) {
        for (SharedEnvelopes.ZoneEnvelope envelope : shared.envelopes()) {
          if (!carrier.reloadOwnEnvelope(
              envelope.address(), messages.getPriority(shared.itemId()))) {
            erasedItemIds.add(shared.itemId());
          }
        }
      }
    }
  }

  private OwnedList getOwned(long groupId) {
    return owned.computeIfAbsent(groupId, id -> new OwnedList(store, id));
  }

  /** Stages the key of a list that both sides have imported. Its members can forge its messages. */
  public void importKey(long groupId, byte[] secret, long agreedSeconds) {
    long bindHash = directory.getBindHash(groupId);
    long stream = Fields.getStream(ByteBuffer.wrap(Kdf.derive(secret, "driftpost list stream")));
    ListKey key = ListKey.derive(secret, 1, bindHash, stream, Epochs.getEpoch(agreedSeconds) - 1);
    Device owner = devices.find(directory.getDeviceId(groupId));
    if (owner != null) {
      byte[] publicKey = Ed25519.generatePublicKey(key.signatureKey());

      subscriptions.addKey(
          owner,
          new KeyNotice(key.version(), bindHash, publicKey, stream, 0, 0, key.chain().keys, 0));

      return;
    }
    messages.importStream(groupId, stream);
    OwnedList list = getOwned(groupId);
    list.saveKey(key);
    for (Device member : publisher.listMembers(groupId).values()) {
      store.commitIfStagingIsFull();
      list.markAcknowledged(list.putHolder(member, 0, 0, 0));
    }
  }

  /** Returns the owners of the lists that this node is a member of. */
  public List<Device> listOwners() {
    return joined.values().stream().distinct().collect(Collectors.toList());
  }

  @Override
  public boolean isCovered(Item message, Device device) {
    for (OwnedList list : owned.values()) {
      SharedEnvelopes shared = list.findEnvelopes(message.id());
      if (shared != null) {
        return publisher.isCovered(list, shared, device);
      }
    }
    return false;
  }

  /** Stages that a copy of the envelope at {@code address} leaves, if it is a shared one. */
  public void handleEnvelopeSent(long address) {
    for (OwnedList list : owned.values()) {
      SharedEnvelopes shared = list.findByAddress(address);
      if (shared != null) {
        publisher.handleEnvelopeSent(list, shared, address);
      }
    }
  }

  /** Makes the messages and markers be sealed again, after an erasure of the own envelopes. */
  public void handleErasure() {
    for (OwnedList list : owned.values()) {
      list.listEnvelopes().forEach(shared -> publisher.withdraw(list, shared));
      ListKey key = list.getKey();
      if (key != null) {
        key.chain().forgetMarkers();
      }
      changes.markList(list.getGroupId());
    }
  }

  public void sendDueMarkers() {
    owned.forEach(
        (groupId, list) -> suspensions.runIsolated(groupId, () -> publisher.sendDueMarkers(list)));
  }

  @Override
  public void collectDue(Device device, List<Item> items) {
    for (OwnedList list : owned.values()) {
      byte[] notice = list.findDueNotice(device);
      if (notice != null) {
        items.add(Item.createNotice(notice, Item.Kind.NOTICE));
      }
    }
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    List<Item> items = new ArrayList<>(0);
    collectDue(device, items);
    return items.stream().filter(item -> item.id() == itemId).findFirst().orElse(null);
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    OwnedList list = Objects.requireNonNull(findByNotice(device, (int) item.id()));
    return Packet.createNotice(Objects.requireNonNull(list.findDueNotice(device)), sealedSeconds);
  }

  private @Nullable OwnedList findByNotice(Device device, int shortId) {
    for (OwnedList list : owned.values()) {
      byte[] notice = list.findDueNotice(device);
      if (notice != null && (int) Packet.computeNoticeId(notice) == shortId) {
        return list;
      }
    }
    return null;
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    for (OwnedList sending : owned.values()) {
      if (sending.markAnswered(shortId)) {
        // The mailbox records the answer, which may be the last that the envelopes wait for.
        changes.markList(sending.getGroupId());
      }
    }
    OwnedList list = findByNotice(device, shortId);
    if (list != null
        && answer == Answer.ACKNOWLEDGED
        && incarnation == device.getPeerIncarnation()) {
      list.markAcknowledged(Objects.requireNonNull(list.findHolder(device.getId())));
    }
    return list != null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != KeyNotice.CODE) {
      return null;
    }
    if (arrival.opensWithKeyFromBackup()) {
      // An earlier incarnation may have that key. The owner sends one that starts later.
      return Outcome.UNANSWERED;
    }
    KeyNotice notice = KeyNotice.decode(packet.body());
    if (notice != null && notice.keys().isRatcheted()) {
      subscriptions.addKey(device, notice);
    }
    return Outcome.APPLIED;
  }

  @Override
  public void markAll() {
    owned.keySet().forEach(changes::markList);
  }

  @Override
  public void reconcileGroup(long groupId) {
    subscriptions.applyStarts();
    boolean isList =
        directory.contains(groupId) && directory.getKind(groupId) == Directory.Kind.LIST;
    long ownerId = isList ? directory.getDeviceId(groupId) : 0;
    if (owned.containsKey(groupId) || (isList && ownerId == 0)) {
      changes.markList(groupId);
    }
    Device owner = devices.find(ownerId);
    if (owner != null
        && directory.admitGroup(ownerId, directory.getBindHash(groupId)).verdict()
            == Directory.Admission.Verdict.ACCEPT) {
      joined.put(groupId, owner);
    } else {
      joined.remove(groupId);
    }
  }

  @Override
  public void handleDeviceStatus(Device device) {
    if (!device.hasKeys()) {
      subscriptions.removeUnusable();
    }
    for (OwnedList list : owned.values()) {
      KeyHolder holder = list.findHolder(device.getId());
      if (holder != null && !holder.isCurrent(device)) {
        // Before the next sealing, an envelope could leave that the device's original opens.
        suspensions.runIsolated(list.getGroupId(), () -> publisher.dropKey(list, List.of(holder)));
        changes.markList(list.getGroupId());
      } else if (holder == null
          && directory.listConversations(device.getId()).contains(list.getGroupId())) {
        changes.markList(list.getGroupId());
      }
    }
  }

  @Override
  public void sealDue() {
    long nowSeconds = clock.getNowSeconds();
    for (long groupId; (groupId = changes.pollList(nowSeconds)) != DueSet.NONE; ) {
      OwnedList list = getOwned(groupId);
      try {
        changes.markListAt(
            groupId, suspensions.callIsolated(groupId, Epochs.NEVER, () -> reconcile(list)));
      } catch (RefusedException noSpace) {
        changes.markListAt(groupId, nowSeconds + Scheduler.RETRY_SECONDS);
      }
      if (list.isEmpty() && directory.isRemoved(groupId)) {
        owned.remove(groupId);
      }
    }
  }

  /** The reconciler marks every list again once the node is ready. */
  @Override
  public void withdrawObsolete() {
    for (long groupId; (groupId = changes.pollList(0)) != DueSet.NONE; ) {
      OwnedList list = owned.get(groupId);
      if (list != null) {
        suspensions.runIsolated(
            groupId,
            () -> publisher.withdrawObsolete(list, publisher.listMembers(list.getGroupId())));
      }
    }
  }

  private long reconcile(OwnedList list) {
    for (SharedEnvelopes shared : list.listEnvelopes()) {
      if (erasedItemIds.remove(shared.itemId())) {
        publisher.withdraw(list, shared);
      }
    }
    return publisher.reconcile(list);
  }

  /** The lost disk may have given its keys to other devices, and has read under its own. */
  @Override
  public void handleRestore() {
    subscriptions.removeIf(subscription -> true);
    for (OwnedList list : owned.values()) {
      list.removeKey();
      list.listEnvelopes().forEach(shared -> publisher.withdraw(list, shared));
      store.removeInParts(list.listHolders(), list::removeHolder);
    }
  }

  @Override
  public void runDailyTasks() {
    subscriptions.removeUnusable();
    subscriptions.endRefused();
    int oldestEpoch = Epochs.getOldestLiveEpoch(clock.getConfirmedSeconds());
    for (OwnedList list : owned.values()) {
      ListKey key = list.getKey();
      if (key != null && key.chain().eraseBefore(oldestEpoch)) {
        list.saveKey(key);
        // A notice holds the key from its first epoch on.
        list.listHolders().stream()
            .filter(holder -> !list.hasAcknowledged(holder))
            .forEach(holder -> changes.markDevice(holder.deviceId()));
      }
    }
  }
}
