package org.driftpost.host.udp;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.driftpost.core.encounter.Encounter;

/** One encounter with the peer at one socket address. */
final class UdpSession {
  private final Encounter encounter;
  private final InetSocketAddress peer;
  private final Pacer pacer = new Pacer(UdpTransport.LINK.bytesPerSecond());
  private boolean answered;

  UdpSession(Encounter encounter, InetSocketAddress peer) {
    this.encounter = encounter;
    this.peer = peer;
  }

  Encounter getEncounter() {
    return encounter;
  }

  /** Returns whether any datagram arrived after the one that may have opened the session. */
  boolean isAnswered() {
    return answered;
  }

  void handleFrame(byte[] frame, int length) {
    answered = true;
    encounter.handleFrame(frame, length);
  }

  /** Handles a due timeout and sends frames. Returns the time at which to call again. */
  long transmit(DatagramChannel channel, byte[] frame, long nowMillis) throws IOException {
    if (encounter.getDeadlineMillis() <= nowMillis) {
      encounter.handleTimeout();
    }
    while (pacer.getReadyMillis() <= nowMillis) {
      int length = encounter.pollTransmit(frame);
      if (length == 0) {
        return encounter.getDeadlineMillis();
      }
      // A full socket buffer drops the frame, which the link repairs like any other loss.
      channel.send(ByteBuffer.wrap(frame, 0, length), peer);
      pacer.recordFrame(length, nowMillis);
    }
    return Math.min(pacer.getReadyMillis(), encounter.getDeadlineMillis());
  }
}
