package org.driftpost.host.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.host.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Finds peers by broadcast on one IPv4 subnet. Each beacon leaves from a new port, on which it
 * awaits handshakes. Nothing on air identifies a node, so the IP address alone keeps a pair of
 * nodes from opening a second encounter.
 */
final class Discovery implements Closeable {
  private static final int MEAN_BEACON_INTERVAL_MILLIS = 2000;
  // A beacon's port outlives the next beacon, for the sake of a late answer.
  private static final int OPEN_BEACON_COUNT = 2;

  private final EventLoop loop;
  private final Dialer dialer;
  private final InetAddress localAddress;
  private final InetSocketAddress broadcastAddress;
  private final UdpSocket receiver;
  private final List<UdpSocket> beaconSockets = new ArrayList<>();
  private long nextBeaconMillis = Long.MIN_VALUE;

  private Discovery(
      EventLoop loop, Dialer dialer, InetAddress localAddress, InetSocketAddress broadcastAddress)
      throws IOException {
    this.loop = loop;
    this.dialer = dialer;
    this.localAddress = localAddress;
    this.broadcastAddress = broadcastAddress;
    receiver = new UdpSocket(loop, broadcastAddress, true);
  }

  /** Returns null if {@code localAddress} has no broadcast address, as on loopback or IPv6. */
  static @Nullable Discovery tryStart(
      EventLoop loop, Dialer dialer, InetAddress localAddress, int port) throws IOException {
    NetworkInterface device = NetworkInterface.getByInetAddress(localAddress);
    if (port == 0 || device == null || device.isLoopback()) {
      return null;
    }
    for (InterfaceAddress address : device.getInterfaceAddresses()) {
      InetAddress broadcast = address.getBroadcast();
      if (address.getAddress().equals(localAddress) && broadcast != null) {
        InetAddress target = broadcast.isAnyLocalAddress() ? getLastAddress(address) : broadcast;
        return target.equals(localAddress)
            ? null
            : new Discovery(loop, dialer, localAddress, new InetSocketAddress(target, port));
      }
    }
    return null;
  }

  List<UdpSocket> getSockets() {
    return beaconSockets;
  }

  /** Receives beacons and handshakes, sends a due beacon, and returns the next deadline. */
  long poll(Node node, long nowMillis) throws IOException {
    for (UdpSocket socket : beaconSockets) {
      socket.receiveDatagrams(
          (source, frame, length) -> handleHandshake(node, socket, source, frame, length));
    }
    receiver.receiveDatagrams((source, frame, length) -> handleBeacon(node, source, frame, length));
    if (nextBeaconMillis <= nowMillis) {
      int jitterMillis = ThreadLocalRandom.current().nextInt(MEAN_BEACON_INTERVAL_MILLIS);
      nextBeaconMillis = nowMillis + MEAN_BEACON_INTERVAL_MILLIS / 2 + jitterMillis;
      sendBeacon(node);
    }
    return nextBeaconMillis;
  }

  @Override
  public void close() throws IOException {
    nextBeaconMillis = Long.MAX_VALUE;
    receiver.close();
    for (UdpSocket socket : beaconSockets) {
      socket.close();
    }
  }

  private void sendBeacon(Node node) throws IOException {
    for (int i = beaconSockets.size() - OPEN_BEACON_COUNT; i >= 0; i--) {
      if (beaconSockets.get(i).getSessions().isEmpty()) {
        beaconSockets.remove(i).close();
      }
    }
    try {
      UdpSocket socket = new UdpSocket(loop, new InetSocketAddress(localAddress, 0), false);
      beaconSockets.add(socket);
      socket.broadcast(node.createBeacon(), broadcastAddress);
    } catch (IOException e) {
      loop.getLog().logWarning("cannot send a beacon on the interface: " + e.getMessage());
    }
  }

  private void handleBeacon(Node node, InetSocketAddress source, byte[] frame, int length)
      throws IOException {
    InetAddress host = source.getAddress();
    if (host.equals(localAddress)
        || !UdpSocket.findPeers(beaconSockets, host).isEmpty()
        || !UdpSocket.findPeers(dialer.getSockets(), host).isEmpty()) {
      return;
    }
    Encounter encounter = node.acceptEncounter(UdpTransport.LINK, frame, length);
    if (encounter != null) {
      dialer.connectPeer(encounter, source);
    }
  }

  private void handleHandshake(
      Node node, UdpSocket socket, InetSocketAddress source, byte[] frame, int length)
      throws IOException {
    List<InetSocketAddress> dialed = UdpSocket.findPeers(dialer.getSockets(), source.getAddress());
    dialed.removeIf(dialer::isStaticPeer);
    // If both nodes answered each other's beacons, the lower address keeps its encounter.
    byte[] peerAddress = source.getAddress().getAddress();
    if (Arrays.compareUnsigned(localAddress.getAddress(), peerAddress) < 0 && !dialed.isEmpty()) {
      return;
    }
    Encounter encounter = node.acceptEncounter(UdpTransport.LINK, frame, length);
    if (encounter != null) {
      socket.addSession(encounter, source);
      for (InetSocketAddress peer : dialed) {
        dialer.disconnectPeer(peer);
      }
    }
  }

  /** Linux accepts a subnet's last address as a broadcast even if none is configured. */
  private static InetAddress getLastAddress(InterfaceAddress address) throws IOException {
    byte[] bytes = address.getAddress().getAddress();
    for (int bit = address.getNetworkPrefixLength(); bit < bytes.length * Byte.SIZE; bit++) {
      bytes[bit / Byte.SIZE] |= (byte) (0x80 >>> (bit % Byte.SIZE));
    }
    return InetAddress.getByAddress(bytes);
  }
}
