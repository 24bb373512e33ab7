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
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The transmissions of all devices, their records, and their envelopes at the carrier. */
public final class Transmissions {
  /** One device's transmissions. */
  static final class Queue {
    /** By the low 32 bits of the item's ID, which an answer names. Never iterated. */
    private final IntObjectHashMap<Transmission> byShortId = new IntObjectHashMap<>(0);

    /** By the item's ID, oldest first. */
    private final Map<Long, Transmission> byId = new LinkedHashMap<>(2);

    /** Those that have become due since the last sealing. */
    final List<Transmission> added = new ArrayList<>(0);

    /** When all of them next need to be examined. */
    long scanSeconds = Epochs.NEVER;

    /** How many of them count toward the share. */
    int sharedCount;

    Collection<Transmission> getAll() {
      return byId.values();
    }
  }

  private final ChannelStore store;
  private final Carrier carrier;
  private final Map<Long, Queue> queues = new LinkedHashMap<>(0);

  /** Never iterated. */
  private final LongObjectHashMap<Transmission> byAddress = new LongObjectHashMap<>(0);

  private final IntArrayList orphanedRecordIds = new IntArrayList(0);
  private int sharedCount;
  private long changeCount;

  public Transmissions(ChannelStore store, Channels channels, Carrier carrier) {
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
    List<Sealer.Address> addresses = transmission.addresses;
    int latestCount = Zones.getTrip(transmission.zones) == Zones.NONE ? 1 : 2;
    for (int i = 0; i < addresses.size(); i++) {
      long address = addresses.get(i).computeValue();
      byAddress.put(address, transmission);
      if (!carrier.reloadOwnEnvelope(address, transmission.getPriority())
          && i >= addresses.size() - latestCount) {
        transmission.sessionId = 0;
      }
    }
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
    return queue == null ? null : queue.byShortId.get(shortId);
  }

  @Nullable Transmission findByAddress(long address) {
    return byAddress.get(address);
  }

  /** Returns how many notices and list copies are sealed. */
  int getSharedCount() {
    return sharedCount;
  }

  /** Returns how many transmissions have been added or removed, stored or not. */
  public long getChangeCount() {
    return changeCount;
  }

  Queue add(Transmission transmission) {
    changeCount++;
    Queue queue = queues.computeIfAbsent(transmission.device.getId(), id -> new Queue());
    queue.byId.put(transmission.item.id(), transmission);
    queue.byShortId.put((int) transmission.item.id(), transmission);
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
    transmission.hasLeft = true;
    store.records.setState(transmission.recordId, transmission.encodeState());
  }

  /** Remembers a new envelope. The caller saves the transmission. */
  void addEnvelope(Transmission transmission, Sealer.Address address) {
    if (transmission.addresses.size() == Transmission.MAX_ENVELOPE_COUNT) {
      long oldest = transmission.addresses.remove(0).computeValue();
      carrier.removeOwnEnvelope(oldest);
      byAddress.remove(oldest);
    }
    transmission.addresses.add(address);
    byAddress.put(address.computeValue(), transmission);
  }

  /** Stages that this node gives away no further copy, and seals the item again when it can. */
  void withdrawEnvelopes(Transmission transmission) {
    transmission.addresses.forEach(address -> carrier.removeOwnEnvelope(address.computeValue()));
    transmission.sessionId = 0;
  }

  /** Leaves the envelopes to the carrier, which drops them at their vaccine or their expiry. */
  void forgetEnvelopes(Transmission transmission) {
    transmission.addresses.forEach(address -> byAddress.remove(address.computeValue()));
    transmission.addresses.clear();
  }

  /** Stages the removal of the record, and of the envelopes that it still names. */
  void remove(Transmission transmission) {
    changeCount++;
    withdrawEnvelopes(transmission);
    forgetEnvelopes(transmission);
    if (transmission.recordId >= 0) {
      store.records.remove(transmission.recordId);
      setRecordId(transmission, -1);
    }
    Queue queue = Objects.requireNonNull(findQueue(transmission.device));
    queue.byId.remove(transmission.item.id());
    queue.byShortId.remove((int) transmission.item.id());
    if (queue.byId.isEmpty()) {
      queues.remove(transmission.device.getId());
    }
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
