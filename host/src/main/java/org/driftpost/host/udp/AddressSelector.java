package org.driftpost.host.udp;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses which of the machine's current addresses to listen on. */
interface AddressSelector {
  List<LocalAddress> selectAddresses(List<LocalAddress> available);

  /** Selects one IPv4 address of each named interface. */
  static AddressSelector forInterfaces(Collection<String> names) {
    return available -> {
      Set<String> remainingNames = new HashSet<>(names);
      List<LocalAddress> selected = new ArrayList<>();
      for (LocalAddress local : available) {
        if (local.address() instanceof Inet4Address
            && remainingNames.remove(local.interfaceName())) {
          selected.add(local);
        }
      }
      return selected;
    };
  }

  /**
   * Selects a configured address, and while that is absent, another address of the interface that
   * last had it. If none ever had it, the node started out of range, and the first interface to get
   * a new address stands in.
   */
  final class Following implements AddressSelector {
    private final InetAddress configured;
    private @Nullable String interfaceName;
    private @Nullable List<LocalAddress> initialAddresses;

    Following(InetAddress configured) {
      this.configured = configured;
    }

    @Override
    public List<LocalAddress> selectAddresses(List<LocalAddress> available) {
      if (initialAddresses == null) {
        initialAddresses = available;
      }
      for (LocalAddress local : available) {
        if (local.address().equals(configured)) {
          interfaceName = local.interfaceName();
          return List.of(local);
        }
      }
      for (LocalAddress local : available) {
        boolean followed =
            interfaceName == null
                ? !initialAddresses.contains(local)
                : interfaceName.equals(local.interfaceName());
        if (followed && hasSameScope(local.address())) {
          interfaceName = local.interfaceName();
          return List.of(local);
        }
      }
      return List.of();
    }

    private boolean hasSameScope(InetAddress address) {
      return configured instanceof Inet4Address
          ? address instanceof Inet4Address
          : !(address instanceof Inet4Address)
              && address.isLinkLocalAddress() == configured.isLinkLocalAddress();
    }
  }
}
