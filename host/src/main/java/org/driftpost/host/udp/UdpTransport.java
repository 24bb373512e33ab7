package org.driftpost.host.udp;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.jspecify.annotations.Nullable;

/** Encounters over UDP, one frame per datagram, as docs/protocol/udp.md describes. */
public final class UdpTransport implements Transport {
  public static final int DEFAULT_DISCOVERY_PORT = 47480;

  /** The MTU fits any IPv6 path. The rate, per encounter, is within reach of weak Wi-Fi. */
  static final LinkProperties LINK = new LinkProperties(1200, 1_000_000);

  private static final int MAX_STATIC_PEERS = 256;

  private final UdpSocket listener;
  private final InetSocketAddress localAddress;
  private final Dialer dialer;
  private final @Nullable Discovery discovery;

  /** Binds to {@code listenAddress}. A {@code discoveryPort} of 0 turns beacons off. */
  public UdpTransport(EventLoop loop, InetSocketAddress listenAddress, int discoveryPort)
      throws IOException {
    try {
      listener = new UdpSocket(loop, listenAddress, false);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + SocketAddresses.format(listenAddress) + ": " + e.getMessage(), e);
    }
    localAddress = listener.getLocalAddress();
    dialer = new Dialer(loop, listenAddress.getAddress());
    try {
      discovery = Discovery.tryStart(loop, dialer, listenAddress.getAddress(), discoveryPort);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "cannot listen for beacons on port " + discoveryPort + ": " + e.getMessage(), e);
    }
  }

  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  public boolean isDiscovering() {
    return discovery != null;
  }

  /** Replaces the peers with which the node keeps trying to hold an encounter. */
  public void setStaticPeers(List<InetSocketAddress> peers) throws IOException {
    if (peers.size() > MAX_STATIC_PEERS) {
      throw new RefusedException(peers.size() + " peers exceed the limit of " + MAX_STATIC_PEERS);
    }
    InetAddress local = localAddress.getAddress();
    for (InetSocketAddress peer : peers) {
      if (peer.getPort() == 0
          || peer.getAddress().getClass() != local.getClass()
          || (local.isLoopbackAddress() && !peer.getAddress().isLoopbackAddress())) {
        throw new RefusedException(
            "peer "
                + SocketAddresses.format(peer)
                + " is unreachable from "
                + SocketAddresses.format(localAddress)
                + "; give its port, and set --listen to an address on its network");
      }
    }
    // Nodes may share one list of peers, which then includes each of them.
    dialer.setStaticPeers(peers.stream().filter(peer -> !isOwnAddress(peer)).toList());
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    listener.receiveDatagrams(
        (socket, source, frame, length) -> {
          Encounter encounter = node.acceptEncounter(LINK, frame, length);
          if (encounter != null) {
            socket.addSession(encounter, source);
          }
        });
    for (UdpSocket socket : dialer.getSockets()) {
      socket.receiveDatagrams((unusedSocket, source, frame, length) -> {});
    }
    long deadlineMillis = discovery == null ? Long.MAX_VALUE : discovery.poll(node, nowMillis);
    deadlineMillis = Math.min(deadlineMillis, dialer.poll(node, nowMillis));
    for (UdpSocket socket : getSockets()) {
      deadlineMillis = Math.min(deadlineMillis, socket.transmitFrames());
    }
    return deadlineMillis;
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of(
        "udp_encounters",
        findEncounters(getSockets()).count(),
        "udp_idle_dialed_encounters",
        findEncounters(dialer.getSockets()).filter(Encounter::isIdle).count());
  }

  @Override
  public void close() throws IOException {
    try (listener;
        dialer) {
      if (discovery != null) {
        discovery.close();
      }
    }
  }

  private static Stream<Encounter> findEncounters(List<UdpSocket> sockets) {
    return sockets.stream()
        .flatMap(socket -> socket.getSessions().values().stream())
        .filter(UdpSession::isAnswered)
        .map(UdpSession::getEncounter);
  }

  private boolean isOwnAddress(InetSocketAddress peer) {
    return peer.equals(localAddress)
        || (localAddress.getAddress().isAnyLocalAddress()
            && peer.getAddress().isLoopbackAddress()
            && peer.getPort() == localAddress.getPort());
  }

  private List<UdpSocket> getSockets() {
    List<UdpSocket> sockets = dialer.getSockets();
    sockets.add(listener);
    if (discovery != null) {
      sockets.addAll(discovery.getSockets());
    }
    return sockets;
  }
}
