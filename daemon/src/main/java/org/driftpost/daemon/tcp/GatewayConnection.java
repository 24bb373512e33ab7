package org.driftpost.daemon.tcp;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;

/** One TCP connection and its encounter, as docs/gateways.md describes. */
final class GatewayConnection implements Closeable {
  /** The peer did not prove the gateway key. */
  static final class AuthenticationException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /**
   * The payload that a new connection gets whatever the allowance, enough for a round with some
   * copies. Otherwise several peers could spend each hour's share on their first records.
   */
  static final int GRANTED_BYTES = 12_000;

  private static final int NONCE_BYTES = 32;
  private static final int MAX_SEALED_BYTES = GatewaySettings.MTU_BYTES + GatewayCipher.TAG_BYTES;
  private static final int BUFFER_BYTES = 4 * (Short.BYTES + MAX_SEALED_BYTES);

  /** For connecting, authenticating and the first frame together. */
  private static final long SETUP_TIMEOUT_MILLIS = 30_000;

  /** For the peer to close its end after this one has stopped sending. */
  private static final long DRAIN_TIMEOUT_MILLIS = 30_000;

  private final SocketChannel channel;
  private final SelectionKey selectionKey;
  private final boolean dialed;
  private final GatewaySettings settings;
  private final DataBudget budget;
  private final long startMillis;
  private final byte[] nonce = new SecureRandomSource().nextBytes(NONCE_BYTES);
  private final byte[] peerNonce = new byte[NONCE_BYTES];
  private final byte[] frame = new byte[GatewaySettings.MTU_BYTES];

  /** Both buffers are in write mode between calls. */
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);

  private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
  private @Nullable GatewayCipher sendCipher;
  private @Nullable GatewayCipher receiveCipher;
  private boolean authenticated;
  private long transferredBytes;
  private long peerCapBytes = Long.MAX_VALUE;
  private @Nullable Long drainDeadlineMillis;
  private @Nullable Encounter encounter;

  /** Takes ownership of {@code channel}, which is connected or about to connect. */
  GatewayConnection(
      SocketChannel channel,
      boolean dialed,
      Selector selector,
      GatewaySettings settings,
      DataBudget budget,
      long nowMillis)
      throws IOException {
    this.channel = channel;
    this.dialed = dialed;
    this.budget = budget;
    this.settings = settings;
    startMillis = nowMillis;
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      selectionKey =
          channel.register(selector, dialed ? SelectionKey.OP_CONNECT : SelectionKey.OP_READ);
    } catch (IOException e) {
      channel.close();
      throw e;
    }

    output.put(nonce);
  }

  long getStartMillis() {
    return startMillis;
  }

  boolean isAuthenticated() {
    return authenticated;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns whether {@code other} is the far end of this connection. */
  boolean isConnectedTo(GatewayConnection other) {
    return Arrays.equals(peerNonce, other.nonce);
  }

  /** Returns whether the connection is new, and may go on although the allowance is used up. */
  boolean isGranted(long nowMillis) {
    return transferredBytes < GRANTED_BYTES && nowMillis < startMillis + SETUP_TIMEOUT_MILLIS;
  }

  /**
   * Stops sending. What the peer has in flight is still received and counted, until it closes.
   * Returns false if there is nothing to wait for.
   */
  boolean tryStartDraining(long nowMillis) {
    if (authenticated && drainDeadlineMillis == null) {
      try {
        channel.shutdownOutput();
      } catch (IOException reset) {
        return false;
      }
      selectionKey.interestOps(SelectionKey.OP_READ);
      drainDeadlineMillis = nowMillis + DRAIN_TIMEOUT_MILLIS;
    }
    return authenticated;
  }

  /** Receives and transmits, and returns the next deadline. An exception ends the connection. */
  long poll(Node node, long nowMillis) throws IOException {
    if (drainDeadlineMillis != null) {
      if (nowMillis >= drainDeadlineMillis) {
        throw new EOFException("the peer has not closed the connection");
      }
      receiveFrames(node);
      return drainDeadlineMillis;
    }
    if (channel.finishConnect()) {
      receiveFrames(node);
      transmitFrames(nowMillis);
    }
    Encounter current = encounter;
    if (current == null ? nowMillis >= startMillis + SETUP_TIMEOUT_MILLIS : current.isClosed()) {
      throw new EOFException("the encounter has ended, or never began");
    }
    return current == null ? startMillis + SETUP_TIMEOUT_MILLIS : current.getDeadlineMillis();
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (encounter != null) {
        encounter.close();
      }
    }
  }

  private void receiveFrames(Node node) throws IOException {
    int count = channel.read(input);
    if (count < 0) {
      throw new EOFException("the peer closed the connection");
    }
    countTransfer(count);
    input.flip();
    if (receiveCipher == null && input.remaining() >= NONCE_BYTES) {
      input.get(peerNonce);
      receiveCipher = new GatewayCipher(settings.key(), peerNonce, nonce, !dialed);
      sendCipher = new GatewayCipher(settings.key(), nonce, peerNonce, dialed);
      // The first frame proves the key.
      ByteBuffer.wrap(frame).putLong(settings.getCapBytes());
      queueFrame(sendCipher, Long.BYTES);
      flushOutput();
    }
    while (receiveCipher != null && input.remaining() >= Short.BYTES) {
      int length = input.getChar(input.position());
      if (length < GatewayCipher.TAG_BYTES || length > MAX_SEALED_BYTES) {
        throw new AuthenticationException();
      }
      if (input.remaining() < Short.BYTES + length) {
        break;
      }
      byte[] sealed = new byte[length];
      input.position(input.position() + Short.BYTES).get(sealed);
      handleFrame(node, receiveCipher.decrypt(sealed));
    }
    input.compact();
  }

  private void handleFrame(Node node, byte[] received) throws IOException {
    boolean first = !authenticated;
    if (first && received.length < Long.BYTES) {
      throw new EOFException("the first frame has " + received.length + " bytes, and so no cap");
    }
    authenticated = true;
    if (first) {
      peerCapBytes = ByteBuffer.wrap(received).getLong();
    }
    if (encounter != null) {
      encounter.handleFrame(received, received.length);
    } else if (dialed) {
      encounter = node.startEncounter(settings.createLinkProperties(peerCapBytes));
    } else if (!first) {
      // At the encounter limit, the dialer's link repeats its handshake.
      encounter =
          node.acceptEncounter(
              settings.createLinkProperties(peerCapBytes), received, received.length);
    }
  }

  private void transmitFrames(long nowMillis) throws IOException {
    if (encounter != null && encounter.getDeadlineMillis() <= nowMillis) {
      encounter.handleTimeout();
    }
    boolean drained = false;
    while (!drained
        && encounter != null
        && sendCipher != null
        && (isGranted(nowMillis) || !budget.isExhausted())) {
      if (output.remaining() < Short.BYTES + MAX_SEALED_BYTES && !flushOutput()) {
        break;
      }
      int length = encounter.pollTransmit(frame);
      drained = length == 0;
      if (!drained) {
        queueFrame(sendCipher, length);
      }
    }
    boolean blocked = !flushOutput() || (!drained && encounter != null);
    selectionKey.interestOps(SelectionKey.OP_READ | (blocked ? SelectionKey.OP_WRITE : 0));
  }

  private void queueFrame(GatewayCipher cipher, int length) throws IOException {
    byte[] sealed = cipher.encrypt(frame, length);
    output.putChar((char) sealed.length).put(sealed);
  }

  /** Returns whether the socket took all queued bytes. */
  private boolean flushOutput() throws IOException {
    if (output.position() > 0) {
      countTransfer(channel.write(output.flip()));
      output.compact();
    }
    return output.position() == 0;
  }

  private void countTransfer(int byteCount) {
    // Otherwise anyone who reaches the port could use up the cap.
    if (byteCount > 0 && (dialed || authenticated)) {
      transferredBytes += byteCount;
      budget.addTransfer(byteCount);
    }
  }
}
