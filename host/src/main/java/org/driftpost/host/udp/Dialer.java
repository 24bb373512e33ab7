package org.driftpost.host.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.host.loop.EventLoop;

/** Starts encounters, each from a new source port, and keeps one open with every static peer. */
final class Dialer implements Closeable {
  // A peer that comes into range is found within a small part of a 10 s encounter.
  private static final int MEAN_RETRY_MILLIS = 1000;

  private final EventLoop loop;
  private final InetAddress localAddress;
  private final Map<InetSocketAddress, UdpSocket> sockets = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Long> retryMillisByStaticPeer = new LinkedHashMap<>();

  Dialer(EventLoop loop, InetAddress localAddress) {
    this.loop = loop;
    this.localAddress = localAddress;
  }

  List<UdpSocket> getSockets() {
    return new ArrayList<>(sockets.values());
  }

  /** Replaces the static peers, and ends the encounters with those no longer listed. */
  void setStaticPeers(Collection<InetSocketAddress> peers) throws IOException {
    for (InetSocketAddress peer : List.copyOf(retryMillisByStaticPeer.keySet())) {
      if (!peers.contains(peer)) {
        retryMillisByStaticPeer.remove(peer);
        disconnectPeer(peer);
      }
    }
    peers.forEach(peer -> retryMillisByStaticPeer.putIfAbsent(peer, Long.MIN_VALUE));
  }

  boolean isStaticPeer(InetSocketAddress peer) {
    return retryMillisByStaticPeer.containsKey(peer);
  }

  /** Runs {@code encounter} over a new socket, or closes it if the peer is unreachable. */
  void connectPeer(Encounter encounter, InetSocketAddress peer) throws IOException {
    disconnectPeer(peer);
    try {
      UdpSocket socket = new UdpSocket(loop, new InetSocketAddress(localAddress, 0), false);
      sockets.put(peer, socket);
      if (!isStaticPeer(peer)) {
        socket.connect(peer);
      }
      socket.addSession(encounter, peer);
    } catch (IOException e) {
      encounter.close();
      disconnectPeer(peer);
      loop.getLog().logWarning("a peer is unreachable from the --listen address");
    }
  }

  void disconnectPeer(InetSocketAddress peer) throws IOException {
    UdpSocket socket = sockets.remove(peer);
    if (socket != null) {
      socket.close();
    }
  }

  /**
   * A peer that listens on a wildcard address may answer from another address than the dialed one,
   * so a static peer's socket takes any source until the dialed one has answered.
   */
  void receiveDatagrams() {
    for (UdpSocket socket : getSockets()) {
      socket.receiveDatagrams(socket::handleFromOtherAddress);
      socket.connectIfAnswered();
    }
  }

  /** Closes the sockets of ended encounters, dials the due peers, and returns the next deadline. */
  long poll(Node node, long nowMillis) throws IOException {
    for (var entry : List.copyOf(sockets.entrySet())) {
      if (entry.getValue().getSessions().isEmpty()) {
        disconnectPeer(entry.getKey());
      }
    }
    long deadlineMillis = Long.MAX_VALUE;
    for (var entry : retryMillisByStaticPeer.entrySet()) {
      if (!sockets.containsKey(entry.getKey()) && entry.getValue() <= nowMillis) {
        // The jitter keeps the retry phase from identifying the node.
        int jitterMillis = ThreadLocalRandom.current().nextInt(MEAN_RETRY_MILLIS);
        entry.setValue(nowMillis + MEAN_RETRY_MILLIS / 2 + jitterMillis);
        Encounter encounter = node.dialPeer(UdpTransport.LINK);
        if (encounter != null) {
          connectPeer(encounter, entry.getKey());
        }
      }
      if (!sockets.containsKey(entry.getKey())) {
        deadlineMillis = Math.min(deadlineMillis, entry.getValue());
      }
    }
    return deadlineMillis;
  }

  @Override
  public void close() throws IOException {
    retryMillisByStaticPeer.clear();
    for (InetSocketAddress peer : List.copyOf(sockets.keySet())) {
      disconnectPeer(peer);
    }
  }
}
