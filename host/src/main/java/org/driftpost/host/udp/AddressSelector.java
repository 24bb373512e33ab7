package org.driftpost.host.udp;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses which of the machine's current addresses to listen on. */
interface AddressSelector {
  List<LocalAddress> selectAddresses(List<LocalAddress> available);

  /** Selects one IPv4 address in each subnet of each named interface. */
  static AddressSelector forInterfaces(Collection<String> names) {
    List<LocalAddress> selected = new ArrayList<>();
    return available -> {
      // An address in use stays, since its encounters would end.
      selected.retainAll(available);
      for (LocalAddress local : available) {
        if (local.address() instanceof Inet4Address
            && names.contains(local.interfaceName())
            && selected.stream().noneMatch(local::isInSubnetOf)) {
          selected.add(local);
        }
      }
      return List.copyOf(selected);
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
    private @Nullable LocalAddress substitute;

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
      LocalAddress best = null;
      for (LocalAddress local : available) {
        boolean followed =
            interfaceName == null
                ? !initialAddresses.contains(local)
                : interfaceName.equals(local.interfaceName());
        if (followed
            && hasSameScope(local.address())
            && (best == null || getPreference(local) > getPreference(best))) {
          best = local;
        }
      }
      substitute = best;
      if (best == null) {
        return List.of();
      }
      interfaceName = best.interfaceName();
      return List.of(best);
    }

    /** Prefers a routable address, and then the one in use. */
    private int getPreference(LocalAddress local) {
      return (local.address().isLinkLocalAddress() ? 0 : 2) + (local.equals(substitute) ? 1 : 0);
    }

    private boolean hasSameScope(InetAddress address) {
      return configured instanceof Inet4Address
          ? address instanceof Inet4Address
          : !(address instanceof Inet4Address)
              && address.isLinkLocalAddress() == configured.isLinkLocalAddress();
    }
  }
}
