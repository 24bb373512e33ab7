package org.driftpost.host.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.host.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/** The sockets on one local address: the listener, the dialed encounters and discovery. */
final class UdpEndpoint implements Closeable {
  final InetSocketAddress localAddress;
  final Dialer dialer;
  private final UdpSocket listener;
  private final @Nullable Discovery discovery;

  UdpEndpoint(EventLoop loop, InetSocketAddress listenAddress, int discoveryPort)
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

  boolean isDiscovering() {
    return discovery != null;
  }

  /** Receives, dials and transmits, and returns the next deadline. */
  long poll(Node node, long nowMillis) throws IOException {
    listener.receiveDatagrams(
        (source, frame, length) -> {
          Encounter encounter = node.acceptEncounter(UdpTransport.LINK, frame, length);
          if (encounter != null) {
            listener.addSession(encounter, source);
          }
        });
    dialer.receiveDatagrams();
    long deadlineMillis = discovery == null ? Long.MAX_VALUE : discovery.poll(node, nowMillis);
    deadlineMillis = Math.min(deadlineMillis, dialer.poll(node, nowMillis));
    for (UdpSocket socket : getSockets()) {
      deadlineMillis = Math.min(deadlineMillis, socket.transmitFrames());
    }
    return deadlineMillis;
  }

  List<UdpSocket> getSockets() {
    List<UdpSocket> sockets = dialer.getSockets();
    sockets.add(listener);
    if (discovery != null) {
      sockets.addAll(discovery.getSockets());
    }
    return sockets;
  }

  /** A call between two datagrams may do this, so the rest of that poll must open no socket. */
  @Override
  public void close() throws IOException {
    try (listener;
        dialer) {
      if (discovery != null) {
        discovery.close();
      }
    }
  }
}
