package org.driftpost.cli.node;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Forwards one encounter between a dialing node and {@code target}, and records the dialer's part.
 */
final class CapturingForwarder implements AutoCloseable {
  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final List<byte[]> datagrams = new CopyOnWriteArrayList<>();
  private final SocketAddress target;
  private volatile InetSocketAddress dialer;

  CapturingForwarder(SocketAddress target) throws IOException {
    this.target = target;
    new Thread(this::forwardUntilClosed).start();
  }

  String getAddress() {
    return "127.0.0.1:" + socket.getLocalPort();
  }

  int getDialerPort() {
    return dialer.getPort();
  }

  List<byte[]> getDatagrams() {
    return datagrams;
  }

  @Override
  public void close() {
    socket.close();
  }

  private void forwardUntilClosed() {
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[2048], 2048);
        socket.receive(packet);
        if (!packet.getSocketAddress().equals(target)) {
          dialer = (InetSocketAddress) packet.getSocketAddress();
          datagrams.add(Arrays.copyOf(packet.getData(), packet.getLength()));
          packet.setSocketAddress(target);
          socket.send(packet);
        } else if (dialer != null) {
          packet.setSocketAddress(dialer);
          socket.send(packet);
        }
      }
    } catch (IOException expected) {
      // Closing the socket is what ends the thread.
    }
  }
}
