package org.driftpost.host.gateway;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import org.driftpost.core.gateway.GatewayConnection;

/** Moves the bytes of one {@link GatewayConnection} through a non-blocking TCP socket. */
final class GatewaySocket implements Closeable {
  /** One write takes frames up to this size, so that no connection keeps the others waiting. */
  private static final int WRITE_BYTES = 32 * 1024;

  final GatewayConnection connection;
  final boolean dialed;

  private final SocketChannel channel;
  private final SelectionKey selectionKey;
  private final DataBudget budget;
  private ByteBuffer output = ByteBuffer.allocate(0);
  private long establishedMillis = Long.MAX_VALUE;

  /** Takes ownership of {@code channel}, which is connected or about to connect. */
  GatewaySocket(
      SocketChannel channel,
      GatewayConnection connection,
      boolean dialed,
      Selector selector,
      DataBudget budget)
      throws IOException {
    this.channel = channel;
    this.connection = connection;
    this.dialed = dialed;
    this.budget = budget;
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      selectionKey =
          channel.register(selector, dialed ? SelectionKey.OP_CONNECT : SelectionKey.OP_READ, this);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns when both ends came to trust each other, or the maximum. */
  long getEstablishedMillis() {
    return establishedMillis;
  }

  /** Reads once, into {@code buffer}. An exception ends the connection. */
  void receive(ByteBuffer buffer, long nowMillis) throws IOException {
    if (!channel.finishConnect()) {
      return;
    }
    ((Buffer) buffer).clear();
    int count = channel.read(buffer);
    if (count < 0) {
      throw new EOFException("the peer closed the connection");
    }
    if (count > 0) {
      countTransfer(count);
      connection.handleBytes(buffer.array(), 0, count);
    }
    if (connection.isEstablished()) {
      establishedMillis = Math.min(establishedMillis, nowMillis);
    }
  }

  /** Writes once, and returns whether it had anything to write. */
  boolean transmit() throws IOException {
    if (!channel.isConnected()) {
      return false;
    }
    if (!output.hasRemaining()) {
      pollOutput();
    }
    boolean hadOutput = output.hasRemaining();
    if (hadOutput) {
      countTransfer(channel.write(output));
    }
    selectionKey.interestOps(
        SelectionKey.OP_READ | (output.hasRemaining() ? SelectionKey.OP_WRITE : 0));
    return hadOutput && !output.hasRemaining();
  }

  private void pollOutput() {
    byte[] bytes = connection.pollTransmit();
    if (bytes != null) {
      ByteArrayOutputStream frames = new ByteArrayOutputStream();
      while (bytes != null) {
        frames.write(bytes, 0, bytes.length);
        bytes = frames.size() < WRITE_BYTES ? connection.pollTransmit() : null;
      }
      output = ByteBuffer.wrap(frames.toByteArray());
    }
  }

  private void countTransfer(int byteCount) {
    // Otherwise anyone who reaches the port could use up the cap.
    if (byteCount > 0 && (dialed || connection.isEstablished())) {
      budget.addTransfer(byteCount);
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      connection.close();
    }
  }
}
