package org.driftpost.host.ble;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A channel on a blocking socket, with a thread for each direction. Thread-safe. */
public final class ThreadedChannel implements BleChannel {
  /** A full queue blocks the reader, so L2CAP's flow control slows the peer. */
  private static final int RECEIVE_QUEUE_CAPACITY = 64;

  /** Short, since a frame that waits here holds an outdated acknowledgment. */
  private static final int SEND_QUEUE_CAPACITY = 4;

  /** The platform's socket. Closing it ends the calls that are blocked on it. */
  public interface BlockingSocket extends Closeable {
    /** Returns at once if the peer opened the socket. */
    void connect() throws IOException;

    /** Returns the number of bytes read, which is not positive at the end of the stream. */
    int read(byte[] buffer) throws IOException;

    void write(byte[] bytes) throws IOException;
  }

  private final BlockingSocket socket;
  private final Runnable wakeUp;
  private final BlockingQueue<byte[]> received = new ArrayBlockingQueue<>(RECEIVE_QUEUE_CAPACITY);
  private final BlockingQueue<byte[]> unsent = new ArrayBlockingQueue<>(SEND_QUEUE_CAPACITY);
  private final AtomicReference<State> state = new AtomicReference<>(State.CONNECTING);
  private final Thread reader = new Thread(this::runReader, "driftpost-ble-reader");
  private final Thread writer = new Thread(this::runWriter, "driftpost-ble-writer");

  /** Starts to connect. {@code wakeUp} runs, on any thread, after each change of the channel. */
  static BleChannel open(BlockingSocket socket, Runnable wakeUp) {
    ThreadedChannel channel = new ThreadedChannel(socket, wakeUp);
    for (Thread thread : Arrays.asList(channel.writer, channel.reader)) {
      thread.setDaemon(true);
      thread.start();
    }
    return channel;
  }

  private ThreadedChannel(BlockingSocket socket, Runnable wakeUp) {
    this.socket = socket;
    this.wakeUp = wakeUp;
  }

  @Override
  public State getState() {
    return requireNonNull(state.get());
  }

  @Override
  public byte @Nullable [] pollReceivedBytes() {
    return received.poll();
  }

  @Override
  public boolean isWritable() {
    return state.get() == State.OPEN && unsent.remainingCapacity() > 0;
  }

  @Override
  public void write(byte[] bytes) {
    unsent.add(bytes);
  }

  @Override
  public void close() {
    if (state.getAndSet(State.CLOSED) == State.CLOSED) {
      return;
    }
    try {
      socket.close();
    } catch (IOException ignored) {
      // The peer is gone either way.
    }
    writer.interrupt();
    reader.interrupt();
    wakeUp.run();
  }

  private void runReader() {
    try {
      socket.connect();
      state.compareAndSet(State.CONNECTING, State.OPEN);
      wakeUp.run();
      byte[] buffer = new byte[MAX_WRITE_BYTES];
      for (int length = socket.read(buffer); length > 0; length = socket.read(buffer)) {
        received.put(Arrays.copyOf(buffer, length));
        wakeUp.run();
      }
    } catch (IOException | InterruptedException ignored) {
      // This is how most encounters end.
    } finally {
      close();
    }
  }

  private void runWriter() {
    try {
      while (state.get() != State.CLOSED) {
        socket.write(unsent.take());
        wakeUp.run();
      }
    } catch (IOException | InterruptedException ignored) {
      // As in runReader.
    } finally {
      close();
    }
  }
}
