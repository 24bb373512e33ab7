package org.driftpost.host.udp;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import org.driftpost.core.encounter.Encounter;
import org.jspecify.annotations.Nullable;

/** One encounter with the peer at one socket address. */
final class UdpSession {
  /** The wait before a frame that found the socket's buffer full is sent again. */
  private static final long RETRY_MILLIS = 2;

  final Encounter encounter;
  final InetSocketAddress peer;
  private @Nullable ByteBuffer blockedFrame;
  private boolean answered;

  UdpSession(Encounter encounter, InetSocketAddress peer) {
    this.encounter = encounter;
    this.peer = peer;
  }

  /** Returns whether any datagram arrived after the one that may have opened the session. */
  boolean isAnswered() {
    return answered;
  }

  void handleFrame(byte[] frame, int length) {
    answered = true;
    encounter.handleFrame(frame, length);
  }

  void close(DatagramChannel channel) {
    encounter.close();
    byte[] frame = encounter.getCloseFrame();
    try {
      if (frame != null) {
        channel.send(ByteBuffer.wrap(frame), peer);
      }
    } catch (IOException unreachable) {
      // The peer times out, as it does if the frame is lost.
    }
  }

  /** Handles a due timeout and sends frames. Returns the time at which to call again. */
  long transmit(DatagramChannel channel, byte[] frame, long nowMillis) throws IOException {
    if (encounter.getDeadlineMillis() <= nowMillis) {
      encounter.handleTimeout();
    }
    if (blockedFrame != null && channel.send(blockedFrame, peer) > 0) {
      blockedFrame = null;
    }
    // The link's window ends this loop, and its acknowledgments pace the sender.
    while (blockedFrame == null) {
      int length = encounter.pollTransmit(frame);
      if (length == 0) {
        return encounter.getDeadlineMillis();
      }
      if (channel.send(ByteBuffer.wrap(frame, 0, length), peer) == 0) {
        blockedFrame = ByteBuffer.wrap(Arrays.copyOf(frame, length));
      }
    }
    return Math.min(nowMillis + RETRY_MILLIS, encounter.getDeadlineMillis());
  }
}
