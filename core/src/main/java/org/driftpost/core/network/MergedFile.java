package org.driftpost.core.network;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A file that another copy of the operator's directory has signed. Nodes may have it, or codes that
 * were issued with it, although the next file does not follow it.
 */
record MergedFile(NetworkFile file, List<KeyHolder> holders) {

  /** Returns the numbers of those {@code nextHolders} whose code may not fit {@code nextMap}. */
  Set<Integer> findOutdatedHolders(Collection<KeyHolder> nextHolders, ZoneMap nextMap) {
    Map<Integer, KeyHolder> holdersByNumber = new HashMap<>();
    holders.forEach(holder -> holdersByNumber.put(holder.number(), holder));
    KeyGeneration oldest = file.getKeySchedule().addFirstGeneration().generations().get(0);
    MovedHomes homes = new MovedHomes(file);
    ZoneMap map = file.getZoneMap();
    Set<Integer> numbers = new HashSet<>();
    for (KeyHolder next : nextHolders) {
      KeyHolder holder = holdersByNumber.get(next.number());
      if (holder != null
          && (oldest.records().containsKey(holder.number())
              || homes.containsHolder(holder)
              || !holder.findZones(map).equals(next.findZones(nextMap))
              || !map.findSitePosition(holder.positions().get(0))
                  .equals(nextMap.findSitePosition(next.positions().get(0))))) {
        numbers.add(next.number());
      }
    }
    return numbers;
  }
}
