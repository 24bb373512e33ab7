package org.driftpost.core.channel.contact;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;

/** The {@link PeerLog} records. Losing a change of one only repeats a notice. */
final class PeerLogStore {
  private record Entry(int recordId, PeerLog peer) {}

  private final ChannelStore store;
  private final Map<Long, Map<LogId, Entry>> byDevice = new HashMap<>(0);
  private final Map<LogId, Set<Long>> deviceIdsByLog = new HashMap<>(0);

  PeerLogStore(ChannelStore store) {
    this.store = store;
    store.forEach(RecordType.PEER_LOG, (input, recordId) -> index(PeerLog.decode(input), recordId));
  }

  /** Returns the logs for which any incarnation of the device has a record. */
  Collection<LogId> listLogs(long deviceId) {
    return getEntries(deviceId).keySet();
  }

  /** Returns the devices that have a record for the log, whether or not a fact names them. */
  Set<Long> listDevices(LogId logId) {
    return deviceIdsByLog.getOrDefault(logId, Collections.emptySet());
  }

  /**
   * Returns the record of the device's present incarnation. A new one has nothing, but inherits a
   * due inventory: after a lost disk's late reset, the device that has asked gets a new label.
   */
  PeerLog get(Device device, LogId logId) {
    Entry entry = getEntries(device.getId()).get(logId);
    if (entry != null && entry.peer().peerIncarnation == device.getPeerIncarnation()) {
      return entry.peer();
    }
    PeerLog peer = new PeerLog(device.getId(), logId, device.getPeerIncarnation());
    if (entry != null) {
      peer.dueInventory = entry.peer().dueInventory;
    }
    return peer;
  }

  /** Returns whether the device has told this incarnation its facts, and all have arrived. */
  boolean hasAnswered(Device device, FactLog log, long ownIncarnation) {
    PeerLog peer = get(device, log.getId());
    return peer.answeredIncarnation == ownIncarnation
        && log.getInventory().containsAll(peer.acknowledged);
  }

  /** Stages the record, or on a full store only keeps it in memory. */
  void save(PeerLog peer) {
    Entry previous = getEntries(peer.deviceId).get(peer.logId);
    int recordId = previous == null ? -1 : previous.recordId();
    store.reserveSpace(0);
    index(peer, store.records.tryPut(recordId, RecordType.PEER_LOG, Fields.encode(peer::encode)));
  }

  private Map<LogId, Entry> getEntries(long deviceId) {
    return byDevice.getOrDefault(deviceId, Collections.emptyMap());
  }

  private void index(PeerLog peer, int recordId) {
    deviceIdsByLog.computeIfAbsent(peer.logId, logId -> new TreeSet<>()).add(peer.deviceId);
    byDevice
        .computeIfAbsent(peer.deviceId, deviceId -> new TreeMap<>())
        .put(peer.logId, new Entry(recordId, peer));
  }
}
