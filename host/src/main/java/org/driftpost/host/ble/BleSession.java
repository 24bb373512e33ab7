package org.driftpost.host.ble;

import java.util.function.Supplier;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** One encounter on one channel, from the connect to the close. */
final class BleSession {
  /** Bounds the connect, and then the handshake. A working connect takes about 2 s. */
  static final long SETUP_TIMEOUT_MILLIS = 8000;

  /** A daemon hears no other peer while it dials, and Linux gives its controller no longer. */
  static final long DAEMON_CONNECT_TIMEOUT_MILLIS = 4000;

  /** Longer than the delay of a round after a change, and shorter than that of one without. */
  private static final long IDLE_TIMEOUT_MILLIS = 1250;

  private final BleChannel channel;
  private final PeerTable.@Nullable Entry dialedPeer;
  private final Supplier<LinkProperties> dialedLink;
  private final long connectTimeoutMillis;
  private final FrameDecoder decoder = new FrameDecoder();
  private final byte[] frameBuffer = new byte[BleProfile.LINK.mtuBytes()];
  private @Nullable Encounter encounter;
  private long phaseStartMillis;
  private long lastFrameMillis;
  private boolean connected;
  private boolean established;
  private boolean closed;

  /**
   * {@code dialedPeer} is null if the peer opened the channel; else {@code dialedLink} is asked
   * once it is open.
   */
  BleSession(
      BleChannel channel,
      PeerTable.@Nullable Entry dialedPeer,
      Supplier<LinkProperties> dialedLink,
      long connectTimeoutMillis,
      long nowMillis) {
    this.connectTimeoutMillis = connectTimeoutMillis;
    this.dialedLink = dialedLink;
    this.channel = channel;
    this.dialedPeer = dialedPeer;
    phaseStartMillis = nowMillis;
  }

  boolean isConnected() {
    return connected;
  }

  /** Returns whether the peer has ever proved the network key. */
  boolean isEstablished() {
    return established;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the time of the connect's end, or of its start while it is pending. */
  long getPhaseStartMillis() {
    return phaseStartMillis;
  }

  /** Moves frames in both directions, and returns the time at which to call again. */
  long poll(Node node, long nowMillis) {
    // Read before the bytes, so that the last bytes of a closing channel are not missed.
    BleChannel.State state = channel.getState();
    if (!connected && state == BleChannel.State.OPEN) {
      connected = true;
      phaseStartMillis = nowMillis;
      encounter = dialedPeer == null ? null : node.startEncounter(dialedLink.get());
    }
    boolean usable = receiveFrames(node, nowMillis) && state != BleChannel.State.CLOSED;
    long deadlineMillis = Long.MAX_VALUE;
    long closeMillis = phaseStartMillis + (connected ? SETUP_TIMEOUT_MILLIS : connectTimeoutMillis);
    Encounter current = encounter;
    if (usable && current != null) {
      transmitFrames(current, nowMillis);
      usable = !current.isClosed();
      established = established || current.deriveSessionKey() != null;
      deadlineMillis = current.getDeadlineMillis();
      if (established) {
        closeMillis = current.isIdle() ? lastFrameMillis + IDLE_TIMEOUT_MILLIS : Long.MAX_VALUE;
      }
    }
    if (!usable || closeMillis <= nowMillis) {
      close(nowMillis);
    }
    return Math.min(deadlineMillis, closeMillis);
  }

  void close(long nowMillis) {
    if (closed) {
      return;
    }
    closed = true;
    channel.close();
    if (dialedPeer != null) {
      dialedPeer.handleSessionEnd(established, nowMillis);
    }
    if (encounter != null) {
      encounter.close();
    }
  }

  /** Returns false if the peer does not speak the protocol. */
  private boolean receiveFrames(Node node, long nowMillis) {
    byte[] bytes;
    while ((bytes = channel.pollReceivedBytes()) != null) {
      lastFrameMillis = nowMillis;
      if (!decoder.decodeBytes(bytes, frame -> handleFrame(node, frame))) {
        return false;
      }
    }
    return true;
  }

  private void handleFrame(Node node, byte[] frame) {
    if (encounter == null) {
      encounter = node.acceptEncounter(BleProfile.LINK, frame, frame.length);
    } else {
      encounter.handleFrame(frame, frame.length);
    }
  }

  private void transmitFrames(Encounter current, long nowMillis) {
    if (current.getDeadlineMillis() <= nowMillis) {
      current.handleTimeout();
    }
    while (channel.isWritable()) {
      int length = current.pollTransmit(frameBuffer);
      if (length == 0) {
        return;
      }
      channel.write(FrameDecoder.encodeFrame(frameBuffer, length));
      lastFrameMillis = nowMillis;
    }
  }
}
