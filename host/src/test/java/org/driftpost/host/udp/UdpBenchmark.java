package org.driftpost.host.udp;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.link.Link;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.testing.LinkAdapter;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.SecureRandomSource;

/** Times a 4 MB stream over a real link on loopback, shaped like a Wi-Fi channel. */
public final class UdpBenchmark implements Clock {
  private static final int STREAM_BYTES = 4_000_000;
  private static final int RECORD_BYTES = 4000;
  private static final int RUN_COUNT = 4;

  private final class StreamEncounter extends LinkAdapter implements Link.Handler {
    private final Link link;
    private int unsentBytes;
    private int receivedBytes;

    StreamEncounter(boolean sender) {
      link =
          new Link(
              sender,
              new byte[32],
              UdpTransport.LINK,
              UdpBenchmark.this,
              new SecureRandomSource(),
              this);
      unsentBytes = sender ? STREAM_BYTES : 0;
    }

    @Override
    protected Link getLink() {
      return link;
    }

    @Override
    public void handleEstablished(byte[] handshakeHash, boolean initiator) {}

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {
      receivedBytes += length;
    }

    @Override
    public byte[] pollRecord() {
      unsentBytes = Math.max(-1, unsentBytes - RECORD_BYTES);
      return unsentBytes < 0 ? null : new byte[RECORD_BYTES];
    }
  }

  /** Prints the share of the channel that record bytes fill. The first run warms up the JIT. */
  public static void main(String[] args) throws IOException {
    for (ShapedPath.Shape shape :
        List.of(
            new ShapedPath.Shape(8, 1, 0),
            new ShapedPath.Shape(20, 1, 0),
            new ShapedPath.Shape(50, 1, 0),
            new ShapedPath.Shape(20, 5, 0),
            new ShapedPath.Shape(20, 1, 0.01),
            new ShapedPath.Shape(50, 5, 0))) {
      System.out.print(shape);
      for (int run = 0; run < RUN_COUNT; run++) {
        double megabitsPerSecond =
            STREAM_BYTES * 8e3 / new UdpBenchmark().measureStreamNanos(shape);
        System.out.printf(" %.1f%%", 100 * megabitsPerSecond / shape.megabitsPerSecond());
      }
      System.out.println();
    }
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private long measureStreamNanos(ShapedPath.Shape shape) throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (EventLoop loop =
            new EventLoop(null, this, new DaemonLog(new PrintWriter(Writer.nullWriter())));
        UdpSocket source = new UdpSocket(loop, loopback, false);
        UdpSocket sink = new UdpSocket(loop, loopback, false);
        ShapedPath path = new ShapedPath(shape, source.getLocalAddress(), sink.getLocalAddress())) {
      StreamEncounter receiver = new StreamEncounter(false);
      source.addSession(new StreamEncounter(true), path.getAddress());
      sink.addSession(receiver, path.getAddress());
      long startNanos = System.nanoTime();
      while (receiver.receivedBytes < STREAM_BYTES) {
        long deadlineMillis = Math.min(source.transmitFrames(), sink.transmitFrames());
        loop.getSelector().select(Math.max(1, deadlineMillis - getMonotonicMillis()));
        loop.getSelector().selectedKeys().clear();
        source.receiveDatagrams((address, frame, length) -> {});
        sink.receiveDatagrams((address, frame, length) -> {});
      }
      return System.nanoTime() - startNanos;
    }
  }
}
