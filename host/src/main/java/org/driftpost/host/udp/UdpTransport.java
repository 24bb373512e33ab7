package org.driftpost.host.udp;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Encounters over UDP, one frame per datagram, as docs/protocol/udp.md describes. It follows the
 * machine's addresses as they come and go.
 */
public final class UdpTransport implements Transport {
  public static final int DEFAULT_DISCOVERY_PORT = 47480;

  /** The MTU fits any IPv6 path. The rate is that of weak Wi-Fi, and limits nothing. */
  static final LinkProperties LINK = new LinkProperties(LinkKind.WIFI, 1200, 1_000_000);

  private static final int MAX_STATIC_PEERS = 256;

  /** Java has no notification of address changes. An encounter may last only 10 s. */
  private static final long SCAN_INTERVAL_MILLIS = 1000;

  private final EventLoop loop;
  private final int listenPort;
  private final int discoveryPort;

  /** Null for a loopback or wildcard address, which never changes. */
  private final @Nullable AddressSelector selector;

  private final Map<LocalAddress, UdpEndpoint> endpoints = new LinkedHashMap<>();
  private volatile InetSocketAddress localAddress;
  private List<StaticPeer> staticPeers = List.of();
  private long nextScanMillis = Long.MIN_VALUE;

  /**
   * Listens on {@code listenAddress}, or waits for it, and then follows its interface. A {@code
   * discoveryPort} of 0 turns beacons off.
   */
  public UdpTransport(EventLoop loop, InetSocketAddress listenAddress, int discoveryPort)
      throws IOException {
    this(loop, listenAddress, discoveryPort, createSelector(listenAddress));
  }

  private UdpTransport(
      EventLoop loop,
      InetSocketAddress listenAddress,
      int discoveryPort,
      @Nullable AddressSelector selector)
      throws IOException {
    this.loop = loop;
    this.discoveryPort = discoveryPort;
    this.selector = selector;
    listenPort = listenAddress.getPort();
    localAddress = listenAddress;
    if (selector == null) {
      openEndpoint(new LocalAddress("", listenAddress.getAddress(), 0));
    } else {
      updateEndpoints(selector);
    }
    if (endpoints.isEmpty()) {
      loop.getLog().logWarning("the interface or address to listen on is absent; waiting for it");
    }
  }

  /** Returns a transport that discovers peers on the named interfaces, whenever they are up. */
  public static UdpTransport followInterfaces(
      EventLoop loop, Collection<String> names, int discoveryPort) throws IOException {
    return new UdpTransport(
        loop, new InetSocketAddress(0), discoveryPort, AddressSelector.forInterfaces(names));
  }

  /** Returns the address that was bound last, or else the configured one. */
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  public boolean isDiscovering() {
    return endpoints.values().stream().anyMatch(UdpEndpoint::isDiscovering);
  }

  /**
   * Replaces the peers with which the node keeps trying to hold an encounter. An unresolved one is
   * dialed whenever its name resolves.
   */
  public void setStaticPeers(List<InetSocketAddress> peers) throws IOException {
    if (peers.size() > MAX_STATIC_PEERS) {
      throw new RefusedException(peers.size() + " peers exceed the limit of " + MAX_STATIC_PEERS);
    }
    InetAddress local = localAddress.getAddress();
    for (InetSocketAddress peer : peers) {
      InetAddress host = peer.isUnresolved() ? local : peer.getAddress();
      if (peer.getPort() == 0
          || host.getClass() != local.getClass()
          || (local.isLoopbackAddress() && !host.isLoopbackAddress())) {
        throw new RefusedException(
            "peer "
                + SocketAddresses.format(peer)
                + " is unreachable from "
                + SocketAddresses.format(localAddress)
                + "; give its port, and set --listen to an address on its network");
      }
    }
    staticPeers =
        peers.stream().map(peer -> new StaticPeer(loop, peer)).collect(Collectors.toList());
    applyStaticPeers();
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    if (selector != null && nextScanMillis <= nowMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      try {
        updateEndpoints(selector);
      } catch (IOException e) {
        // The message would name the address, and so the village.
        loop.getLog().logWarning("cannot listen on the interface's new address; retrying");
      }
    }
    long deadlineMillis = selector == null ? Long.MAX_VALUE : nextScanMillis;
    for (StaticPeer peer : staticPeers) {
      if (peer.updateAddress(localAddress.getAddress(), nowMillis)) {
        applyStaticPeers();
      }
      deadlineMillis = Math.min(deadlineMillis, peer.getDeadlineMillis());
    }
    for (UdpEndpoint endpoint : List.copyOf(endpoints.values())) {
      deadlineMillis = Math.min(deadlineMillis, endpoint.poll(node, nowMillis));
    }
    return deadlineMillis;
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of(
        "udp_addresses",
        (long) endpoints.size(),
        "udp_encounters",
        findEncounters(UdpEndpoint::getSockets).count(),
        "udp_idle_dialed_encounters",
        findEncounters(endpoint -> endpoint.dialer.getSockets()).filter(Encounter::isIdle).count());
  }

  @Override
  public void close() throws IOException {
    closeEndpointsExcept(List.of());
  }

  private static @Nullable AddressSelector createSelector(InetSocketAddress listenAddress) {
    InetAddress address = listenAddress.getAddress();
    return address.isLoopbackAddress() || address.isAnyLocalAddress()
        ? null
        : new AddressSelector.Following(address);
  }

  private void updateEndpoints(AddressSelector addressSelector) throws IOException {
    List<LocalAddress> selected = addressSelector.selectAddresses(LocalAddress.listAll());
    closeEndpointsExcept(selected);
    for (LocalAddress address : selected) {
      if (!endpoints.containsKey(address)) {
        openEndpoint(address);
      }
    }
  }

  private void openEndpoint(LocalAddress address) throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.address(), listenPort);
    UdpEndpoint endpoint = new UdpEndpoint(loop, socketAddress, discoveryPort);
    endpoints.put(address, endpoint);
    localAddress = endpoint.localAddress;
    applyStaticPeers();
  }

  private void closeEndpointsExcept(List<LocalAddress> keptAddresses) throws IOException {
    for (LocalAddress address : List.copyOf(endpoints.keySet())) {
      if (!keptAddresses.contains(address)) {
        Objects.requireNonNull(endpoints.remove(address)).close();
      }
    }
  }

  private void applyStaticPeers() throws IOException {
    List<InetSocketAddress> peers = new ArrayList<>();
    for (StaticPeer peer : staticPeers) {
      InetSocketAddress address = peer.getAddress();
      // Nodes may share one list of peers, which then includes each of them.
      if (address != null
          && endpoints.values().stream()
              .noneMatch(own -> isOwnAddress(address, own.localAddress))) {
        peers.add(address);
      }
    }
    for (UdpEndpoint endpoint : endpoints.values()) {
      endpoint.dialer.setStaticPeers(peers);
    }
  }

  private Stream<Encounter> findEncounters(Function<UdpEndpoint, List<UdpSocket>> getSockets) {
    return endpoints.values().stream()
        .flatMap(endpoint -> getSockets.apply(endpoint).stream())
        .flatMap(socket -> socket.getSessions().values().stream())
        .filter(UdpSession::isAnswered)
        .map(session -> session.encounter);
  }

  private static boolean isOwnAddress(InetSocketAddress peer, InetSocketAddress local) {
    return peer.equals(local)
        || (local.getAddress().isAnyLocalAddress()
            && peer.getAddress().isLoopbackAddress()
            && peer.getPort() == local.getPort());
  }
}
