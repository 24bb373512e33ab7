package org.driftpost.core.channel.protocol;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The transmissions of all devices, their records, and their envelopes at the carrier. */
public final class Transmissions {
  /** A bundle keeps its packets in memory, so only this many devices' latest ones can grow. */
  private static final int MAX_UNSENT_BUNDLE_COUNT = 1024;

  /** A queue up to this length is searched, and has no index. */
  private static final int MAX_UNINDEXED_COUNT = 32;

  /** One device's transmissions. */
  static final class Queue {
    /** By the low 32 bits of the item's ID, which an answer names. Never iterated. */
    private @Nullable IntObjectHashMap<Transmission> byShortId;

    /** By the item's ID, oldest first. */
    private final Map<Long, Transmission> byId = new LinkedHashMap<>(2);

    /** Those that have become due, or lost a shared envelope, since the last sealing. */
    final ArrayList<Transmission> added = new ArrayList<>(0);

    /** When all of them next need to be examined. */
    long scanSeconds = Epochs.NEVER;

    /** How many of them count toward the share. */
    int sharedCount;

    /** Whether it stays while it is empty, for the scans that find postponed items. */
    private boolean isRetained;

    Collection<Transmission> getAll() {
      return byId.values();
    }
  }

  private final ChannelStore store;
  private final Carrier carrier;
  private final NodeClock clock;
  private final Map<Long, Queue> queues = new LinkedHashMap<>(0);

  /** Each device's latest bundle, until one of its envelopes leaves or one of its items changes. */
  private final Map<Device, Bundle> unsentBundles = new LinkedHashMap<>(0);

  /** The transmissions that each envelope holds. Never iterated. */
  private final LongObjectHashMap<List<Transmission>> byAddress = new LongObjectHashMap<>(0);

  private final IntArrayList orphanedRecordIds = new IntArrayList(0);
  private int sharedCount;
  private int postponableCount;
  private long changeCount;

  public Transmissions(ChannelStore store, Channels channels, Carrier carrier, NodeClock clock) {
    this.clock = clock;
    this.store = store;
    this.carrier = carrier;
    store.forEach(
        RecordType.TRANSMISSION,
        (input, recordId) -> {
          Transmission loaded =
              Transmission.decode(input, store.records.getState(recordId), channels);
          if (loaded == null) {
            orphanedRecordIds.add(recordId);
          } else {
            add(loaded);
            setRecordId(loaded, recordId);
            reloadEnvelopes(loaded);
          }
        });
  }

  /**
   * A withdrawal, an erasure or damage removes an envelope without changing this record, and the
   * item is then sealed again.
   */
  private void reloadEnvelopes(Transmission transmission) {
    List<Sealer.Address> missing = new ArrayList<>(0);
    for (Sealer.Address address : transmission.addresses) {
      long value = address.computeValue();
      if (carrier.reloadOwnEnvelope(value, transmission.getPriority())) {
        List<Transmission> members = listByAddress(value);
        members.add(transmission);
        byAddress.put(value, members);
      } else {
        missing.add(address);
        transmission.sessionId = transmission.isLatest(address) ? 0 : transmission.sessionId;
      }
    }
    // Another item may have withdrawn it, and may not have had its effect.
    transmission.addresses.removeAll(missing);
  }

  /** Stages the removal of the records whose device has been lost. */
  void removeOrphans() {
    Arrays.stream(orphanedRecordIds.toArray()).forEach(store.records::remove);
    orphanedRecordIds.clear();
  }

  @Nullable Queue findQueue(Device device) {
    return queues.get(device.getId());
  }

  /** Returns a view of the device's transmissions, oldest first. */
  Collection<Transmission> getAll(Device device) {
    Queue queue = findQueue(device);
    return queue == null ? Collections.emptyList() : queue.getAll();
  }

  public boolean contains(Device device, long itemId) {
    return find(device, itemId) != null;
  }

  @Nullable Transmission find(Device device, long itemId) {
    Queue queue = findQueue(device);
    return queue == null ? null : queue.byId.get(itemId);
  }

  @Nullable Transmission findByShortId(Device device, int shortId) {
    Queue queue = findQueue(device);
    if (queue != null && queue.byShortId != null) {
      return queue.byShortId.get(shortId);
    }
    for (Transmission transmission : getAll(device)) {
      if ((int) transmission.item.id() == shortId) {
        return transmission;
      }
    }
    return null;
  }

  /** Returns a new list of those that the envelope at {@code address} holds. */
  List<Transmission> listByAddress(long address) {
    return new ArrayList<>(byAddress.getOrDefault(address, List.of()));
  }

  /** Returns the device's latest bundle if no peer has taken any of its envelopes, or null. */
  @Nullable Bundle findUnsentBundle(Device device) {
    Bundle bundle = unsentBundles.get(device);
    return bundle != null
            && bundle.envelopes.stream()
                .allMatch(each -> carrier.holdsUnsentEnvelope(each.address().computeValue()))
        ? bundle
        : null;
  }

  void setUnsentBundle(Device device, @Nullable Bundle bundle) {
    unsentBundles.remove(device);
    if (bundle != null) {
      unsentBundles.put(device, bundle);
    }
    if (unsentBundles.size() > MAX_UNSENT_BUNDLE_COUNT) {
      unsentBundles.remove(unsentBundles.keySet().iterator().next());
    }
  }

  /** Returns how many notices and list copies are sealed. */
  int getSharedCount() {
    return sharedCount;
  }

  /** Returns how many are notices or list copies, sealed or not. */
  public int getPostponableCount() {
    return postponableCount;
  }

  void setQueueRetained(Device device, boolean isRetained) {
    changeCount += isRetained ? 1 : 0;
    Queue queue = queues.computeIfAbsent(device.getId(), id -> new Queue());
    queue.isRetained = isRetained;
    removeIfUnused(device, queue);
  }

  private void removeIfUnused(Device device, Queue queue) {
    if (queue.byId.isEmpty() && !queue.isRetained) {
      queues.remove(device.getId());
    }
  }

  /** Returns how many transmissions have been added or removed, stored or not. */
  public long getChangeCount() {
    return changeCount;
  }

  Queue add(Transmission transmission) {
    changeCount++;
    postponableCount += transmission.item.kind().isPostponable() ? 1 : 0;
    Queue queue = queues.computeIfAbsent(transmission.device.getId(), id -> new Queue());
    queue.byId.put(transmission.item.id(), transmission);
    if (queue.byShortId != null) {
      queue.byShortId.put((int) transmission.item.id(), transmission);
    } else if (queue.byId.size() > MAX_UNINDEXED_COUNT) {
      IntObjectHashMap<Transmission> index = new IntObjectHashMap<>();
      queue.getAll().forEach(each -> index.put((int) each.item.id(), each));
      queue.byShortId = index;
    }
    return queue;
  }

  /** The caller has reserved space. */
  void save(Transmission transmission) {
    byte[] body = Fields.encode(transmission::encode);
    setRecordId(
        transmission,
        store.put(
            transmission.recordId, RecordType.TRANSMISSION, body, transmission.encodeState()));
  }

  void markLeft(Transmission transmission) {
    setUnsentBundle(transmission.device, null);
    transmission.hasLeft = true;
    store.records.setState(transmission.recordId, transmission.encodeState());
  }

  /** Remembers a new envelope. The caller saves the members. */
  void addEnvelope(List<Transmission> members, Sealer.Address address) {
    for (Transmission member : members) {
      if (member.addresses.size() == Transmission.MAX_ENVELOPE_COUNT) {
        Sealer.Address oldest = member.addresses.get(0);
        withdrawEnvelope(member, oldest);
        forgetEnvelope(member, oldest);
      }
      member.addresses.add(address);
    }
    byAddress.put(address.computeValue(), List.copyOf(members));
  }

  /** Removes an envelope whose items get another at once. The caller saves them. */
  void discardUnsentEnvelope(Sealer.Address address) {
    long value = address.computeValue();
    carrier.removeOwnEnvelope(value);
    listByAddress(value).forEach(member -> forgetEnvelope(member, address));
  }

  /** Stages that this node gives away no further copy, and seals the item again when it can. */
  void withdrawEnvelopes(Transmission transmission) {
    new ArrayList<>(transmission.addresses).forEach(each -> withdrawEnvelope(transmission, each));
    transmission.sessionId = 0;
  }

  /**
   * All items forget a shared envelope, since no receipt of theirs proves that all of it has had
   * its effect. The others that depend on it are sealed again, at a fresh address.
   */
  private void withdrawEnvelope(Transmission transmission, Sealer.Address address) {
    long value = address.computeValue();
    boolean isUnsent = carrier.holdsUnsentEnvelope(value);
    carrier.removeOwnEnvelope(value);
    if (!isShared(address)) {
      return;
    }
    for (Transmission other : listByAddress(value)) {
      if (!other.equals(transmission)
          && other.sessionId != 0
          && other.isLatest(address)
          && (isUnsent || !other.isEnvelopeEnding(clock.getNowSeconds()))) {
        other.sessionId = 0;
        Objects.requireNonNull(findQueue(other.device)).added.add(other);
      }
      // A direct delivery must not name an earlier envelope as the latest.
      other.chainNumber = other.isLatest(address) ? Transmission.NO_CHAIN : other.chainNumber;
      forgetEnvelope(other, address);
    }
  }

  /** Leaves the envelopes to the carrier, which drops them at their vaccine or their expiry. */
  void forgetEnvelopes(Transmission transmission) {
    new ArrayList<>(transmission.addresses).forEach(each -> forgetEnvelope(transmission, each));
  }

  /** Leaves those envelopes of an acknowledged item that hold others to them. */
  void forgetSharedEnvelopes(Transmission transmission) {
    for (Sealer.Address address : new ArrayList<>(transmission.addresses)) {
      if (isShared(address)) {
        forgetEnvelope(transmission, address);
      }
    }
  }

  boolean isShared(Sealer.Address address) {
    return listByAddress(address.computeValue()).size() > 1;
  }

  private void forgetEnvelope(Transmission transmission, Sealer.Address address) {
    long value = address.computeValue();
    List<Transmission> members = listByAddress(value);
    members.remove(transmission);
    if (members.isEmpty()) {
      byAddress.remove(value);
    } else {
      byAddress.put(value, members);
    }
    transmission.addresses.remove(address);
  }

  /** Stages the removal of the record, and of the envelopes that it still names. */
  void remove(Transmission transmission) {
    changeCount++;
    postponableCount -= transmission.item.kind().isPostponable() ? 1 : 0;
    withdrawEnvelopes(transmission);
    forgetEnvelopes(transmission);
    if (transmission.recordId >= 0) {
      store.records.remove(transmission.recordId);
      setRecordId(transmission, -1);
    }
    Queue queue = Objects.requireNonNull(findQueue(transmission.device));
    unsentBundles.remove(transmission.device);
    queue.byId.remove(transmission.item.id());
    if (queue.byId.size() <= MAX_UNINDEXED_COUNT / 2) {
      queue.byShortId = null;
    } else if (queue.byShortId != null) {
      queue.byShortId.remove((int) transmission.item.id());
    }
    removeIfUnused(transmission.device, queue);
  }

  private void setRecordId(Transmission transmission, int recordId) {
    if (transmission.usesShare()) {
      int change = (recordId >= 0 ? 1 : 0) - (transmission.recordId >= 0 ? 1 : 0);
      sharedCount += change;
      Objects.requireNonNull(findQueue(transmission.device)).sharedCount += change;
    }
    transmission.recordId = recordId;
  }
}
