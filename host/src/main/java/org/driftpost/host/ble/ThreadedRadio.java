package org.driftpost.host.ble;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.driftpost.host.ble.ThreadedChannel.BlockingSocket;
import org.jspecify.annotations.Nullable;

/** The base of a radio whose platform reports on threads of its own, and has blocking sockets. */
public abstract class ThreadedRadio implements BleRadio {
  private static final int REPORT_QUEUE_CAPACITY = 256;

  /** A listening socket. */
  protected interface Acceptor {
    /** Waits for a peer. Throws once the socket is closed. */
    BlockingSocket accept() throws IOException;
  }

  private final Runnable wakeUp;
  private final Queue<ScanReport> reports = new ArrayBlockingQueue<>(REPORT_QUEUE_CAPACITY);
  private final Queue<BleChannel> acceptedChannels =
      new ArrayBlockingQueue<>(BleTransport.MAX_CHANNEL_COUNT);

  /** {@code wakeUp} makes the event loop poll, from any thread. */
  protected ThreadedRadio(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  @Override
  public final @Nullable ScanReport pollScanReport() {
    return reports.poll();
  }

  @Override
  public final @Nullable BleChannel pollAcceptedChannel() {
    return acceptedChannels.poll();
  }

  /** Thread-safe. A full queue drops the report, which the peer soon repeats. */
  protected final void addScanReport(ScanReport report) {
    if (reports.offer(report)) {
      wakeUp.run();
    }
  }

  protected final BleChannel openChannel(BlockingSocket socket) {
    return ThreadedChannel.open(socket, wakeUp);
  }

  /** Accepts channels on a new thread, until {@code acceptor} fails. */
  protected final Thread startAccepting(Acceptor acceptor) {
    Thread thread = new Thread(() -> acceptChannels(acceptor), "driftpost-ble-listener");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  protected final void closeAcceptedChannels() {
    BleChannel channel;
    while ((channel = pollAcceptedChannel()) != null) {
      channel.close();
    }
  }

  private void acceptChannels(Acceptor acceptor) {
    try {
      while (true) {
        BleChannel channel = openChannel(acceptor.accept());
        if (!acceptedChannels.offer(channel)) {
          channel.close();
        }
        wakeUp.run();
      }
    } catch (IOException ignored) {
      // The radio is off or closed. Its next restart opens another listener.
    }
  }
}
