package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/**
 * The envelopes that a node carries: the index, kept in step with the record store. Methods stage
 * changes, and the caller commits. Not thread-safe.
 */
public final class EnvelopeStore {
  private final RecordStore records;
  private final NodeClock clock;
  private final ZoneMap zones;
  private final NodeListener listener;
  private final Counters counters;
  private final EnvelopeIndex index;

  /** By handle, the copies that open handoffs have reserved or added provisionally. */
  private final IntIntHashMap lockedCounts = new IntIntHashMap();

  private long nextExpirySeconds;

  public EnvelopeStore(
      RecordStore records, NodeClock clock, ZoneMap zones, Platform platform, Counters counters) {
    this.zones = zones;
    this.records = records;
    this.clock = clock;
    this.listener = platform.listener();
    this.counters = counters;
    index = new EnvelopeIndex(platform.random().nextLong());
    loadIndex();
  }

  private void loadIndex() {
    LongArrayList order = new LongArrayList();
    LongArrayList fields = new LongArrayList();
    records.forEach(
        RecordType.ENVELOPE,
        (id, buffer, offset, length) -> {
          if (length == 0 || Envelope.getLength(buffer[offset]) != length) {
            throw new MalformedDataException("the length does not match the size class");
          }
          order.add(EnvelopeState.getArrivalMinutes(records.getState(id)) << 32 | fields.size());
          fields.add(id, Envelope.getAddress(buffer, offset));
          fields.add(
              Sha256.hash64(buffer, offset, length), Envelope.getExpirySeconds(buffer, offset));
        });
    Arrays.sort(order.buffer, 0, order.size());
    index.rebuild(order.size());
    for (int i = 0; i < order.size(); i++) {
      int first = (int) order.get(i);
      int id = (int) fields.get(first);
      index.add(
          id,
          fields.get(first + 1),
          fields.get(first + 2),
          fields.get(first + 3),
          resolveZone(records.getState(id)));
      listener.onEnvelopeLoaded(
          fields.get(first + 2), EnvelopeState.getCount(records.getState(id)));
    }
  }

  public EnvelopeIndex getIndex() {
    return index;
  }

  public int getLength(int slot) {
    return records.getLength(index.getRecordId(slot));
  }

  /** Copies the envelope to {@code target} and returns its length. */
  public int read(int slot, byte[] target, int offset) {
    return records.read(index.getRecordId(slot), target, offset);
  }

  /** Returns the copies that no open handoff has locked. */
  public int getAvailableCount(int slot) {
    return EnvelopeState.getCount(index.getState(slot)) - lockedCounts.get(index.getHandle(slot));
  }

  /**
   * Adds {@code count} copies and {@code flags} to the envelope, storing it if it is new, and
   * returns its slot. The caller has made room.
   */
  public int add(byte[] buffer, int offset, int count, int flags) {
    int length = Envelope.getLength(buffer[offset]);
    long digest = Sha256.hash64(buffer, offset, length);
    int slot = index.findByDigest(digest);
    if (slot != EnvelopeIndex.ABSENT) {
      setFlags(slot, flags);
      changeCount(slot, count);
      return slot;
    }
    long address = Envelope.getAddress(buffer, offset);
    long expirySeconds = Envelope.getExpirySeconds(buffer, offset);
    int zone = Envelope.getZone(buffer, offset);
    long state = resolveZone(EnvelopeState.create(clock.getNowSeconds(), zone, flags, count));
    int id = records.insert(RecordType.ENVELOPE, buffer, offset, length, state);
    nextExpirySeconds = Math.min(nextExpirySeconds, expirySeconds);
    counters.add(Counter.ENVELOPES_STORED, 1);
    listener.onEnvelopeStored(address, zone);
    listener.onCountChanged(digest, count);
    return index.add(id, address, digest, expirySeconds, state);
  }

  public void setFlags(int slot, int flags) {
    setState(slot, EnvelopeState.withFlags(index.getState(slot), flags));
  }

  public void clearFlags(int slot, int flags) {
    setState(slot, EnvelopeState.withoutFlags(index.getState(slot), flags));
  }

  /** Removes the envelopes whose expiry uptime has confirmed. Cheap if none is due. */
  public void removeExpired() {
    long confirmedSeconds = clock.getConfirmedSeconds();
    if (confirmedSeconds < nextExpirySeconds) {
      return;
    }
    nextExpirySeconds = Long.MAX_VALUE;
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (!index.isLive(slot)) {
        continue;
      }
      if (index.getExpirySeconds(slot) <= confirmedSeconds && !isLocked(slot)) {
        remove(slot, RemovalReason.EXPIRED);
      } else {
        nextExpirySeconds = Math.min(nextExpirySeconds, index.getExpirySeconds(slot));
      }
    }
  }

  /** Drops every copy of a restored disk, since those copies may have been handed on since. */
  public void removeRestored() {
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (index.isLive(slot) && !isLocked(slot)) {
        remove(slot, RemovalReason.RESTORED);
      }
    }
  }

  /** Drops this node's own envelope at {@code address}, unless a handoff has locked it. */
  public void removeOwn(long address) {
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (index.isLive(slot)
          && index.getAddress(slot) == address
          && EnvelopeState.hasFlag(index.getState(slot), EnvelopeState.OWN)
          && !isLocked(slot)) {
        remove(slot, RemovalReason.EVICTED);
        return;
      }
    }
  }

  void changeCount(int slot, int change) {
    long state = index.getState(slot);
    int count = Math.min(EnvelopeState.COUNT_LIMIT, EnvelopeState.getCount(state) + change);
    setState(slot, EnvelopeState.withCount(state, count));
    listener.onCountChanged(index.getDigest(slot), count);
  }

  /** Locks copies, or unlocks them if {@code change} is negative. Locked envelopes stay stored. */
  void changeLockedCount(int slot, int change) {
    int handle = index.getHandle(slot);
    if (lockedCounts.addTo(handle, change) == 0) {
      lockedCounts.remove(handle);
    }
  }

  boolean isLocked(int slot) {
    return lockedCounts.containsKey(index.getHandle(slot));
  }

  void remove(int slot, RemovalReason reason) {
    records.remove(index.getRecordId(slot));
    listener.onCountChanged(index.getDigest(slot), 0);
    index.remove(slot);
    counters.add(getCounter(reason), 1);
    listener.onEnvelopeRemoved(index.getAddress(slot), reason);
  }

  /** An envelope for a zone that an update retired belongs to the zone that took over its area. */
  private long resolveZone(long state) {
    int zone = EnvelopeState.getZone(state);
    return zone < zones.getZoneCount()
        ? EnvelopeState.withZone(state, zones.resolveZone(zone))
        : state;
  }

  private void setState(int slot, long state) {
    if (state != index.getState(slot)) {
      records.setState(index.getRecordId(slot), state);
      index.setState(slot, state);
    }
  }

  private static Counter getCounter(RemovalReason reason) {
    return switch (reason) {
      case EXPIRED -> Counter.ENVELOPES_EXPIRED;
      case HANDED_OVER -> Counter.ENVELOPES_HANDED_OVER;
      case ADJUSTED_TO_ZERO -> Counter.ENVELOPES_ADJUSTED_TO_ZERO;
      case EVICTED -> Counter.ENVELOPES_EVICTED;
      case RESTORED -> Counter.ENVELOPES_DROPPED_BY_RESTORE;
    };
  }
}
