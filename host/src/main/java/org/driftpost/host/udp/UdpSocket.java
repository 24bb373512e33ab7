package org.driftpost.host.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.host.loop.EventLoop;

/** A UDP socket and the encounters that run over it. */
final class UdpSocket implements Closeable {
  // Bounds the time for which one socket can hold up the others.
  private static final int MAX_DATAGRAMS_PER_POLL = 64;

  // A full window from each of several dozen peers. The kernel may grant less.
  private static final int RECEIVE_BUFFER_BYTES = 2 << 20;

  /** Receives a datagram whose source has no encounter on the socket. */
  interface UnknownSourceHandler {
    void handleDatagram(InetSocketAddress source, byte[] frame, int length) throws IOException;
  }

  private final EventLoop loop;
  private final DatagramChannel channel;
  private final Map<InetSocketAddress, UdpSession> sessions = new LinkedHashMap<>();
  // One spare byte reveals an oversized datagram, which the kernel truncates silently.
  private final ByteBuffer buffer = ByteBuffer.allocate(UdpTransport.LINK.mtuBytes() + 1);

  private int transmitCount;
  private boolean otherAddressAnswered;

  /** Binds to {@code address}; if {@code shared}, other processes may bind to it too. */
  UdpSocket(EventLoop loop, InetSocketAddress address, boolean shared) throws IOException {
    this.loop = loop;
    boolean ipv4 = address.getAddress() instanceof Inet4Address;
    channel =
        DatagramChannel.open(ipv4 ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, shared).bind(address);
      channel.configureBlocking(false).register(loop.getSelector(), SelectionKey.OP_READ);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  InetSocketAddress getLocalAddress() throws IOException {
    return (InetSocketAddress) channel.getLocalAddress();
  }

  Map<InetSocketAddress, UdpSession> getSessions() {
    return sessions;
  }

  /** Returns the ports of {@code host} that have a session on one of {@code sockets}. */
  static List<InetSocketAddress> findPeers(Collection<UdpSocket> sockets, InetAddress host) {
    List<InetSocketAddress> peers = new ArrayList<>();
    sockets.forEach(socket -> peers.addAll(socket.sessions.keySet()));
    peers.removeIf(peer -> !peer.getAddress().equals(host));
    return peers;
  }

  /** Restricts the socket to one peer, so that ICMP errors end its encounter at once. */
  void connect(InetSocketAddress peer) throws IOException {
    channel.connect(peer);
  }

  /** Connects a dialing socket once its peer has answered from the dialed address. */
  void connectIfAnswered() {
    for (UdpSession session : List.copyOf(sessions.values())) {
      if (session.isAnswered() && !otherAddressAnswered && !channel.isConnected()) {
        try {
          connect(session.peer);
        } catch (IOException e) {
          closeSession(session.peer);
        }
      }
    }
  }

  /** Passes a datagram from the dialed port of another address to a dialing socket's encounter. */
  void handleFromOtherAddress(InetSocketAddress source, byte[] frame, int length) {
    for (UdpSession session : List.copyOf(sessions.values())) {
      if (session.peer.getPort() == source.getPort()) {
        otherAddressAnswered = true;
        session.handleFrame(frame, length);
      }
    }
  }

  void broadcast(byte[] frame, InetSocketAddress target) throws IOException {
    channel.setOption(StandardSocketOptions.SO_BROADCAST, true);
    channel.send(ByteBuffer.wrap(frame), target);
  }

  void addSession(Encounter encounter, InetSocketAddress peer) {
    sessions.put(peer, new UdpSession(encounter, peer));
  }

  void receiveDatagrams(UnknownSourceHandler handler) {
    for (int i = 0; i < MAX_DATAGRAMS_PER_POLL && channel.isOpen(); i++) {
      InetSocketAddress source;
      try {
        // Android API 26 lacks the override in ByteBuffer.
        ((Buffer) buffer).clear();
        source = (InetSocketAddress) channel.receive(buffer);
      } catch (IOException e) {
        List.copyOf(sessions.keySet()).forEach(this::closeSession);
        return;
      }
      if (source == null) {
        return;
      }
      if (buffer.position() > 0 && buffer.hasRemaining()) {
        dispatchDatagram(source, handler);
      }
      loop.runPendingCalls();
    }
  }

  /** Sends what the encounters have, drops the closed ones, and returns the next deadline. */
  long transmitFrames() {
    long deadlineMillis = Long.MAX_VALUE;
    List<UdpSession> ordered = new ArrayList<>(sessions.values());
    // With a fixed order, the first sessions would keep a full socket buffer to themselves.
    Collections.rotate(ordered, transmitCount++);
    for (UdpSession session : ordered) {
      boolean failed = false;
      try {
        if (!session.encounter.isClosed()) {
          long nowMillis = loop.getClock().getMonotonicMillis();
          deadlineMillis =
              Math.min(deadlineMillis, session.transmit(channel, buffer.array(), nowMillis));
        }
      } catch (IOException e) {
        // The peer or the network is gone, which is how encounters end.
        failed = true;
      } catch (RuntimeException e) {
        loop.reportFailure(e);
        failed = true;
      }
      if (failed || session.encounter.isClosed()) {
        closeSession(session.peer);
        // Released reservations may give the other encounters something to send.
        deadlineMillis = Long.MIN_VALUE;
      }
    }
    return deadlineMillis;
  }

  @Override
  public void close() throws IOException {
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
    channel.close();
  }

  private void dispatchDatagram(InetSocketAddress source, UnknownSourceHandler handler) {
    UdpSession session = sessions.get(source);
    try {
      if (session == null) {
        handler.handleDatagram(source, buffer.array(), buffer.position());
      } else {
        session.handleFrame(buffer.array(), buffer.position());
      }
    } catch (IOException | RuntimeException e) {
      loop.reportFailure(e);
      closeSession(source);
    }
  }

  private void closeSession(InetSocketAddress peer) {
    UdpSession session = sessions.remove(peer);
    try {
      if (session != null) {
        session.close(channel);
      }
    } catch (RuntimeException e) {
      loop.reportFailure(e);
    }
  }
}
