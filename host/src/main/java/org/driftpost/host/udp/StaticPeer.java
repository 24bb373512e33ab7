package org.driftpost.host.udp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import org.driftpost.host.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/** A listed peer. A host name is resolved repeatedly, as it may be out of range or may move. */
final class StaticPeer {
  private static final long RETRY_MILLIS = 2000;
  private static final long REFRESH_MILLIS = 30_000;

  private final EventLoop loop;
  private final int port;
  private final HostLookup lookup;
  private @Nullable InetSocketAddress address;
  private long lookupMillis;

  StaticPeer(EventLoop loop, InetSocketAddress listed) {
    this.loop = loop;
    port = listed.getPort();
    lookup = new HostLookup(listed.getHostString(), loop::wakeUp);
    address = listed.isUnresolved() ? null : listed;
    lookupMillis = listed.isUnresolved() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Returns null until the name has resolved once. */
  @Nullable InetSocketAddress getAddress() {
    return address;
  }

  long getDeadlineMillis() {
    return lookup.isRunning() ? Long.MAX_VALUE : lookupMillis;
  }

  /**
   * Continues a due lookup for the family of {@code local}; returns whether the address changed.
   */
  boolean updateAddress(InetAddress local, long nowMillis) {
    InetAddress[] hosts = nowMillis < lookupMillis ? null : lookup.pollAddresses();
    if (hosts == null) {
      return false;
    }
    InetAddress host =
        Arrays.stream(hosts)
            .filter(each -> each.getClass() == local.getClass())
            .findFirst()
            .orElse(null);
    lookupMillis = nowMillis + (host == null ? RETRY_MILLIS : REFRESH_MILLIS);
    if (host == null) {
      loop.getLog().logWarning("the host name of a peer does not resolve; retrying");
      return false;
    }
    if (address != null && Arrays.asList(hosts).contains(address.getAddress())) {
      return false;
    }
    address = new InetSocketAddress(host, port);
    return true;
  }
}
