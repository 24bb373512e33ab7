package org.driftpost.host.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Forwards datagrams between two loopback sockets as a channel that both directions share. */
final class ShapedPath implements Closeable {
  /** The rate counts each datagram's IPv4 and UDP headers. The delay is one way. */
  record Shape(int megabitsPerSecond, int delayMillis, double lossShare) {}

  private static final int HEADER_BYTES = 28;

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

  ShapedPath(Shape shape, InetSocketAddress first, InetSocketAddress second) throws IOException {
    socket.setReceiveBufferSize(1 << 20);
    new Thread(() -> forwardDatagrams(shape, first, second)).start();
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  @Override
  public void close() {
    socket.close();
  }

  private void forwardDatagrams(Shape shape, InetSocketAddress first, InetSocketAddress second) {
    Random random = new Random(1);
    // Each station has its own queue, and its frames delay the other's.
    long[] busyUntilNanos = {System.nanoTime(), System.nanoTime()};
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[1500], 1500);
        socket.receive(packet);
        int sender = packet.getPort() == first.getPort() ? 0 : 1;
        packet.setSocketAddress(sender == 0 ? second : first);
        long nowNanos = System.nanoTime();
        long airtimeNanos = (packet.getLength() + HEADER_BYTES) * 8000L / shape.megabitsPerSecond();
        busyUntilNanos[sender] = Math.max(busyUntilNanos[sender], nowNanos) + airtimeNanos;
        busyUntilNanos[1 - sender] += busyUntilNanos[1 - sender] > nowNanos ? airtimeNanos : 0;
        if (random.nextDouble() >= shape.lossShare()) {
          var unused =
              scheduler.schedule(
                  () -> {
                    socket.send(packet);
                    return null;
                  },
                  busyUntilNanos[sender] + shape.delayMillis() * 1_000_000L - System.nanoTime(),
                  TimeUnit.NANOSECONDS);
        }
      }
    } catch (IOException closed) {
      scheduler.shutdownNow();
    }
  }
}
