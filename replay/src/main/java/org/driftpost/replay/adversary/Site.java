package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.relay.BlockCipher;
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

  /** {@code name} is what a list calls the envelope: its tag or its address. */
  record Listed(long name, long envelopeId, int headerKey) {}

  final int index;
  final int zone;
  final int number;
  final List<Visit> visits = new ArrayList<>();

  /** Null without the zone's key. */
  final @Nullable BlockCipher cipher;

  // The envelopes for this zone, newest first.
  final ArrayDeque<Listed> addressedEnvelopes = new ArrayDeque<>();

  private final LongHashSet plainAddresses = new LongHashSet();
  private final LongHashSet vaccineIds = new LongHashSet();

  private final IntIntHashMap tracerCountsByDay = new IntIntHashMap();

  /** {@code index} numbers the relays from 0. */
  Site(int index, Position position, Keyring keyring) {
    this.index = index;
    ZoneMap zones = keyring.getNetwork().getZoneMap();
    zone = zones.findZone(position);
    number = zones.getZoneCount() == 1 ? 0 : zones.findSite(position);
    List<ZoneKey> keys = keyring.getZoneKeys(zone, VirtualClock.START_SECONDS);
    cipher = keys.isEmpty() ? null : new BlockCipher(keys, number);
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
