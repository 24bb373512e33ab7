package org.driftpost.cli.benchmark;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A TCP proxy on loopback, which slows, delays, ends or silences each connection. */
final class ShapingProxy implements Closeable {
  /** Zero is no limit. The rate and the delay apply to each direction of each connection. */
  record Shape(int bytesPerSecond, int oneWayMillis, int lifetimeMillis) {
    static final Shape NONE = new Shape(0, 0, 0);
  }

  private final ServerSocket listener;
  private final int targetPort;
  private final Shape shape;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(ShapingProxy::createThread);

  /** While set, nothing passes and nothing is closed, as when a route fails. */
  volatile boolean silent;

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  ShapingProxy(int port, int targetPort, Shape shape) throws IOException {
    listener = new ServerSocket(port, 512, InetAddress.getLoopbackAddress());
    this.targetPort = targetPort;
    this.shape = shape;
    startThread(
        () -> {
          while (!listener.isClosed()) {
            Socket client = listener.accept();
            startThread(() -> serveClient(client));
          }
        });
  }

  private void serveClient(Socket client) throws IOException, InterruptedException {
    // TCP's handshake takes a round trip.
    Thread.sleep(2L * shape.oneWayMillis());
    try (client;
        Socket server = new Socket(listener.getInetAddress(), targetPort)) {
      if (shape.lifetimeMillis() > 0) {
        scheduleTask(shape.lifetimeMillis(), client::close);
      }
      startThread(
          () -> {
            try (client) {
              copyBytes(server, client);
            }
          });
      copyBytes(client, server);
    }
  }

  private void copyBytes(Socket source, Socket target) throws IOException, InterruptedException {
    target.setTcpNoDelay(true);
    byte[] buffer = new byte[shape.bytesPerSecond() > 0 ? 100 : 16_384];
    for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
      while (silent) {
        Thread.sleep(100);
      }
      byte[] bytes = Arrays.copyOf(buffer, count);
      if (shape.bytesPerSecond() > 0) {
        Thread.sleep(1000L * count / shape.bytesPerSecond());
        scheduleTask(shape.oneWayMillis(), () -> target.getOutputStream().write(bytes));
      } else {
        target.getOutputStream().write(bytes);
      }
    }
  }

  private void scheduleTask(int delayMillis, Task task) {
    var unused = timer.schedule(() -> runTask(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  private static void startThread(Task task) {
    createThread(() -> runTask(task)).start();
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    return thread;
  }

  private static void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException ended) {
      // One end has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
