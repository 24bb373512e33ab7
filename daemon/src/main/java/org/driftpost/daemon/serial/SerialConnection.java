package org.driftpost.daemon.serial;

import com.fazecast.jSerialComm.SerialPort;
import com.fazecast.jSerialComm.SerialPortInvalidPortException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One opening of a serial port. Its two threads do all that can block, so that a stuck device never
 * stalls the event loop. The methods are for one other thread.
 */
final class SerialConnection implements ModemSession.Output {
  private static final int QUEUE_CAPACITY = 256;
  private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

  /** Closing a port discards what its driver has not passed on yet. */
  private static final long LINGER_MILLIS = 200;

  /** Bounds how long the reader outlives a port that was closed or unplugged without an error. */
  private static final int READ_TIMEOUT_MILLIS = 5_000;

  /** A decoded KISS frame. */
  record Frame(int type, byte[] payload) {}

  /** The library closes all ports when the process exits. This lets their last writes go first. */
  private static final class ExitDelay {
    static final Set<Thread> WRITERS = ConcurrentHashMap.newKeySet();

    static {
      SerialPort.addShutdownHook(new Thread(() -> WRITERS.forEach(SerialConnection::joinThread)));
    }
  }

  private final BlockingQueue<Frame> receivedFrames = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final BlockingQueue<byte[]> pendingWrites = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Runnable wakeUp;
  private final Thread writer;
  private volatile @Nullable SerialPort port;
  private volatile @Nullable String failure;
  private volatile boolean closed;
  private volatile boolean reading;

  /** Starts to open the device. {@code wakeUp} runs whenever there is something new to poll. */
  SerialConnection(Path device, int baudRate, Path dataDirectory, Runnable wakeUp) {
    this.wakeUp = wakeUp;
    writer =
        startThread("driftpost-serial-writer", () -> runWriter(device, baudRate, dataDirectory));
  }

  /** Returns whether the port is open yet, or throws why it is not usable. */
  boolean checkOpen() throws IOException {
    if (failure != null) {
      throw new IOException(failure);
    }
    return port != null;
  }

  @Nullable Frame pollFrame() {
    return receivedFrames.poll();
  }

  /** Returns whether the device has taken all but at most the write in progress. */
  boolean isDrained() {
    return pendingWrites.isEmpty();
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    if (!pendingWrites.offer(bytes)) {
      throw new IOException("the device accepts no data");
    }
  }

  /** Closes the port after {@code lastBytes}, without waiting. */
  void close(byte[] lastBytes) {
    pendingWrites.clear();
    pendingWrites.add(lastBytes);
    closed = true;
    pendingWrites.add(new byte[0]);
  }

  /** Returns whether a read is still pending, which would take bytes from a new connection. */
  boolean isReading() {
    return reading;
  }

  /** Waits a short time for {@link #close} to take effect. */
  void awaitClosed() {
    joinThread(writer);
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWriter(Path device, int baudRate, Path dataDirectory) {
    try {
      SerialLibrary.load(dataDirectory);
      SerialPort opened = openPort(device, baudRate);
      try {
        port = opened;
        ExitDelay.WRITERS.add(Thread.currentThread());
        reading = true;
        startThread("driftpost-serial-reader", () -> runReader(opened));
        while (!closed || !pendingWrites.isEmpty()) {
          wakeUp.run();
          byte[] bytes = pendingWrites.take();
          if (bytes.length > 0 && opened.writeBytes(bytes, bytes.length) != bytes.length) {
            throw new IOException("a write failed with errno " + opened.getLastErrorCode());
          }
        }
        Thread.sleep(LINGER_MILLIS);
      } finally {
        opened.closePort();
        ExitDelay.WRITERS.remove(Thread.currentThread());
      }
    } catch (IOException | InterruptedException | SerialPortInvalidPortException | LinkageError e) {
      reportFailure(e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }

  private static SerialPort openPort(Path device, int baudRate) throws IOException {
    // The library would try other paths under /dev for a name that does not exist.
    if (!Files.exists(device)) {
      throw new IOException("the device does not exist");
    }
    if (!Files.isReadable(device) || !Files.isWritable(device)) {
      throw new IOException("permission denied; add the user to the device's group");
    }
    SerialPort opened = SerialPort.getCommPort(device.toRealPath().toString());
    opened.setComPortParameters(baudRate, 8, SerialPort.ONE_STOP_BIT, SerialPort.NO_PARITY);
    opened.setComPortTimeouts(
        SerialPort.TIMEOUT_READ_SEMI_BLOCKING | SerialPort.TIMEOUT_WRITE_BLOCKING,
        READ_TIMEOUT_MILLIS,
        0);
    if (!opened.openPort()) {
      throw new IOException(
          "it is busy or not a serial port (errno " + opened.getLastErrorCode() + ")");
    }
    return opened;
  }

  private void runReader(SerialPort opened) {
    try {
      readFrames(opened);
      if (closed) {
        awaitClosed();
        // Also releases a writer that a stuck device has blocked.
        opened.closePort();
      }
    } finally {
      reading = false;
    }
  }

  private void readFrames(SerialPort opened) {
    // A full queue drops the frame, which the link repairs like any other loss.
    KissCodec codec =
        new KissCodec(
            (type, payload) -> {
              if (receivedFrames.offer(new Frame(type, payload))) {
                wakeUp.run();
              }
            });
    byte[] buffer = new byte[1024];
    while (!closed) {
      long startNanos = System.nanoTime();
      int count = opened.readBytes(buffer, buffer.length);
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      // After a hang-up, a read returns nothing at once rather than at its timeout.
      if (count < 0 || (count == 0 && elapsedMillis < READ_TIMEOUT_MILLIS / 2)) {
        reportFailure("the device was disconnected");
        return;
      }
      codec.decodeBytes(buffer, count);
    }
  }

  private void reportFailure(String reason) {
    if (!closed) {
      failure = reason;
      wakeUp.run();
    }
  }

  private static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
