package org.driftpost.host.gateway;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.driftpost.core.network.GatewayKeys.HubEntry;

/**
 * The addresses at which a gateway dials the hubs. A hub opens a new port only once it has the file
 * that names it, so its previous address stays until the new one answers.
 */
final class HubAddresses {
  /** By the hub's name. */
  private final Map<String, InetSocketAddress> listedAddresses = new LinkedHashMap<>();

  private final Map<String, InetSocketAddress> previousAddresses = new HashMap<>();

  void updateHubs(List<HubEntry> hubs) {
    // After several moves, the hub is still at the address that answered last.
    listedAddresses.forEach(previousAddresses::putIfAbsent);
    listedAddresses.clear();
    for (HubEntry hub : hubs) {
      InetSocketAddress address = InetSocketAddress.createUnresolved(hub.host(), hub.port());
      listedAddresses.put(hub.name(), address);
      previousAddresses.remove(hub.name(), address);
    }
    previousAddresses.keySet().retainAll(listedAddresses.keySet());
  }

  /** Drops the previous address of each hub that answers at its listed one. True if any was. */
  boolean removeObsoleteAddresses(Predicate<InetSocketAddress> isConnected) {
    return previousAddresses.keySet().removeIf(name -> isConnected.test(listedAddresses.get(name)));
  }

  Set<InetSocketAddress> listAddresses() {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>(listedAddresses.values());
    addresses.addAll(previousAddresses.values());
    return addresses;
  }
}
