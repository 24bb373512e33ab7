package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.engine.VirtualClock;
import org.jspecify.annotations.Nullable;

/** What one relay has learned so far. The engine never overlaps two encounters of one relay. */
final class Site {
  final int zone;
  final List<Visit> visits = new ArrayList<>();

  /** Null without the zone's key. */
  final @Nullable BlockCipher cipher;

  /** The destination zone of each envelope that the relay could read, by address. */
  final LongIntHashMap destinations = new LongIntHashMap();

  final LongHashSet vaccinatedAddresses = new LongHashSet();

  /** The encrypted index of each visit's first block, which has the phone's own envelopes. */
  final List<byte[]> firstIndexes = new ArrayList<>();

  Site(Position position, Keyring keyring) {
    ZoneMap zones = keyring.getNetwork().getZoneMap();
    zone = zones.findZone(position);
    int number = zones.getZoneCount() == 1 ? 0 : zones.findSite(position);
    List<ZoneKey> keys = keyring.getZoneKeys(zone, VirtualClock.START_SECONDS);
    cipher = keys.isEmpty() ? null : new BlockCipher(keys, number);
  }

  boolean isWithoutKey() {
    return cipher == null;
  }

  /** Returns the addresses that any of the {@code sites} has read, by destination zone. */
  static Map<Integer, long[]> poolAddresses(Collection<Site> sites) {
    Map<Integer, LongHashSet> setsByZone = new HashMap<>();
    for (Site site : sites) {
      for (LongIntCursor envelope : site.destinations) {
        setsByZone.computeIfAbsent(envelope.value, zone -> new LongHashSet()).add(envelope.key);
      }
    }
    Map<Integer, long[]> addressesByZone = new HashMap<>();
    setsByZone.forEach((zone, set) -> addressesByZone.put(zone, set.toArray()));
    return addressesByZone;
  }
}
