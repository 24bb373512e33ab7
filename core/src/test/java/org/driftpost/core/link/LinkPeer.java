package org.driftpost.core.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.driftpost.core.platform.Clock;

/** One end of a link, with a queue of records to send and a list of those received. */
final class LinkPeer implements Link.Handler {
  static final byte[] NETWORK_KEY = new byte[32];

  final Link link;
  final Queue<byte[]> pendingRecords = new ArrayDeque<>();
  final List<byte[]> offeredRecords = new ArrayList<>();
  final List<byte[]> receivedRecords = new ArrayList<>();
  private final byte[] buffer;
  byte[] handshakeHash;
  boolean initiator;

  LinkPeer(boolean initiator, LinkProperties properties, Clock clock, Random random) {
    link = new Link(initiator, NETWORK_KEY, properties, clock, random::nextLong, this);
    buffer = new byte[properties.mtuBytes()];
  }

  void offerRecords(int count, int minBytes, int maxBytes, Random random) {
    for (int i = 0; i < count; i++) {
      byte[] record = new byte[random.nextInt(minBytes, maxBytes + 1)];
      random.nextBytes(record);
      pendingRecords.add(record);
      offeredRecords.add(record);
    }
  }

  /** Returns the next frame, which is empty if there is none. */
  byte[] pollFrame() {
    return Arrays.copyOf(buffer, link.pollTransmit(buffer));
  }

  boolean handleFrame(byte[] frame) {
    return link.handleFrame(frame, frame.length);
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    if (this.handshakeHash != null) {
      throw new AssertionError("handleEstablished was called twice");
    }
    this.handshakeHash = handshakeHash;
    this.initiator = initiator;
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    receivedRecords.add(Arrays.copyOfRange(buffer, offset, offset + length));
  }

  @Override
  public byte[] pollRecord() {
    return pendingRecords.poll();
  }
}
