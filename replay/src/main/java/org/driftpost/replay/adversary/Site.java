package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.SiteCipher;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.engine.VirtualClock;
import org.jspecify.annotations.Nullable;

/** What one relay has learned so far. The engine never overlaps two encounters of one relay. */
final class Site {
  /** The most envelopes for this zone that a relay lists in order to see who reacts. */
  static final int MAX_LISTED_COUNT = 8 * Page.ENTRY_COUNT;

  static final int MAX_ITEMS_PER_HEADER = 400;

  /** {@code name} is what a list calls the envelope: its tag or its address. */
  record Listed(long name, long envelopeId, int headerKey) {}

  final int index;
  final int zone;
  final int number;
  final List<Visit> visits = new ArrayList<>();

  /** Null without the zone's key. */
  final @Nullable SiteCipher cipher;

  // The envelopes for this zone, newest first.
  final ArrayDeque<Listed> taggedEnvelopes = new ArrayDeque<>();
  final ArrayDeque<Listed> addressedEnvelopes = new ArrayDeque<>();

  private final LongLongHashMap idsByTag = new LongLongHashMap();
  private final LongHashSet plainAddresses = new LongHashSet();
  private final LongHashSet vaccineIds = new LongHashSet();

  /** Authentic wrapped envelopes for other zones, by header key. */
  private final TreeMap<Integer, ArrayDeque<byte[]>> transitItems = new TreeMap<>();

  private final IntIntHashMap tracerCountsByDay = new IntIntHashMap();

  /** {@code index} numbers the relays from 0. */
  Site(int index, Position position, Keyring keyring) {
    this.index = index;
    ZoneMap zones = keyring.getNetwork().getZoneMap();
    zone = zones.findZone(position);
    number = zones.findSite(position);
    List<ZoneKey> keys = keyring.getZoneKeys(zone, VirtualClock.START_SECONDS);
    cipher = keys.isEmpty() ? null : new SiteCipher(keys, number);
  }

  boolean hasTag(long tag) {
    return idsByTag.containsKey(tag);
  }

  /** Returns the address of the envelope with {@code tag} if it is known, and otherwise the tag. */
  long getEnvelopeId(long tag) {
    return idsByTag.getOrDefault(tag, tag);
  }

  /** Stores a wrapped envelope whose tag is new. */
  void addWrapped(byte[] item, int headerKey) {
    long tag = CacheItem.getTag(item, 0);
    byte[] envelope = cipher == null ? null : cipher.unwrap(item, 0);
    long envelopeId = envelope == null ? tag : Envelope.getAddress(envelope, 0);
    idsByTag.put(tag, envelopeId);
    if (envelope != null && MarkerFactory.isMarker(envelope, 0)) {
      return;
    }
    if (envelope != null) {
      addPlain(envelope, 0, headerKey);
    }
    if (CacheItem.isForThisZone(item, 0)) {
      addNewest(taggedEnvelopes, new Listed(tag, envelopeId, headerKey), MAX_LISTED_COUNT);
    } else {
      addNewest(
          transitItems.computeIfAbsent(headerKey, unused -> new ArrayDeque<>()),
          item,
          MAX_ITEMS_PER_HEADER);
    }
  }

  /** Returns whether the envelope is new, and no marker. */
  boolean addPlain(byte[] buffer, int offset, int headerKey) {
    long address = Envelope.getAddress(buffer, offset);
    boolean added = !MarkerFactory.isMarker(buffer, offset) && plainAddresses.add(address);
    if (added && Envelope.getZone(buffer, offset) == zone) {
      addNewest(addressedEnvelopes, new Listed(address, address, headerKey), MAX_LISTED_COUNT);
    }
    return added;
  }

  /** Returns whether the vaccine is new. */
  boolean addVaccine(long envelopeId) {
    return vaccineIds.add(envelopeId);
  }

  /** Returns the wrapped envelopes from {@code firstHeaderKey} on, and drops the earlier ones. */
  Map<Integer, ArrayDeque<byte[]>> retainTransitItems(int firstHeaderKey) {
    transitItems.headMap(firstHeaderKey).clear();
    return transitItems;
  }

  int takeTracerIndex(int day) {
    return tracerCountsByDay.addTo(day, 1) - 1;
  }

  private static <T> void addNewest(ArrayDeque<T> queue, T element, int maxSize) {
    queue.addFirst(element);
    if (queue.size() > maxSize) {
      queue.removeLast();
    }
  }
}
